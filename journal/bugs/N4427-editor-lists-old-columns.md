# N4427: the editor listed a renamed column by its old name

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** After `RENAME COLUMN`, the line under the editor did not change.

**Cause.** `sql.js` read the definition only when another table was chosen.

**Fix.** It reads it again after each statement that changes something. Changes from elsewhere still need a reload.

**Cost.** One request for each such statement.

**Test.** `ConsoleTest.theEditorListsAColumnByTheNameThatAStatementGaveIt`
