# N1762: a unique table's local backfill could not be repeated through the lake

**Found by** an independent tester, which was a model. It was listed under N1661.

**How it showed.** A local file had repeats. The same file from the lake was then refused, as if the interval had changed.

**Cause.** The command's mark named the number of rows that it sent, and the router looks for the number that the table has.

**Fix.** For a unique table, the command sets that mark after its commit, with the rows that were kept. If it is killed in between, the lake's repeat is still refused, which is the safe side.

**Test.** `BackfillGuardsTest.andIsKnownByThoseWhenTheLakeRepeatsIt`.
