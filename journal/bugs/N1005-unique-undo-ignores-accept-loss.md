# N1005: a unique table's undo ignores `acceptLoss`

**Found by** an independent tester, which was a model.

**How it showed.** One file of spares or of the revision was lost. The undo's job failed even with `"acceptLoss": true`, so the intact old rows could not be brought back.

**Cause.** The job compares identities, so it reads files that a plain undo only lists. It failed on any that it could not read.

**Fix.** With `acceptLoss`, it gives up such a file's rows.

**Test.** `UniqueTablesTest.anUndoGivesUpLostFilesOnlyIfItIsToldTo`, which was not run before the fix.

**Cost.** Those rows do not return if the file does. No release had the bug.
