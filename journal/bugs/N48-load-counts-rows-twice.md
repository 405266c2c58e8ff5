# N48: `load` can still count rows twice (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** In two ways, both with exit 0. A load into a stand-in table that fails at its first row wipes the real table's record. And a mended file that was skipped under a new path loads again in full once it grows.

**Cause.** `LoadRecords.isFree` lets a try restart the log of the same producer, which stays empty if it fails. The `wasContinued` branch of `FileLoad.load` admits no batch to the log, so the new path keeps no attempt.

No fix has been tried, and there is no test yet.
