# N772: a unique table's undo shows another cut after a retry

**Found by** the audit's `CUTS_STAY`.

**How it showed.** An undo's `lockCommit` changed when its worker was killed. No row was lost or doubled.

**Cause.** Unlike other jobs that change rows, an undo gave up its lock between attempts.

**Fix.** It keeps its cut. The job that commits a replace from outside shows the cut of the lock that it fills.

**Test.** `InboxRulesTest.anUndoKeepsItsCutBetweenAttempts`.

**Cost.** Its hours stay locked between attempts. No release had the bug.
