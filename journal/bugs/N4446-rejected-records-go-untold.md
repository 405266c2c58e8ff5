# N4446: rejected records go untold after their stream's deletion, and in an `INSERT`

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** Answers lost `X-Varve-Rejected` although the records were kept. `sql --strict` exited with 0 for an `INSERT ... SELECT`. The tester also saw `export` give no warning, and an `INSERT` with `refuseMarked` off hide a lagging answer, which no test shows.

**Cause.** `Age.reading` looks only at present streams, and an `INSERT`'s reply has none of its query's marks.

**Still open.** No fix has been tried.

**Test.** Two marked methods of `LaggingAnswersTest`.
