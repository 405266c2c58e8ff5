# N4542: the console's history can omit a revived table's snapshots

**Found by** a review of the journal and the manual, by a model.

**How it showed.** [N2080's entry](N2080-settings-and-exports.md) left it open. The test shows the missing record, and not the page.

**Cause.** Before version 5, the undo of a drop did not record the table's former id. The console needs that to tell its early snapshots from a namesake's.

**Not fixed.** No fix has been tried since that review. The marked test is `BeforeFinalizingTest.theUndoOfADropNamesTheTableThatItRevived`.
