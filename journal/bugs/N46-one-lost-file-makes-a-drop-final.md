# N46: one lost file makes a drop final (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** A dropped table has lost the file of one row. Its undo gets 409, so the other 900 rows are lost too, unless a backup from before the drop is kept. 0.2.0 undid it.

**Cause.** `UndoCheck`, of W23's fix, has no override, and a dropped table's hours cannot be replaced first.

No fix has been tried, and there is no test yet.
