# N34: a regular expression outlasts its timeout (open)

**Found by** an independent tester, which was a model.

**How it shows.** `REGEXP_LIKE('a', REPEAT('(?:|)', 45) || '(?!)')` never ends, and two for each core block a router that still says that it is ready.

**Cause.** Steps are counted as characters are read, and this pattern backtracks without reading one. No fix has been tried.

**Test.** `ShortcutsTest.backtrackingThatReadsNothingCountsAsSteps`, marked as open.
