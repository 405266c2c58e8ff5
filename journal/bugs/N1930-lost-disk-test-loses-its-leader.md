# N1930: a test of the replicas failed once on a starved machine

**Found by** a run of CI at a load average of 140, in `LostDiskTest.aLeaderThatAppliedWhatWasNeverAcknowledgedStartsOver`.

**Cause.** The test takes object storage away from a leader, and waits for that leader to say that commits wait. The logs show that the leader had lost its term 3 s after winning it,
and a quarter of a second before any replica missed the storage. Why it did is not logged, and we infer late heartbeats. Without storage no replica can win a term, and all three rightly said so in other words.

**Fix.** If the status shows that, the test puts the storage back and sets up again, at most three times. A leader that always gave up without storage would still fail it. Its assertions and limits are unchanged.

**Review.** Another model read the change and judged it slightly less strict: a leader that only now and then gave up without storage must now do so three times running.

**Undone.** A second review agreed that this is weaker, and the test has one try again. **The cause is not fixed,** so it may fail again on a starved machine.
Ratis ends a term if its own threads are 375 ms late while no call to a follower is open, or if the whole JVM stalls for 500 ms. That is from our knowledge of Ratis and the settings in `LogSettings`, and was not reproduced.
Neither needs a rival, and safety rests on the witness, so such a leader could stay. Ratis has no hook for it: the time that it reads also paces its heartbeats.
