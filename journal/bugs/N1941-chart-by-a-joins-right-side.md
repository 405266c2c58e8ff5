# N1941: a chart of joined totals had false series if its time was the right side's

**Found by** an independent tester of the fix of N1911, which was a model, in a browser.

**Cause.** A total that is looked up by a key is taken for a key, unless that key is shown as it is. `b.h` is looked up too, so it was not.

**Fix.** A lookup whose values equal one of its keys in every row stands for that key. Treating every looked-up time as the key was simpler, but is wrong for `MAX(__time)`, and does nothing for joins on numbers.

**Test.** `GroupingKeysTest`

Two more faults of the console were fixed with it. Labels of bars were cut to their slot with no sign, so 100061 read as 1000. They now turn upright, and end in an ellipsis past 24 letters.
A drop that was undone was listed at its undo's time. The catalog forgets that time with the change, so the row now says "unknown", and rows are ordered by commit.
