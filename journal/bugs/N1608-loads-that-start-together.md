# N1608: two loads that started together counted a log twice

**Found by** an independent tester, which was a model, on real processes. One command had a log, and the other its grown copy. Both succeeded.

**Cause.** A load looked for other files' marks before its first batch, and left its own only after it.

**Fix.** Files with the same first row take turns from the check to the marks. The turn is a producer: the table takes one batch for each number, and refuses other contents.
A blank line that spells the file's digest therefore claims it in one step, and a retry or a later run can tell that the claim is its own.

| Option | Why not |
| --- | --- |
| A lock on the user's disk | It misses other machines. |
| Marks before the first batch | Both files have the same marks, so neither knows whose they are. |
| The answer's `duplicate` | It is also true for a retry of one's own claim. |
| A turn that expires | A paused load could still send its batch. |

**Test.** `RotatedLogsTest.ofCommandsThatStartTogetherWithCopiesOfALogOneLoadsIt`.

**Cost.** Five more requests and one remembered producer for each file. A load that is killed in its turn holds up other paths with that first row, until it is run again or they give `--as`.

**Open.** That holds up even a file which shares nothing but that row. A killed load looks like a paused one, and the table keeps only a hash of the turn's owner, so a waiting load can neither fence it nor compare their rows.
`LoadTurnTest.aFileThatSharesOnlyItsFirstRowIsLoaded` is marked.
