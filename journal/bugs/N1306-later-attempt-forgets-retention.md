# N1306: a later attempt forgets what retention had dropped

**Found by** an independent tester, which was a model, by reading.

**How it showed.** In a test of the catalog, a job's second attempt read a source that lacked rows, and was told that retention had dropped none.

**Cause.** The guard asked about today's table, but the job reads that of its first lock. The two differ after an undo of retention, or once the table is created again.

**Fix.** Under rules of version 5, a job's first lock keeps the end of what each source had lost. The catalog answers with the latest such end among running jobs and today's table.
A call for each lock would be more exact, but workers could use it only after the upgrade, and would need both.

**Test.** `JobAttemptsTest.whatRetentionHadDroppedStaysKnownWhileAJobReadsThatTable`.

**Cost.** Until such a job ends, others that read the restored or new table are guarded as if it still had the gap.
