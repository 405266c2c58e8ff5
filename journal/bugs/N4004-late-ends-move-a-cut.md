# N4004: a paused writer moved a backfill's cut

**Found by** an independent tester (a model).

**How it showed.** A writer was stopped for 2.5 s as a request came. Events that reached Kafka 2 s after the request were replaced.

**Cause.** Kafka's ends were accepted for 10 s.

**Fix.** Ends that take over a second make the cut late. It is then refused if a stream gives it any early row. A paused task could do the same harm by reading on before it heard of the ends, so that makes the cut late too.

**Cost.** Where the brokers take over a second to answer a new connection, hours that a stream is still filling need `"caughtUp": false` or a lock's positions. Other hours are no longer refused after 10 s.

**Tests.** `RequestRulesTest.lateEndsMatterOnlyIfTheStreamHasRowsOfThoseHours` and `RepeatedCutsTest`.
