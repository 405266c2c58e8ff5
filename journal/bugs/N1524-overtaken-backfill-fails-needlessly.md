# N1524: a queued backfill fails although its later rows could be kept

**Found by** an independent tester, which was a model. It is open, and loses nothing.

**Cause.** The fix of [L39](L39-queued-backfill-discards-later-rows.md) cuts only at the job's own id. A replace that passes it gives the old rows a later commit, so a row that comes after that one fails the job.
A cut at that replace's own cut would do, but a pinned timeline is filed under its cut, and two jobs could want the same one.

**Test.** `BackfillRulesTest.aRowThatComesAfterTheOtherReplaceIsCarried` is marked.
