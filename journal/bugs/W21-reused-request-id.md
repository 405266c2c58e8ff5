# W21: a `requestId` is not compared with what it asked for

**Found by** an independent tester, which was a model.

**How it showed.** Another `DELETE` under a used `requestId` got the old job, `succeeded`, and never ran. A true repeat got 400 once a column had been added.
After 2,048 later jobs, a repeat ran again.

**Cause.** The catalog compared the id, the table's name and the mode, in the records of jobs. The router planned before it asked.

**Fix.** The router sends a digest of the statement, its parameters and its settings. `RequestIdRules` remembers it with the table's id, apart from the
jobs' records, for at least 65,536 jobs. Other contents get 409, and so does a repeat whose table was dropped. A statement that no longer plans is
looked up by that digest before it is refused. The interval is not compared, since `CURRENT_TIMESTAMP` may move it.

**Left.** Ids are free text, so a forgotten one cannot be told from a new one. The bound is in `docs/limits.md`. A job of 0.2.0 has no digest, so its
repeat gets 409, which names the job.

**Tests.** `RepeatsTest`, and `LateRequestsTest.aJobIsNotRunAgainOnceItsRecordIsGone`.

**Cost.** Up to 262,144 more memos in the catalog, of three numbers each.
