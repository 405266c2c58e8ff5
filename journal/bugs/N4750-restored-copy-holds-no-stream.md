# N4750: streams of a restored plain copy read before lost changes are repeated

**Open.** Found by a model that read the code while it fixed N4291.

**Cause.** A copy that lags, or a log that breaks off, can lack a change to a table just as a standby can. Only a promotion [holds streams](../holding-streams.md).

**Why it is not fixed.** A cluster whose replicas all have new addresses looks like a copy. Holding its streams would stop all ingestion after an ordinary restore that has lost nothing. A fix must first tell the two apart.

**Test.** `LostWindowTest.aStreamOfARestoredPlainCopyWaitsToo`.
