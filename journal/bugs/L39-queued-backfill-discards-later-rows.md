# L39: a queued backfill discarded the rows that came while it waited

**Found by** an independent tester, which was a model.

**How it showed.** A lake backfill of a day waited behind a lock on one of its hours. A hundred events of that day came through Kafka meanwhile. The job succeeded, and they were gone, though the manual says that they are added.

**Cause.** A job cuts at its first lock. That is right for SQL, which reads its input then. A backfill's files are fixed by its request, which may be days earlier. Even one that waits for nothing takes its lock about a second later.

**Fix.** Under version 5 of the rules, such a job cuts at its request if rows have been appended since. Workers keep their merges on either side of that commit. If another replace reads those rows first,
they can no longer be told apart, and the backfill fails with nothing changed.

| Option | Verdict |
| --- | --- |
| Fail whenever rows came meanwhile | No backfill of an hour that still gets events would ever succeed. |
| Take an idle lock at the request | It cannot be had while another lock overlaps, which is the usual reason to wait. |
| Cut where the request's flush ends | Several flushes can end in one commit, and a pinned timeline is filed under its cut. |
| Cut at the request's own commit | **Chosen.** The router has by then waited for the streams to commit all that Kafka held. |

With `"caughtUp": false` the router does not wait for Kafka, and the files may hold rows that are still live. So it flushes those before it queues the job, which is refused if that flush fails.
A job that a router of 0.4.0 queued had no such flush, so the changelog says to let those end before an upgrade is finalized.

**What a tester of the fix found.**

| Fault | Repair |
| --- | --- |
| A replay of rejected records while the job waited was carried beside the files' rows, so they counted twice. That was new. | A waiting backfill holds replays back as a lock does. |
| One without `overwrite` no longer failed when its empty interval filled meanwhile. | It does again. |
| A compaction passed the waiting job, and so failed it. | The compaction fails instead. |
| A unique table's replace dropped the later rows as repeats of its own output, so the backfill saw none and hid them all. | Such a commit fails the backfill. |
| Rows that came while the request itself waited for the streams were replaced. | At first we only reworded the manual, which was no fix. See below. |

**Rows that come while the request waits.** No commit parts them from the streams' rows, but their entries say who made them. So the router first logs the request's [arrival](../../docs/protocol.md#jobs-on-the-lake).
Pushed and loaded entries after it are kept out of merges, and the job's first claim moves them past the cut. A unique table simply cuts at the arrival. Events from Kafka are [N1630](N1630-kafka-events-during-a-backfills-request.md).

| Option | Verdict |
| --- | --- |
| Refuse the request if rows were pushed meanwhile | Its retry would replace them all the same. |
| Hold pushes back until the job is queued | They would wait for up to 25 s, and so would batches that share their commit. |
| Give the lock one cut for each kind of source | Undo, rollups and merges all rely on the input being a prefix. |
| Move the entries when the job is queued | They would need a commit that has yet to happen. |
| Move them at the first claim | **Chosen.** It costs one more commit for each request, and those entries stay unmerged while the job waits. |

Reading this code showed one more loss. A load's rows were told from a replace's output by the bucket's version, so an undo made them look old, and a waiting backfill hid them. The entry's own first version now decides.

**Tests.** `UnreadRecordsTest.aBackfillCarriesWhatIsPushedWhileItsRequestWaits`, `BackfillRulesTest`, `MergesTest`, and the simulation's `Overwrites`, with two broken rules. It passed 1,200 seeds each for a plain and a unique table.

**Cost.** A backfill can now fail because it was overtaken. In the simulation, where another replace comes every second or two, a little over a third do.
