# N1723: a backfill that retried its request replaced the rows that came in between

**Found by** an independent tester, which was a model.

**How it showed.** An open Kafka transaction held a lake backfill's request up until it got 503. The command sent it again by itself, and the job replaced rows that were pushed 8 s after the command began.

**Cause.** The router withdrew the first try's arrival, and the retry made a new one.

**Fix.** The catalog remembers a request's first arrival under a digest of its id and contents. After an error that invites a retry, the arrival stays until it lapses. A retry gets the same one. If that has ended and the interval has changed, it is refused. The lock of a local backfill does the same.

| Option | Verdict |
| --- | --- |
| Do not retry in the command | Every other client is told to repeat a 503 with its `requestId`. |
| Keep the digest only in the arrival | A retry after it had lapsed or been overtaken would lose the rows silently. |
| Remember it after any error | A request that was refused for its files could never be sent again once rows had come. |
| Renew the arrival at each retry | Stranded entries would stay unmerged for as long as a client kept trying. |

**Cost.** For up to two minutes after such a 503, replays into the interval are held back, and a compaction of it fails if it has later rows. A retry after those minutes can get 409.

**Left.** A try that reaches no router, or no quorum, leaves no arrival. [N4001](N4001-repeat-after-an-unlogged-try.md) ends that.

**Tests.** `UnreadRecordsTest.aRetryKeepsWhatCameSinceTheFirstTry` and `BackfillRulesTest.aRetryWhoseArrivalHasLapsedIsRefusedOnceIfRowsHaveCome`.
