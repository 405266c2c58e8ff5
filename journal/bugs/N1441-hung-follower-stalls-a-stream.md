# N1441: a hung Kafka follower stalls a quiet stream

**Found by** an independent tester, which was a model.

**How it showed.** One broker led all partitions, and another was paused. After 8 s without records, 3 of 12 streams took 6 to 17 s over the next ones, and said that Kafka did not answer. Release 0.4.0 delayed none of 12.

**Cause.** The second opinions of [W64](W64-deposed-broker-counts-as-caught-up.md) keep a connection to the follower. Kafka's client sends its own refresh to the least busy connection, which is that one while the leader holds a quiet fetch.
It then waits for that answer alone, so the link gave up after 5 s.

**Fix.** The refresh goes to a connected leader, unless each is over a second late with an answer. Only then does Kafka's client choose. A deposed leader is still found out by the second opinions.

**Not taken.** Hanging up after each second opinion would cost a login every 2 s for each task.

**Test.** `DoubtfulLeadersTest.aFrozenFollowerHoldsUpNoRefresh`. Its first form passed without the fix, as it refreshed only once, and the client picks among idle connections at random.
