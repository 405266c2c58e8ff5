# N21: an unfinished `load` cannot be finished once a column was added

**Found by** an independent tester, which was a model.

**How it showed.** The next run was refused as if the file had changed, and advised `--as`, which would have doubled the loaded part.

**Cause.** Where a file is cut, and each batch's digest, depended on the table's width.

**Fix.** An attempt's log notes the width. Later runs cut by it, and leave later columns out of a batch that has no value for them. If loaded rows have such
values, the run is still refused, since the table lacks them.

**Left.** An attempt that 0.2.0 began, or one whose state folder is gone, has no width, and is refused after an added column.

**Tests.** The two `LoadRerunsTest.aLoadIs…` tests.
