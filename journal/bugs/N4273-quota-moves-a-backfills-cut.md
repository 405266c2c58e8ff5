# N4273: under a quota on requests, a backfill drops later events

**Found by** an independent tester (a model).

**How it showed.** With a `request_percentage` of 0.2 to 0.4, backfills replaced events of up to 2.5 s after their requests. At 1 they did not, and nor did a quota on bytes move the cut by 5 s or more.

**Cause,** read from the code. The probe opens a new connection, and sends several requests in turn before it asks for the ends. Each can bring a pause of a second. The catalog takes ends that are up to 10 s late.

**Fix.** A broker that pauses a client tells it nothing sooner, and Kafka cannot say where it ended earlier. So the cut counts as [found late](../request-ids.md) after a second, and the request is refused if the stream has given it rows.

**Cost.** Under such a quota, a backfill of an hour that gets events is refused, unless it has `"caughtUp": false`.

**Test.** `RequestRulesTest.lateEndsMatterOnlyIfTheStreamHasRowsOfThoseHours`. The tester's own test asked the probe to fail or to be quick, and went, since the catalog now decides.
