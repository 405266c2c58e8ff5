# N1441: a hung Kafka follower stalls a quiet stream

**Found by** an independent tester, which was a model. It is open.

**How it showed.** One broker led all partitions, and another was paused. After 8 s without records, 3 of 12 streams took 6 to 17 s over the next ones, and said that Kafka did not answer. Release 0.4.0 delayed none of 12.

**Likely cause, not confirmed.** The second opinions of [W64](W64-deposed-broker-counts-as-caught-up.md) keep a connection to the follower. Kafka's client sends its own refresh to the least busy connection, which is that one while the leader holds a quiet fetch.
That fix stays, since W64 gave wrong answers.
