# N1630: a backfill replaced events that reached Kafka while its request waited

**Found by** reading, while fixing the same loss of pushed rows in [L39](L39-queued-backfill-discards-later-rows.md).

**How it showed.** An open transaction held a stream up, and a backfill's request waited for it. One more event was produced, and the transaction ended. The job succeeded, and that event was gone.

**Cause.** The request waited until the streams had committed the offsets that Kafka had once its files were listed. Tasks did not know those offsets, and read past them. So one segment had rows of both sides, and rows do not record their offsets.

**Fix.** The router asks for Kafka's ends as soon as the arrival is logged, and logs them too. A task parts each fetch at them, and never lets one commit have rows of both sides in the backfill's hours.
Commits of late rows are stranded as pushes are, so the job's first claim carries them. With `"caughtUp": false` the ends are asked for too, but nothing waits for them.

| Option | Verdict |
| --- | --- |
| Carry the mixed segment | The earlier rows would count twice. |
| Refuse the request if a stream has read further into the interval | No backfill of an hour that still gets events would succeed. |
| Hold tasks at the ends until the job is queued | One open transaction would hide a task's other partitions for 25 s, and a dead router for two minutes. |
| Have the job read those offsets again | Workers have no Kafka client, and a record may be gone or be read differently by then. |
| Let the catalog tell a late commit by its offsets | A commit that starts at a transaction's marker, just below the end, would look mixed. |
| Tasks commit the sides apart, and say which | **Chosen.** |

We had dismissed this at first, because a stream that keeps up passes the ends before it hears of them. That is true, but it is brief. Beside a producer of 400 events a second on a busy machine, the last event that five backfills replaced was sent up to 0.36 s after the request, and their `positions` were exact.

**Cost.** One more command for each stream and request. While one of a task's partitions is short of its end and another is past it, each fetch with rows in the interval takes two commits. Late entries stay unmerged until the job starts.

**Left.** Kafka cannot tell where it ended a moment ago, since producers choose their records' times. So events count as earlier until the brokers have answered, and until a task has heard.
The job's `positions` say where it cut, and an undo brings the events back.

**Closed** by [One cut](../one-cut.md). A task that does not hear is now replaced, which bounds that time, and the manual gives it as the meaning of a backfill. The command takes its lock before it checks its files.
The marked test asked that a task keep an event apart by ends that it had yet to hear of. We removed it, and the simulation checks the bound.

**Tests.** `UnreadRecordsTest.andWhatReachesKafkaMeanwhile`, `WatershedsTest`, and the simulation's `WaitingRequestsTest`.
