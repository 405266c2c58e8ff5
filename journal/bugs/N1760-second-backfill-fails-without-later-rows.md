# N1760: a second queued backfill failed though no row came after its request

**Found by** an independent tester of the fix for [L39](L39-queued-backfill-discards-later-rows.md), which was a model. It was listed under N1661.

**How it showed.** Rows were pushed while one backfill's request waited. A second backfill of those hours was then queued, and failed as overtaken when the first began.

**Cause.** The first job's claim gave its stranded rows the claim's own commit, which lay after the second request.

**Fix.** They take the commit just after the job's cut. Only sparing the second job would have been wrong: if the first then failed, the second would have carried rows that its files hold.

**Test.** `BackfillRulesTest.aSecondBackfillReplacesThoseRowsWhateverBecomesOfTheFirst`.
