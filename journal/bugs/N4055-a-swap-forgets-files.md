# N4055: after a swap, a scheduled append loaded every file again

**Found by** an independent tester (a model).

**How it showed.** The manual's rebuild and swap doubled a table's whole history at the next run of its schedule.

**Cause.** Taken files were filed by the table's id, and left with the old table.

**Fix.** A swap gives each table the files whose rows it may have. See [the fates of a table's facts](../fates-of-a-tables-facts.md).

**Cost.** Each table's book lists the tables that it was filled from.

**Test.** `SwapRulesTest.theCopyHasTakenTheFilesFromBeforeItWasFilled`.
