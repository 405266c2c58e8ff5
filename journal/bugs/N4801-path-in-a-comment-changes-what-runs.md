# N4801: a path in a comment changes what a script runs

**Found by** an independent tester (a model), who tested the fix of N4753.

**How it showed.** A script for `varve sql` began with `/* from in/*.csv */`, and a later line's comment had `.*/`. The `INSERT` between them was skipped, and the exit code was 0. 0.6.0 ran it.
Inside a block that was commented out, the same comment let the block's `INSERT` run, as in 0.6.0.

**Cause.** The path's `/*` counted as the start of a nested comment.

**Fix.** A `/*` that follows other text directly, and is followed by a dot and a letter, starts no nested comment. The shell then also no longer waits for more lines after such a comment. A path without an extension cannot be told from a comment, which is N4803.

**Test.** `StatementsTest.aPatternOfFilesInACommentChangesNothingThatRuns`.
