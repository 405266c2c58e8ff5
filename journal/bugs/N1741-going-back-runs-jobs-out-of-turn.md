# N1741: going back ran a job without the one before it

**Found by** an independent tester, which was a model.

**How it showed.** An `UPDATE` that cleared a flag and a `DELETE` of the flagged rows were queued in a backup. Both succeeded, and the second deleted nothing. Going back cancelled the first and ran the second, which deleted 500 rows.

**Cause.** Our own rule, that a job which has hidden rows is cancelled, judged each job alone.

**Fix.** Once a job is cancelled because it has hidden rows, or because its fate is unknown, so is every later one. The tester proposed only those that overlap it. A job can read other tables and hours than it writes, so the plain rule is the safe one.

**That was not the whole kind.** The next tester queued the `DELETE` behind a replace from outside, which is no job (N1863). A `DELETE` or `UPDATE` that has since succeeded now never runs again, whatever it found.

**Tests.** `GoingBackTest.aJobThatFoundNothingToChangeAfterACancelledOneIsCancelledToo` and `soIsADeleteThatFoundNothing`.

**Cost.** Unrelated jobs behind such a job must be submitted again. The report names them.
