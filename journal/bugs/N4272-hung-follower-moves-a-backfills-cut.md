# N4272: beside a hung follower, a backfill drops later events

**Found by** an independent tester (a model).

**How it showed.** One follower of three was paused, and had left the replicas in sync. Each backfill then replaced the events of the 2 s after its request, and some those of 7 s.

**Cause,** read from the code. `TopicWatch.describe` waits 2 s for brokers that may know of an unclean election, and only then asks for the ends. N4275 can add 5 s. The catalog takes ends that are up to 10 s late.

**Fix.** Ends that come over a second late now get the request refused, if that matters. That alone would refuse every backfill of a live hour for as long as the broker hangs.
So the cut has a question of its own (`CutFinder`), which gives brokers that are out of sync 200 ms. If one is silent, the cut keeps its leaders' epochs. The router then asks again with the whole 2 s, and refuses the request if a leader has changed.

**Cost.** A backfill probes Kafka twice. Beside a silent broker, a clean election during its wait gets it refused too.

**Test.** `HalfWorkingBrokersTest.aFollowerThatHangsDoesNotMoveABackfillsCut` failed before, when the cut still came from `KafkaSource.probe`.
