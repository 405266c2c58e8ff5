# N1900: an erasure deletes the input of a job in an earlier backup

**Found by** a model that read the fix of B20. It was shown on the catalog alone, and not on processes.

**How it shows.** A job reads a table whose files a merge then hides. A backup is taken, and then rows of that table are erased. The hidden files are condemned while the backup remains.
If the job merely starts again, with no erasure, they stay.

**Cause.** `ErasureRules.unpin` takes the table out of every lock's input, and has the sweep review what the lock held. A backup holds only files that were hidden after its commit.
Earlier ones rely on the pin that `FileRules.outlastBackups` makes when the lock ends, and an erasure makes none.

`Clearance` keeps the files if the backup is among the leader's own latest four, and then reports a bug until the backup goes. Otherwise they are deleted. By default a backup lasts two minutes.

**Fix.** The erasure makes that pin too, for each job that reads its table. It waits for all earlier backups in any case. This is part of version 5 of the rules.

**Test.** `ErasureRulesTest.aBackupKeepsItsJobsInputThroughAnErasure`.
