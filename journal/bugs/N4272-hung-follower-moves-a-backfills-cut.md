# N4272: beside a hung follower, a backfill drops later events

**Found by** an independent tester (a model).

**How it showed.** One follower of three was paused, and had left the replicas in sync. Each backfill then replaced the events of the 2 s after its request, and some those of 7 s.

**Cause,** read from the code. `TopicWatch.describe` waits 2 s for brokers that may know of an unclean election, and only then asks for the ends. N4275 can add 5 s. The catalog takes ends that are up to 10 s late.

**Open.** `HalfWorkingBrokersTest.aFollowerThatHangsDoesNotMoveABackfillsCut` is expected to fail.
