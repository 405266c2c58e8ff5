# L4: a restore soon after another loses what came between

**Found by** an independent tester, which was a model.

**How it showed.** Every disk was lost twice within a minute. The second `restore` exited with 0, and kept 300 of 1,300 rows. `restore --to` copied as few.

**Cause.** A restore took the backup with the highest number for its start. After a restore that was one of the old incarnation, which no entry of
the new one fits. The state that they do fit, in `meta/incarnations/`, was never read.

**Fix.** `History` starts from the witness's last mark. It replays from the newest backup of that mark's incarnation, or else from the beginning that
the mark names. Every restore, and `verify`, reads storage through it. A restore that would still lose a commit prints its report and stops, unless
it is given `--accept-loss`.

**Tests.** `RestoreModelTest` checks after each of its random steps that storage alone gives the model's contents.
`RestoreTest.aSecondRestoreAtOnceLosesNothingEither` does it with processes.

**Not taken.** A backup at once after each restore leaves a window, and pushes out the older backup just when an operator may want it.

**Cost.** Storage that 0.1.0 left has no log, so its restore needs `--accept-loss`.
