# W70: a second locked export lacked the rows since the first

**Found by** an independent tester, which was a model. The second `export --lock` to a file had 100 of 200 rows, and exited with 0.

**Cause.** The command took up any lock that its lock file named, and so read the rows of that time.

**Fix.** It always takes a new lock. If the earlier export did not finish, no backfill can have used its lock, which is given up. If it did finish, the command is refused. Someone may be correcting those rows, and under a newer lock their backfill would discard all that came since.

**Test.** `LockedExportTest.aLockedExportNeverHasTheRowsOfAnEarlierLock`.

**What the first fix missed,** as an independent tester found. An export without `--lock`, or of another interval, still overwrote the file, and the backfill then counted the newer rows twice.
Every export now asks whether the lock beside its file is held. A `.lock` file that is not Varve's stops nothing, since `flock` is often given that name. The test is `LockedExportTest.noOtherExportOverwritesALockedOnesFile`.
