# Where an offset is not enough: unclean elections and open transactions

An independent tester (a model) showed that an offset names neither a record nor a moment. After two unclean elections a table had 300 rows of 200 events ([N4270](bugs/N4270-reset-after-a-second-unclean-election.md)).
A backfill replaced all 70 events of a transaction that committed 8 s after its request ([N4278](bugs/N4278-backfill-replaces-a-later-transaction.md)).
Only the chosen options were built. The others were judged on paper, and have no numbers.

## Records that come back

| Option | Verdict |
| --- | --- |
| Ask Kafka again at the reset, and refuse it. | The old log may come back after the reset. |
| Remember the lost offsets, and stop at any record there with an epoch up to theirs. | It also stops at records of an earlier leader that were never read. |
| Remember the offsets and their one epoch, and pass over exactly those records. | Chosen. Both of the tester's cases end with each event once. |

A position tells only its last record's epoch, and where that began. Lost records before that may have had any earlier epoch, so there the partition stops.
A broker that loses records without an election uses their epoch again. Passing over those would lose new events, so only a loss that a later leader's epochs show is remembered.

## A transaction at the cut

| Option | Verdict |
| --- | --- |
| Cut at the last stable offset. | Other producers' records behind the transaction would count twice, as in [W46](bugs/W46-open-transaction-counts-as-caught-up.md). |
| Refuse whenever a transaction is open. | With Flink one always is. It also refuses rightly cut backfills whose transaction is aborted. |
| Judge each record by its producer. | A lock's `positions` are one offset for each partition, and users end their files there. Rows that are kept below that offset would count twice. |
| Ask `DescribeProducers`, and fetch nothing. | It does not list producers without idempotence, so it cannot show that nothing committed lies behind. |
| Read the batches, and cut after the last committed one. Refuse if an open transaction before that commits. | Chosen. It is exact wherever one offset can be. |

## A broker that hangs

The first idea was to ask for the ends first, and to confirm the leaders afterwards within the same call. That gives the right offsets, but 2 s late, when the stream has long committed past them.
The ends must reach the tasks at once. So they are logged unconfirmed, and the leaders' epochs are stored with them, since the try that confirms them may be another one.
