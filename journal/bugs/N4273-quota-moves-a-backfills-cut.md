# N4273: under a quota on requests, a backfill drops later events

**Found by** an independent tester (a model).

**How it showed.** With a `request_percentage` of 0.2 to 0.4, backfills replaced events of up to 2.5 s after their requests. At 1 they did not, and nor did a quota on bytes move the cut by 5 s or more.

**Cause,** read from the code. The probe opens a new connection, and sends several requests in turn before it asks for the ends. Each can bring a pause of a second. The catalog takes ends that are up to 10 s late.

**Open.** `HalfWorkingBrokersTest.norDoesAQuotaOnRequests` is expected to fail.
