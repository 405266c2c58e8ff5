# N4274: a stream stays for five minutes with a follower that is out of sync

**Found by** an independent tester (a model).

**How it showed.** A stream with `client.rack` read from a follower, which lost its link to the leader. The stream read nothing for 294 s, as `running` and with no error. Answers were marked lagging.

**Cause,** read from the code. `PartitionCursor.broker` keeps the replica for its whole lease, whatever the list of replicas in sync or the leader's end says.

**Fix.** A partition goes back to its leader as soon as the topic's metadata, which is renewed every 1.5 s, no longer lists the replica as in sync.

**Cost.** None was seen. The stream still waits until Kafka has dropped the follower.

**Test.** `HalfWorkingBrokersTest.aStreamLeavesAFollowerThatIsOutOfSync` failed before.
