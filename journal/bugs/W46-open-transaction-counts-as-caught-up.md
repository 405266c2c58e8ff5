# W46: behind an open Kafka transaction, a stream counted as caught up

**Found by** an independent tester, which was a model.

**How it showed.** One producer left a transaction open, and a plain producer then wrote 100 events. The stream could not reach them, but showed no lag, and `catch-up` said yes.
A snapshot had 0 rows. A backfill of the gap succeeded, and the table had 200 rows once the transaction had ended.
With `"startAt": "latest"` a stream read the earlier records behind such a transaction, and an offset among them failed it.

**Cause.** Every question about a partition's end was asked with `READ_COMMITTED`, so it got the last stable offset. That is how far a stream can read, and not how much Kafka has acknowledged.

**Fix.** A partition's end is its high watermark: for the waits, for `latest`, for `startAt`, for `end` in the status and for the lag metric. A wait fixes its goal when it starts, so producers that
always have some transaction open do not prolong it. Waiting behind a transaction is no standstill, so it gets the whole 25 s. A refusal names the offset.

Two users keep the last stable offset, on purpose. An heir must read as far as its predecessor can have shown, and would otherwise keep answers partial for as long as a transaction is open.
The pacing of backlogs counts only what can be read.

A position can now lie inside an open transaction, where nothing can be fetched yet. Such a partition is asked at most every 100 ms.

**Tests.** `UnreadRecordsTest`: `whatLiesBehindAnOpenTransactionIsLagUntilThatEnds` and both cases of `aStreamStartsPastAnOpenTransactionIfItIsToldTo` failed before.
`aStreamCatchesUpThoughSomeTransactionIsAlwaysOpen` guards against a goal that moves.

**Cost.** One more request to each broker when a topic is looked up. Beside transactions that stay open for over 25 s, locks, backfills and snapshots are refused where they used to be wrong.
For an append that limit is 6 s.
