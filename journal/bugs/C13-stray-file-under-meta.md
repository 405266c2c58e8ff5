# C13: a stray file stops `backup`, `verify` and `restore`

**Found by** an independent tester, which was a model.

**How it showed.** With `N.keep` beside backup `N`, all three failed with a `NumberFormatException`.

**Cause.** Backups, marks and the archive each parsed every name in their folder.

**Fix.** `NumberedKey` parses them all, and other names are passed over. A backup that holds another commit than its name, or another cluster's, counts as damaged.
A foreign object with a mark's name is treated as in [C12](C12-damaged-last-mark.md).

**Tests.** `WitnessTest.foreignObjectsAmongTheMarksGiveNoTermTwoLeaders`, and `RestoreModelTest`, which leaves such a copy of a random object.

**Cost.** None.
