# N33: computed constants in many branches kill the router (open)

**Found by** an independent tester, which was a model.

**How it shows.** One `UNION ALL` of 40 branches, each with 26 MB of `REPEAT`s, fills a heap of 512 MiB.

**Cause.** The bound that C10 brought starts anew for each part of a statement, and no pool is charged. No fix has been tried.

**Test.** `ShortcutsTest.computedConstantsAreBoundedAcrossAStatementsBranches`, marked as open.
