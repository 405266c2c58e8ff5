# N4860: queries on one table slow another table's backlog

**Found by** an independent tester (a model), on separate processes. No release had it, and it changed no answer.

**How it showed.** A new stream read a topic of 4 million records that got no more, while 32 clients queried another table. Two clusters ran side by side on six busy cores, once.

| Writer | Records committed | Seconds held for stores | Queries' median, ms |
| --- | --- | --- | --- |
| 0.6.0 | All in 9 s | 0 | 166 |
| With the pace | 96% in 62 s | 50 | 86 |

Two earlier runs with the pace had about half after 32 s. Those ran at other times than their controls, which took 7 and 26 s as the machine's load changed.

**Cause.** While any store's scans queued, [the pace](../backlogs-give-way.md) let a backlog be read at 1.5 times what arrived. With nothing arriving, that left one chunk a second.

**Fix.** The pace is removed. The same case then took 4 s on quieter cores, and the stream was never held.

**Cost.** Queries no longer get the cores that the pace left them.

**Test.** `FollowersTest.busyStoresDoNotSlowABacklog`, written after the pace was gone. The pace's own test had the same backlog read at a tenth of that rate.
