# N4433: the console's picker lacks views, and loses a renamed table

**Found by.** An independent tester (a model), in Chromium, on 0.6.0.

**How it showed.** After `RENAME TO` it was blank.

**Cause.** `main.js` lists only tables, and finds the chosen one by the name in the address.

**Still open.** No fix has been tried.

**Test.** `ConsoleTest.thePickerFollowsATableThatTheEditorRenames` and `thePickerHasViews`
