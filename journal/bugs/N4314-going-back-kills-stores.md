# N4314: going back past an added column made stores exit

**Found by** an independent tester (a model), on 0.6.0. Each store that had just answered a query on the new column died with `IndexOutOfBoundsException`.

**Cause.** A store's demand for rollups names columns by id, under the table's id. Ids are never reused within one history, but going back to a backup takes them away.

**Fix.** The demand's key has the incarnation of the query's commit, and a review forgets the demand of others. Clearing it at a restore would have raced with queries that were still running.
A store's layouts have the same kind of key. They log a failure and go idle, and gave no wrong answer to the tester, so they were left alone.

**Test.** `StoredRollupsTest.goingBackPastAnAddedColumnForgetsWhatWasSpentOnIt`.
