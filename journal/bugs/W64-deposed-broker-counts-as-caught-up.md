# W64: a stream stayed with a deposed broker, and counted as caught up

**Found by** an independent tester, which was a model.

**How it showed.** One of three brokers lost its link to the controller, and another took its partition. The stream stayed with the first, as `running` and with no lag.
A backfill passed the wait for streams, and 200 events summed to 300 once the link was back.

**Cause.** Such a broker goes on naming itself as the leader. Kafka's client asks for metadata over a connection that it has, so it asked no other.

**Fix.** A deposed leader cannot change its list of replicas in sync, so any clean successor is on it. `SecondOpinions` asks those replicas, and takes up a later leader epoch.

- A wait for streams needs an answer from every replica in sync, and is refused without.
- A task asks them all when it looks its topic up, but goes on after 2 s.
- A running task asks one of them every 2 s.

Asking a majority would not do, since it does not exist for two replicas, and Kafka elects from any of them.

**Wrong at first.** We asked only the followers. Their answer can make the old leader a follower, which then counted as silent.

**Second fix.** After an unclean election the successor is not on that list, and the deposed broker may not even know its address. So while any replica is out of sync, that replica, three other brokers and the
bootstrap servers that are not listed as running are asked too. A wait for streams gives them 2 s, but does not need their answers: a broker that is down would otherwise stop every backfill.

**Left, with no fix.** If Varve can reach no broker that has heard of the unclean election, every answer is the one that it would get if those brokers were down and the old leader still led.
Refusing whenever a replica is out of sync would close that, at the price of all backfills and snapshots during each broker's outage. Kafka's default, `unclean.leader.election.enable=false`, closes it too.

**Tests.** `DoubtfulLeadersTest`, in which `soIsOneThatNoBrokerWithinReachKnowsOf` is marked.

**Cost.** Tasks connect to their topic's followers too. While a dead replica still counts as in sync, which Kafka ends after about 9 s, waits for streams can be refused.
