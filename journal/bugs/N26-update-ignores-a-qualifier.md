# N26: `UPDATE t SET other.v` sets `t.v`

**Found by** an independent tester, which was a model.

**Cause.** The binder took the last part of the name.

**Fix.** The qualifier must name the table.

**Test.** `ShortcutsTest.anUpdateSetsOnlyItsOwnTablesColumns`.

**Cost.** None.
