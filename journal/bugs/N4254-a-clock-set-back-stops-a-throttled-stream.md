# N4254: a clock that is set back stops a stream that Kafka once throttled

**Open.**

**Found by** an independent tester (a model), on real processes and a real broker.

**How it showed.** A quota throttled a stream, and was lifted. Its writer's clock was then set back by an hour. New events were still unread a minute later, and answers were marked lagging.
The stream was `running` with no error, the status had no problem, and a second writer did not get the task. Without the jump, or without the earlier throttle, the stream read on.

**Cause,** from the code. `KafkaLink` runs Kafka's client on `Time.SYSTEM`, which is the calendar. The client keeps the end of the last pause, and the jump puts that in the future again.
`hearPauses` takes it for a new pause, and pauses count towards no timeout. So the stream should wait until the clock is back at that date.

**Test.** `ThrottleClockTest`. A test cannot set its JVM's calendar, so it checks that the pause's end is no date. It suits a fix that gives the client a steady clock, and any other fix needs another test.
