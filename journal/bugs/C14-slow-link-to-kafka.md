# C14: over a slow link, a stream never reads a record

**Found by** an independent tester, which was a model.

**How it showed.** At 150 KB/s, a stream with a backlog read nothing and said `running`.

**Cause.** A request for metadata waited behind a long fetch, timed out after 5 s, and the fetch began again. Kafka's client would have done
the same at `request.timeout.ms`.

**Fix.** Both timeouts count silence, and not the time in which a reply is arriving. `Connections` watches the bytes.

**Test.** `KafkaConnectionTest.aFetchMayTakeLongerThanAnyTimeoutWhileItsBytesKeepComing`.

**Cost.** None.
