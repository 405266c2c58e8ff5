# N4275: one hung bootstrap server passes for an outage of Kafka

**Found by** an independent tester (a model).

**How it showed.** One of three brokers was paused. It led nothing, and the stream ran. Some loads and backfills were refused all the same, with "Kafka does not answer".

**Cause,** read from the code. Each probe has a new `KafkaLink`, whose client asks one bootstrap server at random. The link gives up after 5 s, before the client would try another.

**Fix.** If the first bootstrap server has not answered in 200 ms, the link connects to all of them, and the client asks whichever is ready.

**Cost.** A slow first answer opens a connection to each bootstrap server.

**Test.** `HalfWorkingBrokersTest.aBootstrapServerThatHangsIsPassedOver` failed before.
