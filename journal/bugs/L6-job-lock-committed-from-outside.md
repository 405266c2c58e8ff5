# L6: a client commits a job's lock

**Found by** an independent tester, which was a model.

**How it showed.** `POST /v1/replaces/{id}/commit` with a running job's `lockCommit` switched the hours to what had been staged so far. The job read
`succeeded`, with 0 of 600,000 rows.

**Cause.** Routers and workers send the same commands, and nothing asked whose lock it was.

**Fix.** A router looks the lock up on the latest timeline before it commits, renews or gives it up, and answers 409 for a job's. An id beyond that
timeline gets 404, so a lock cannot be granted between the look and the command. The catalog refuses to announce a part on a job's lock, which could
have held up its commit.

**Test.** `StrictWritesTest.aJobsLockIsNotForClients`.

**Cost.** One more call to the metadata leader for each of those three requests.
