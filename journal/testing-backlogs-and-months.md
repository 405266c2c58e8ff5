# An independent test of backlogs and of closing a month

The tester had not written [backlogs as files](backlogs-as-files.md) or [the closing of a month](closing-a-month.md). Everything ran on real processes and a real Kafka broker, on a crowded machine, so nothing was timed.

## What was found

| Id | Steps | Outcome | Fix |
| --- | --- | --- | --- |
| N2640 | A table has a column for Kafka's timestamp. An event is erased, and sent again. | It came back, since its new timestamp changed its digest. | Tombstones leave out that column and those derived from it, unless the erasure read them. |
| N2641 | Offsets expire and the stream is reset. Or a final erasure of someone else destroys the rejected records. | A snapshot with `completeThrough` got 200, and lacked those events. | The table keeps each stream's latest loss, which is the gap `lost`. |
| N2641 | A second stream is stuck in December, and is deleted. Or retention has dropped the month, and the request has no `interval`. | The same | The gaps `left` and `retention` |
| N2642 | An open transaction holds up a partition. The request gets 503, and follows its advice to give `"caughtUp": false`. | It was recorded as complete, with no accepted gap, and lacked an acknowledged event. A repeat that did ask to wait got the same snapshot. | The gap `unread` |
| N2643 | A closed table is renamed, and another takes its name. Found by reading, and shown in the catalog's test. | The month had other rows, and no reopening was recorded. | A rename is refused, as a drop and a swap were. |

All of N2641 has one cause. The gaps were read from the present state, so whatever removed the evidence removed the gap.

A lost record's event time is not known, so a loss counts for every interval that had begun by then. We did not refuse `"caughtUp": false` beside `completeThrough`, because a stream that is not running could then never be accepted.
A skip is noted at the first commit after it, and not at the reset, which can be taken back until then.

## What held

**Backlogs.** Each run had three replicas, three writers and four stores, and a table of four groups with two projections. Six uneven partitions got a trickle, and bursts of 300,000 to 700,000 events in one transaction, some of them aborted.
The bursts had late hours and bad records. At each burst, a writer, a store, a worker or the leader could be killed, stopped or paused. Replaces, updates, locks with backfills, undos, erasures, compactions, snapshots and changes of columns ran throughout.

Each whole answer had to be a prefix of each partition by count and two sums, never go back, and have all that its age claimed. An answer without a mark had to have all that was 5.2 s old. A lock's input and a snapshot had to end exactly at their offsets.

| Run | Rows | Answers | Faults | Violations |
| --- | --- | --- | --- | --- |
| A plain table | 6.8 million | 817 | 8 | 0 |
| Half the nodes on 0.5.0, and then finalized during a backlog | 6.1 million | 1,453 | 7 | 0 |
| A unique table | 5.7 million | 597 | 7 | 0 |
| A plain table, with the scanner of like records | 6.4 million | 1,264 | 11 | 0 |
| Half on 0.5.0 again, with a new router | 4.1 million | 1,294 | 5 | 0 |
| A plain table, after all the fixes above | 6.3 million | 1,505 | 10 | 0 |

Two snapshots of the fourth run got 409, probably for the new gap `lost`. The last run accepted that gap, and its seven snapshots were exact.
The runs did not check that stored rollups were read, nor that a replace switches several hours at once.

**The closed period** refused every correction that we tried without `reopen`, on plain and unique tables, and listed each that had it. That includes a lock from before the closing.
It and its snapshots came through a killed worker and a restore. A tenant saw only its rows `AT SNAPSHOT`, in queries and exports. A partition that was added just before the request was a gap.

**The scanner of like records** gave the same rows and counts as the plain reader, for 620,000 rows and 80,000 rejected records in all five codecs. 200,000 Avro records were right too. Protobuf was not run.

## What is left as it is

- An admin can empty a closed month by shortening `retention`, or drop its columns. The manual says so, and neither is listed as a reopening.
- A record that was rejected before the table had a column for Kafka's timestamp gets null there in a replay.
- A topic that the table left before it had reached the interval is no gap.

## Changed tests

| Test | Verdict |
| --- | --- |
| `Model` | It had become weaker. With a named snapshot it compared digests, which leave out the timelines that locks pin. It now compares all bytes but the named timelines, and those by their contents. |
| `FollowersTest` | Three tests went with the ramp. One also checked that busy stores do not slow what arrives, which is back, since stores of 0.5.0 still say that they are busy. |
| `HandOverRulesTest` | As strict. Its tasks now report that they are level, as the new rule needs. One test now also checks that they were combined before it goes on. |

Replicas do not differ in the model's 100 seeds. A named timeline is written as a delta, which lists the buckets that are not the same object. A replica that has restarted shares other objects, so its bytes can differ while its contents do not.
