# N763: queries queue for stores that are four seconds behind (open)

**Found by** restoring a test whose steady load had become one that doubles until stores are far behind. That one reaches eight times the load, and has its first refusal at a lag of about 5 s.

**How it shows.** Each run asks 40 queries in 10.4 s, with one seed.

| Weight of the stores' work | Longest lag at `5110a4ad` | Most queries waiting | Any refused | Longest lag at `6bb07219` | Most queries waiting | Any refused |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 4.4 s | 9 | Yes | 4.1 s | 12 | **No** |
| 800 | 9.6 s | 20 | Yes | 5.0 s | 14 | Yes |
| 1,600 | 10.4 s | 19 | Yes | 10.0 s | 16 | Yes |
| 3,200 | 10.4 s | 16 | Yes | 10.4 s | 14 | Yes |

**Cause,** not traced. Stores now keep up for longer and fall behind only in the last seconds, so the run may just end before the first refusal.

**Test.** `CollapseTest.norUnderASteadyLoad`. Any change to the cluster's messages changes what its seed does.

## Traced

At 2b6947e8 and a weight of 400, the router leaves the late shards behind after 5 s. Queries then wait another 5 s for those by design, and were still waiting when the test ended.
Run for twice as long, with three seeds each and 80 queries a run:

| Weight | Longest lag, s | Refused | Other failures, at the timeout of 12 s |
| --- | --- | --- | --- |
| 400 | 3.4 to 9.4 | 56, 71, 60 | 0, 0, 0 |
| 800 | 7.0 to 15.7 | 69, 67, 32 | 0, 1, 5 |
| 1,600 | 9.1 to 20.8 | 28, 40, 31 | 0, 3, 5 |
| 3,200 | 20.8 | 29, 53, 32 | 7, 4, 6 |

So the test does end before the first refusal, which took up to 6.4 s. The timeouts are the worse part. We infer that stores which take seconds over each message look paused, and a pause is waited out on purpose.
`norDoTheyTimeOutAtStoresThatAreTooBusyToSaySo` shows them. A core is full at a weight of about 25.

**Tried, and undone.** A router drops a status that comes after 1.5 s. We had it ask again with 16 s of patience, so that such stores would still be heard. The twelve runs then had 38 timeouts, against 31.
