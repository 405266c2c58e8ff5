# What each tester found after 0.6.0

The testers were models that had not written the code. Each ran the real programs as separate processes, on a machine that others kept busy.
The counts are of new bugs. A loss or wrong answer is one that loses, doubles, misreads or brings back a row, or gives a wrong figure with no mark. That sorting is model-labelled, from the testers' reports.

## On 0.6.0

Each had about 40 to 50 minutes, which is less than the hour that was meant.

| Part | New bugs | Losses and wrong answers | Ids |
| --- | --- | --- | --- |
| The core, with 57,451 recorded answers and 223 faults | 6 | 2 | N4250 to N4255 |
| Clients and Kafka | 10 | 7 | N4270 to N4279 |
| The operator's tools | 8 | 8 | N4290 to N4297 |

## On the fixes

Each had about 25 minutes.

| Fixes | New bugs | Losses and wrong answers | Caused by the fixes | Ids |
| --- | --- | --- | --- | --- |
| Swaps, files and stored SQL | 10 | 10 | 1 | N4370 to N4379 |
| Request ids | 6 | 5 | 3 | N4390 to N4395 |
| Erasure and casts | 7 | 5 | 4 | N4450 to N4456 |
| Failover and backups | 5 | 4 | 1 | N4470 to N4474 |
| Postgres and routers' memory | 5 | 3 | 3 | N4490 to N4494 |
| Kafka | 3 | 2 | 1 | N4510 to N4512 |
| Merges, views and backlogs, in 18 minutes | 2 | 0 | 0 | N4580, N4581 |

So the counts have not fallen. All but one of these testers found a bug that a fix had caused, and each found more bugs of the kinds that had been fixed.

## A check of the simulation that was wrong

Seed 1196322338111543 failed with "keeps what was committed before its job, and not past the noted ends". A later cut had logged Kafka's ends first, and the earlier cut had taken them, as it has since 0.6.0.
The kept row came after both requests. The check knew only a cut's own note, and now accepts a later cut's too. A reviewer that had not written the change agreed, and a mutant that lowers the ends fails the same 5 of 24 seeds under both checks.
