# N1383: on slow storage, a unique table's backlog takes over a minute to seal

**Found by** the simulation, with seeds -1688850783263982 and -1688850783262128. They were the only two of 6,000 such seeds that failed.

**How it shows.** A minute after the last fault, rows still wait in the inbox. Nothing is lost, and seals go on to the end.

**Cause.** One seal of a table runs at a time, and it fetches, probes, uploads and commits in turn. In these seeds a worker takes 50 rows at once and makes two requests at a time, so a seal needs about two seconds.
Each seal that a correction overtakes is done again from the start.

**Wrong guess.** The first seed had seven refusals in a row, so it looked like [C28](C28-corrections-starve-seals.md). Both seeds still fail with that fixed, the second with only one refusal.

**The trace.** From the last fault on, seals followed each other without a gap, and few were refused. Most of a seal's time went to its 16 or more slices, of which only two for each thread waited for stores at once.
A worker with fewer than 16 cores has two such threads, so real workers had the same bound.

**Fix.** A seal keeps at least eight slices under way. Any change moves a seed's run, so we ran each seed unchanged up to its last fault, and switched one change on from there.

| Seconds from the last fault to recovery | First seed | Second seed |
| --- | --- | --- |
| Four slices at once | 72.3 | 61.5 |
| Eight, which we chose | 52.7 | 46.9 |
| Sixteen, which would hold a whole seal's identities in workers' and stores' heaps | 43.4 | 37.2 |
| Four, with two fewer changes of thread in the store, which only the simulation charges as requests | 60.6 | 54.9 |

**Tests.** `SealSchedulerTest.aFullSealWaitsForStoresOnlyThreeTimes`, and both seeds in `SimulationTest`.

**Cost.** A small worker may hold twice as many identities at once. A backlog that is long enough still takes over a minute.

**Now sixteen.** Once backlogs were committed as files, the second seed took another course and missed the minute again, with about seven seals to go. Nothing was refused: each seal took 1.1 to 2.5 s.
Workers with eight such threads had always sent sixteen slices, so stores meet nothing new. With sixteen that seed recovers after about 53 s, which leaves little room. The next gain is to fetch a seal's input while the one before it commits.
