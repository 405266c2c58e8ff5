# N4720: a cut that takes too long to find refuses a backfill of a live hour (open)

**Found by** the developer, a model, while fixing [N4511](N4511-overlapping-transactions-get-backfills-refused.md).

**How it shows.** The request gets 409, and nothing is lost. Either Kafka is so far away that seven round trips take over a second, as at 150 ms each, or its open transactions take over 4 s to read or make more than 32,768 ranges.

**Cause.** Each cut opens new connections, and only the batches tell which offsets belong to an open transaction.

**What a fix needs.** A standing connection for each stream would leave two round trips. A scan could go on for longer if tasks waited only on reaching a transaction that it has yet to read.

**Test.** `RequestRulesTest.aReplaceGoesAheadBesideTransactionsThatAreTooLargeToRead`, marked as a known bug.
