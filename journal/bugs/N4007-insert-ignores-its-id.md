# N4007: an `INSERT` with a used id wrote again, and its repeat had no count

**Found by** an independent tester (a model).

**How it showed.** Two `INSERT`s with one `requestId` and another parameter were both stored. After a lost reply, JDBC reported 0 rows for one that was stored.

**Cause.** The only record was a producer, which was named after the contents and kept no count.

**Fix.** The id is bound first, the producer is named after it, and the batch's commit records its rows.

**Cost.** An `INSERT` with an id no longer shares segments with other scattered batches.

**Tests.** `RepeatsTest.anInsertWithAUsedRequestIdIsRefused` and `RequestRulesTest.anInsertIsRecalledWithItsRowsAndItsCommit`.
