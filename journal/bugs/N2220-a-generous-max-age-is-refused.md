# N2220, N2221: a generous `maxAgeMillis` is refused, and one with another unit is ignored

**Found by** [a tester](../testing-ages.md), which was a model. Neither bug was in a release.

**N2220.** A query with `"maxAgeMillis": 600000` got 503 on a healthy cluster, whose answers were 0.8 s old. Its table had just got a second stream.
A router asked the in-sync replicas once in half the greatest age, whatever came of it. So one question that failed, found no task or came before a new stream refused such queries for five minutes.

The simulation missed it because its greatest ages are at most 3 s, so the next question always came within a query's timeout.

**Fix.** While what the replicas have told does not satisfy a query, they are asked every 500 ms. Noting the time only of questions that succeed would have left the case of the second stream.
Two cases in `LaggingTest` failed before.

**Left as it is.** The first such query on a router has no earlier word from the replicas. So it waits for all that Kafka has, even if an answer that is 17 s old would do. The manual now says so.
Asking the replicas all the time would end that, at a cost to every cluster that never uses the key.

**N2221.** `maxAge` and `maxAgeMs` were too far from `maxAgeMillis` to count as slips. So they were ignored, and an old answer came with 200. They now get 400.

**The marked test** of what is left is `LaggingTest.aRoutersFirstQueryWithAGenerousAgeWaitsForNoYoungEvents`.
