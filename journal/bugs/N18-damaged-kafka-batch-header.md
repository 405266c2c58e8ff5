# N18: damage to a Kafka batch's header stalls a stream silently, or skips records

**Found by** two independent testers, which were models.

**How it showed.** After one flipped bit in a batch's length, a stream stayed at 10 of 50 and said `running`. One in its first offset skipped records.

**Cause.** Kafka's checksum covers neither field. A reply with no whole batch was taken for one that other partitions had filled, and any gap for compaction.

**Fix.** A partition that is owed a batch and gets none for 5 seconds stalls the stream, with its offset, while the others go on. Batches whose offsets overlap
are damage, also where a full reply holds only the next one's first 8 bytes. A batch that claims earlier offsets stops its partition until a reset. A task that begins at a gap
fetches from further and further back, until it sees what lies before the gap.

**Tried first.** Reading again after an overlap. A broker's search passes over a batch whose offset was lowered, and over the one before it, so the second fetch saw only a gap.

**Second fix.** A lowered offset in the first batch of a broker's file was still missed. No reply spans two files, and no fetch finds that batch, so it shows only as a gap. We had ruled out `cleanup.policy`,
because a topic that was once compacted keeps its gaps. But that only makes a false alarm possible, which is better than a silent loss. Now a gap makes the task ask for the policy, and on a topic that is not compacted the
partition stalls, with the missing offsets. `allow.offset.gaps` is the way out for a topic that was. Transactions leave no gaps, since their markers and aborted batches are fetched too.

**Left, with no fix.** On a compacted topic, or where the stream may not read the topic's settings, every fetch gets the answer that compaction would give.
A fetch below the file's first offset goes to the file before, and any other passes over the batch, so its bytes never leave the broker.

**An idea, not tried.** A search by time might name the damaged batch's false offset, whose true record has another time. That needs a record in the batch that is later than all before it.
Producers set those times, so where they are equal or out of order, no request tells the damage from compaction.

**Third fix.** We tried that idea, with the spans of [K3](K3-log-regrows-under-same-epoch.md). No reply spans two files, so only a gap before a reply is searched by time, at one request for each such reply. It finds the batch if it has a later time than all before it,
and its false offset lies among those read. It was tested against a model of the broker's search only. Otherwise the damage stays hidden, as shown above.

**Why no other request helps.** Compare the damaged log with one in which compaction has removed that batch, where the stream must go on.

| Request | Why both logs answer alike |
| --- | --- |
| Fetch, at any offset | It never returns the batch, as shown above. |
| Offsets by time | With no later time than those before it, the batch is never the first match. |
| Earliest and latest offsets, epochs' ends | They come from files' names and checkpoints. |
| Producers' sequence numbers | Compaction leaves the same holes in them. |
| The log's size on disk | It does differ. But it takes a permission on the whole cluster, and a read of the whole log while the cleaner stands still. |

A stream that may not read the topic's settings used to pass all gaps in silence. It now stalls at one, and names the permission and `allow.offset.gaps`.

**Tests.** `WithheldTest`, `FetchedLogTest`, `PartitionCursorTest` and `KafkaConnectionTest.aDamagedHeaderHoldsUpItsPartitionAlone`. `aLoweredOffsetIsFoundAtTheStartOfABrokersFile` is marked.

**Cost.** On a compacted topic, a new connection may take a few more fetches.
