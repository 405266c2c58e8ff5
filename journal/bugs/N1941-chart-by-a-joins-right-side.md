# N1941: a chart of joined totals has false series if its time is the right side's

**Found by** an independent tester of the fix of N1911, which was a model, in a browser.

**Cause,** from reading. A total that is looked up by a key is taken for a key, unless that key is shown as it is. `b.h` is looked up too, so it is not.

**Not fixed.** No fix has been tried. The rows of the answer are right.

**Test.** `GroupingKeysTest.aTotalIsNoKeyThoughTheTimeIsTheRightSides`, marked as a known bug.
