# N4316: the follower stayed stuck after the runbook's repair

**Found by** an independent tester (a model), on 0.6.0. A damaged hour was backfilled, but the undo of that backfill still named the damaged file. No commit of any table reached the standby for a day.

**Cause.** A file that the original has lost holds the standby back, since the standby's own commit may have those rows in other files. That reason was applied to an undo's files too, which no operator can release.

**Fix.** A follower goes on without a lost file that only an undo wants, and notes it as bad. A promotion names it, and needs `--accept-loss`.

**Test.** `StandbyTest.aLostFileThatOnlyAnUndoWantsDoesNotHoldItBack`.
