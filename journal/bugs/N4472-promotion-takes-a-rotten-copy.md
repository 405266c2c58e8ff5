# N4472: a promotion takes a file that was damaged after it was copied

Found by an independent tester (a model), after the fix of N4312.

**How it showed.** Four bytes of a standby's file were overwritten, and `promote --dry-run` named it. `promote --from` then sealed the original, which had the file whole, and exited with 0. The new cluster answered 500 for that table.

**Cause.** A follower reads each file back once, and afterwards it and a promotion compare only sizes. A dry run reads every file, but notes nothing.

**Fix.** `promote --from` reads every file before the seal, and copies a bad one again. A dry run that notes its finds would have left all rot since the last dry run. Without `--from` nothing could be mended, so sizes are still compared there, and a store refuses the damaged file.

**Cost.** A failover takes as long as `verify`. As with `restore`, `--accept-loss` leaves the reading out.

**Test.** `StandbyTest.aFailoverMendsACopyThatHasRotted`.
