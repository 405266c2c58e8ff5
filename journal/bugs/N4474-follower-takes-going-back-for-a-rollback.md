# N4474: a follower took going back for a rollback

**Found by** an independent tester (a model). The fix of N4313 caused it, so no release has it. The leader was paused for 3 s while `restore --force` read the files.
The follower then exited with `was rolled back`, and `promote --from` refused. Both advised a promotion without `--from`, which lacked every row since the restore.

**Cause.** The pause made a break, which the follower copied. The restore kept only the breaks that it had planned with, so the two states had different last breaks.

**Fix.** Where a restore has given up the rest of an incarnation, it is enough that the standby has the restore's last break. A rollback's break is never among the standby's.
Reading the history again, as for N4473, only shortens the time in which this can happen.

**Test.** `LostWindowTest.goingBackGivesUpABreakThatCameDuringTheRestore`.
