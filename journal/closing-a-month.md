# Closing a month

## The problem

In a trial of 0.5.0, one Kafka partition was held at 22:00 on 31 December, and 25 clicks had a bad price. The invoices' snapshot got a plain 200, and lacked those and 500 later clicks.
A later `UPDATE` of December met no objection. `MAX(__time)` was no guide, since an event dated 2100 was accepted. No statement could read two commits, so each credit note took two dumps.

The options below were weighed on paper. None of the losers was built, and nothing here was timed.

## Is the month complete?

The [watermark](watermark.md) says that a stream has read what Kafka holds, and a snapshot already waits for that. It cannot say that Kafka holds the month: the held partition had been read to its end.
So each commit also carries its partitions' greatest event times, and `PutSnapshot` judges them in the step that pins the rows.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| An idle partition | It is a gap, which the request may name. | An idle timeout, as Flink has, passes exactly the stuck producer of the trial. |
| The override | A list of gaps' names, which the snapshot records | One flag for a partition that is always idle would hide every later gap too. |
| An event dated 2100 | It counts as of its commit, and `maxFuture` rejects it. | Its own time would vouch for its partition for 75 years. To skip all that are ahead of the clock would skip every event of a producer whose clock is a second fast. |
| The clock for `maxFuture` | The writer's | Retention's clock was at hand, but it stays behind after an outage until someone accepts the calendar. Every live event would then be rejected. |
| A unique table | The time is rewound with the offsets of an unsealed append. | The committed time would vouch for rows that are in no snapshot, and may yet be taken back. |
| Retention | Also a gap | With 30 days kept, a month of 31 has lost its first day before it ends. |

## What keeps it closed?

| Option | Verdict |
| --- | --- |
| Check each request on the router | A job that was queued before the closing gets through, as does a lock of yesterday. |
| Fail the running jobs when the table is closed | It fails an unbounded `DELETE` that matches no closed row, and is a second rule to keep in step. |
| **Check the commit that switches buckets** | Chosen. Every correction ends in one of two methods. The request is checked too, only to spare the work. |

The flag is one wrapping command, and not a field of the job, the lock and the undo. A reason in words was dropped, since it would be one more text that an erasure must find.
The record is a list of its own, because the undo history lasts a day, or no time at all with `undoFor` at zero. `closedBefore` has its own request, so an old definition file cannot lower it.

## `AT SNAPSHOT`

The plan was a second field in the scan's source. But some fifteen places take a table by its name, and any that was missed would have read today's rows in silence.
So the snapshot's tables join the timeline as `clicks@dec`, and code that does not know of them finds no table. Plans, lookups and tenants' filters needed no new keys: a plan is checked against its columns, and a lookup against its buckets.

A first draft let a query without a time filter read an interval's snapshot whole. But a join with a table of rates, whose rows lie outside the month, then finds nothing and bills nothing. So each scan must lie within the interval.

A job's workers each plan its statement. If the name could be deleted and taken again meanwhile, they would read different rows, so a job holds its snapshots.
A `REPLACE` from an older snapshot could put back what a final erasure had just taken, and the erasure would still complete once that snapshot was deleted. The catalog refuses it.
