# N4472: a promotion takes a file that was damaged after it was copied

**Open.** Found by an independent tester (a model), after the fix of N4312.

**How it showed.** Four bytes of a standby's file were overwritten, and `promote --dry-run` named it. `promote --from` then sealed the original, which had the file whole, and exited with 0. The new cluster answered 500 for that table.

**Cause.** A follower reads each file back once, and afterwards it and a promotion compare only sizes. A dry run reads every file, but notes nothing.

**Fixes left to try.** A promotion could read every file before the seal, as a restore does, but a failover would then take as long as `verify`. Or a dry run could note what it finds, and so need the right to write.

**Test.** `StandbyTest.aFailoverMendsACopyThatHasRotted`.
