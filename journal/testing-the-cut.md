# Testing the cut from outside

An independent tester, which was a model, tried to break [the cut](one-cut.md) on clusters of real processes with a Kafka broker. They had four cores of a machine whose load was over 100.

## Recorded runs

Four lanes raced lake backfills, locks, dry runs, cancellations, compactions, edits and undos on pairs of hours. Three partitions and two producers fed those hours. One partition used transactions that stayed open for up to 9 s, and a fifth of them were aborted.
The checker compared each row of each answer with the file and the `positions` of its hour's last backfill, and each query under a lock with the lock's. It also held the positions to the times at which clients had sent their events and got them acknowledged.
After each run it was given five spoiled records: a row twice, a lost event, a lost row of a file, and positions that were too high or too low. It noticed all five each time.

| Table | Faults | Backfills | Answers | The latest replaced event, after its request | Wrong |
| --- | --- | --- | --- | --- | --- |
| Unique, 30% repeats | 2 writers killed, 4 workers paused | 46 | 701 | 1.4 s | 0 |
| Plain, 14 columns added | 2 writers killed, 2 stores and 2 replicas paused | 50 | 707 | 2.5 s | 0 |
| Plain | An upgrade from 0.5.0, finalized midway | 85 | 1,348 | 0.3 s, once finalized | 0 |
| Unique | The same, but finalized only as the load ended | 70 | 979 | Not tried | 0 |
| Unique, with the fixes below | An upgrade that was finalized midway, then 9 nodes killed, and 8 pauses of writers and the broker | 121 | 1,936 | 0.4 s, once finalized | 0 |

The upgrades had one metadata replica, and killed each node in turn. In the plain one, three locks got 409 with "A query of replace ... names that commit". That is [N2041](bugs/N2040-N2042-backfills-without-one-cut.md), whose check only version 5's locks reach.

Single races held too: a lake request that was sent twice at once, a new stream, a new partition, a reset, a snapshot while the cut filled, an unread record in an interval that looked empty, `keep`,
a final erasure before and after a backfill, a plain table's replays, and the command behind a transaction of 36 s. Kafka's quotas and tenants were not tried.

## What broke

| Id | What a user saw | Cause | Fix |
| --- | --- | --- | --- |
| N2280 | A client timed out while its lock request waited, and sent the same `backfillId` again. It got 409, and its next try replaced two batches that had been acknowledged since the first. | The abandoned try still took the lock for a moment. The retry met that lock, and its refusal withdrew the cut. | An abandoned try takes no lock and withdraws no cut. A retry whose cut has a lock gets that lock, which also covers a router that dies after the grant. |
| N2281 | In a unique table, a replay brought back events that a backfill had voided. | Replays heeded no replace there, since a replace's row wins over its repeat. That says nothing of an event that it leaves out or moves. | They heed replaces as in other tables, except committed ones that kept unmatched rows. The job that commits an outside lock had not counted as a refill either. |
| N2282 | With 17 streams, an event that was sent 14 s after the request was replaced. | Streams are awaited 16 at a time, and each was asked for its ends only in its turn. | The others are asked at once. |

For N2280, answering 503 to a retry that meets its own lock would also have kept the cut. But after a router's death the client would have waited out a lease of five minutes, and then lost its cut.
The bound of 10 s on Kafka's ends had come in meanwhile, and N2282's test failed with it too. `UnreadRecordsTest` has a test for each, which failed before its fix.

One wrong guess: a first try that finds no writer was expected to get 503, and its retry a later cut. It gets 409.

## Is the audit as strict as before?

Yes. `RowChecks` used to pin all lanes to a lock's positions at the lock's commit.

- Where the cut is the grant, as for every SQL job, it sets the same two marks as before.
- Where the cut is earlier, producers are still pinned exactly, at the cut. A partition has at most its position at the cut, and at least that at the grant. No commit need hold exactly that position any more, so the old pin would fail a right cluster.
- A query under the lock must equal the positions in every lane, as it had to before.
- The bound for an answer's age only adds a check.

No test had given the checker a cut that was earlier than its grant. `VerdictTest` now has eleven such records, of which eight are doctored and must fail.
The audit does not check the two new promises: that the positions cover all that Kafka had at the request, and that they leave out what was sent after the first step. The simulation and the runs above do.
