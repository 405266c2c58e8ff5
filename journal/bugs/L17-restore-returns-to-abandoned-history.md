# L17: a restore returns to the history that was given up

**Found by** an independent tester, which was a model.

**How it showed.** After `restore --backup OLD` had brought a dropped table back, the next restore dropped it again, with the 200 rows pushed since.

**Cause.** As in [L4](L4-restore-after-a-restore.md), the highest number counted as the newest backup, whichever history it was of.

**Fix.** A backup from before the current incarnation is never a start for its log, and is listed only if the current state pins it. The restore also
deletes those that it gave up, but nothing rests on that.

**Tests.** `RestoreModelTest`, whose restores are also killed between their mark and that deletion.

**Cost.** Going back cannot be taken back. Before, that worked for up to a minute, if the files were under ten minutes old.
