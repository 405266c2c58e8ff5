# N4162: a cancel hit the next statement, and a cancelled fetch skipped rows

**Found by.** An independent tester (a model).

**How it showed.** About 5% of cancels of an idle session ended its next query. A cursor gave 87,237 of 100,000 rows after a cancelled `FETCH`.

**Cause.** The cancelling connection closed while its request still waited in another loop's queue. A cursor kept its place when a sending broke off.

**Fix.** The connection closes once the cancel has run. A cursor whose sending has failed gives 55000 from then on. Going back instead would double the rows of a client that kept them.

**Cost.** None.

**Test.** `PostgresTest.aCancelHasEndedWhenItsConnectionCloses`, which needs a busy machine to fail, and `aCursorWhoseFetchFailedGivesNoMoreRows`
