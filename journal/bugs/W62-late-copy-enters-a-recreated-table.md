# W62: a paused writer committed old batches into a table that had been created again

**Found by** an independent tester, which was a model.

**How it showed.** A writer was paused, so the router gave its batches to another and answered 200. The table was dropped and created again. The writer woke, and committed its copies into the new table.
One of them could take the place of a new batch with the same `seq`.

**Cause.** An `Append` named its table only by name, and the writer looked that up when it read the message.

**Fix.** The router puts the table's id into the `Append`, and so does a writer that passes on a scattered batch. A writer that finds another id answers 404.

The router takes the id from its own timeline, which may not have a table that its client has just created. So after a 404 it asks the leader and sends the batch once more,
but only if no copy can be in a lost writer and the client is still waiting.

| Option | Verdict |
| --- | --- |
| The router asks the leader before each append | One more round trip, and a router that is cut off from the replicas could no longer append. |
| Name the writer's session | A copy can also be left behind by a broken connection, while the session lasts. |
| The id from the router's timeline | **Chosen.** |

**The same mistake elsewhere.**

- A job, a lock and a snapshot were checked against one table, waited up to 25 s for its streams, and then went to whichever table had the name. A `DELETE` could so run on the new table.
  One wrapper, `ForTables`, now carries the ids for these, and for flushes, hand-overs, recalled batches, rollups, and the leader's own changes of widths and tasks. A field in each command would have needed the same check nine times.
- A change of a table or stream that was overtaken was tried again on the latest timeline. So a late drop or reset passed the very fence that was meant for it. It now gets 409 if the table is another.
- The other commands name an origin, a task, a lock or a commit, which belongs to one table.

**The first fix was not enough.** The tester's script passed once, and we called the bug fixed. It then failed two runs of four, always in its first round.
A node learnt of the cluster's protocol by listing object storage once a second. So for up to a second after a new cluster was up, its router took it for one of 0.4.0.
A call on a connection that the peer has not greeted yet uses that protocol, and a paused writer greets nobody. The `Append` so went out in the old form, without the id.
Every other guard that waits for protocol 5 had the same gap, after a start and after `finalize-upgrade`. The leader now names the protocol in each reply to a poll, and the listing is gone
but for a node's start. We did not take it from a peer's greeting, which may come from another cluster.

**Left.** An HTTP request names only the table's name. One that has not been read yet, such as in a paused node's socket, may go to the table that has the name when it is read.

**Tests.** `AppenderTest.aBatchForADroppedTableStaysOutOfItsNamesake`, `RecreatedTableTest`, `FeedFollowerTest`, and `LateRequestsTest.aCommandForADroppedTableLeavesItsNamesakeAlone`.

**Cost.** 8 bytes a batch, in version 5 of the call. A lock from outside takes one more round trip to the leader. `ForTables` is left off until the upgrade is finalized.
