# N4432: the console's editor runs no swap and no correction

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** Both were refused, with advice that cannot be followed there.

**Cause.** `sql.js` sends no `requestId`, and sends everything to `/v1/sql`.

**Still open.** No fix has been tried.

**Test.** `ConsoleTest.theEditorSwapsTables` and `theEditorRunsACorrection`
