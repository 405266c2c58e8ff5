# N1601: a misspelled partition folder left its column null

**Found by** an independent tester, which was a model, as a lead.

**How it showed.** Files under `contry=US/` were loaded with a null `country`, unless the interval already had values for it.

**Cause.** Folders were matched with columns as a header's cells are, but those left over were never judged for near misses.

**Fix.** Once a slice of any format has been read, it is refused if no row named a column that a leftover folder nearly names. The check for headers would have missed NDJSON, which has none.

**Test.** `ProvenanceTest.aMisspelledFolderLeavesNoColumnNull`. **Cost.** An unrelated folder that is one letter from a column which the files lack must be renamed.
