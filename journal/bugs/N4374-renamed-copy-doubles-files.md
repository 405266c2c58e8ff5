# N4374: a copy that was renamed to its original's name doubled files and nulled a column

**Found by** an independent tester (a model).

**How it showed.** The original was renamed or dropped, and the copy given its name. The next lake append made 200 rows of 100, and a renamed column got null.

**Cause.** Only a swap passed on files and fields.

**Fix.** Such a rename passes them on too. It refuses nothing, since the name would then be left without a table.

**Cost.** None.

**Test.** `SwapRulesTest.aCopyThatIsRenamedToItsOriginalsNameGetsTheFilesAndTheFields`.
