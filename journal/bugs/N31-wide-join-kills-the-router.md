# N31: a join with a wide table kills the router

**Found by** an independent tester, which was a model.

**How it showed.** A join with 9,000 rows of 200 columns and long keys, 5 MB in all, filled a heap of 512 MiB.

**Cause.** Each column of a lookup is encoded with its own copy of the keys. Each was bounded, and their sum was not.

**Fix.** A join whose encoded columns pass a sixteenth of the heap is no lookup, and runs on the router within that join's limits.

**Left.** The bound is for one join, and many at once are not charged together.

**Test.** `ShortcutsTest.aLookupsColumnsAreBoundedTogether`. It uses the new parameter, so only the tester's script failed before.

**Cost.** Such a join may get 413 on a small router.
