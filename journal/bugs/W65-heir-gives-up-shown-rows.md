# W65: an heir gave up shown rows that its broker did not have

**Found by** an independent tester, which was a model. The journal of [cuts in the log](../cut-in-the-log.md) had left open the case in which Kafka really loses them.

**How it showed.** A writer died with 20 live rows, and its heir asked a deposed broker where the log ends. Unmarked answers fell from 23 rows to 3. A `DELETE` of all rows succeeded, and 20 came back.

**Cause.** An heir that had read to the end of the log said so, and the catalog then forgave the rest of the debt.

**Fix.** A known debt now ends only when it is committed, or when the operator resets the partition or deletes the stream. The catalog also notes the latest leader epoch that each task may have shown, and gives it to the heir:

| The heir finds | It concludes |
| --- | --- |
| A leader with an earlier epoch | That broker is deposed. The stream stalls, and asks again. |
| A log that ends before the shown rows | Kafka has lost them. The partition stops, as it would have if its writer had lived. |
| A record of a later epoch in their place | The same. |

Answers are partial in all three cases. [W64](W64-deposed-broker-counts-as-caught-up.md)'s fix makes the first rare.

A fingerprint in each report of a cut would be stricter, but it would add to every entry of the log, and those records cannot grow. An epoch changes seldom, and `StartTask` carried it already.

**Wrong at first.** A reset loosened the debt before it ended the partition's task, whose cut then made a new one, of committed records too. `KafkaFailoverTest` and a tester found that.

**Left.** A log that regrows past the shown rows under the same epoch, before the heir looks, still has the last committed record, and so passes. That takes a controller that forgets its epochs. It is listed with K3.

**Tests.** `HeirTest`.

**Cost.** One command when a partition's leader changes. A loss in Kafka that used to pass in silence now needs a reset. It takes effect once the upgrade is finalized.

**The marked test** of what is left is `HeirTest.soAreRowsOfALogThatRegrewUnderTheSameEpoch`.
