# K3: a log that regrows under the same epoch goes unnoticed

**Found by** a review of the project's assumptions. An independent tester, which was a model, showed it on a real broker.

**How it showed.** A broker was put back on an old disk, reached the same leader epoch, and took new records past the stored offset. Those
below it were skipped.

**Cause.** Kafka's epochs cannot tell those two logs apart.

**Fix.** A position stores a CRC of the time and value of what lies just before it, be that a record or a transaction's marker. A broker
cannot lose records and keep a connection, so the first fetch on each connection begins one offset early and compares. The batch's own
checksum would not do, as compaction rewrites it. A position that was chosen, or that an earlier release left, gets its CRC
from the first fetch, and is committed with it.

**Tried first.** Comparing on every new connection, whatever the leader had said. With `client.rack` and an expired last record, the task
went back and forth between leader and follower.

**Left, with no fix.** If that offset has expired or been compacted away in the new log, nothing is left to compare. The broker then gives the same epochs, ranges and
records from there on as one that lost nothing. More fingerprints would not close that, since compaction can remove any record.

**Tried again, by reasoning.** We looked for a rule that stops whenever the comparison cannot be made. Both cases are everyday ones. An idle topic's last record expires, and a compacted topic's last record is
superseded, during any pause. So each restart would stop healthy streams, and the operator could check no more than the stream can. Storing the last record's key would show whether compaction could have removed it,
but only after reading the rest of the log. In the expired case, the skipped records have expired too, and the loss is missed only if the log starts at exactly the position.

**Second fix.** That reasoning missed the records' times. Compaction only takes records away, so among offsets that were read, none can later have a time beyond all that were seen. A task keeps that span and time for each partition, and commits them.
When the last record cannot be compared, it asks Kafka for the first offset with a later time. If that lies in the span, the log has regrown, and the partition stops. This finds it as long as one regrown record before the position survives, with a later time.

**Still left.** If none survives, Kafka holds no skipped record either. If their times are no later, as when producers set old times, only a fingerprint of every record could tell. The search also says nothing if a record from before the span has a later time.

**Why no bounded fix exists.** Compaction may leave any single one of the records that were read. Say that one is left, at offset *k*, with the old epoch and an old time. The stream must go on if it has read that record, and stop if it has not.
Kafka answers alike in both cases, so only the stream's memory can decide, and it must be able to do so for every *k*. That takes a fingerprint for each offset, kept for as long as the topic keeps a key, which is for ever.
At 300,000 records a second, four bytes each are 100 GB of metadata a day. Fingerprints of the latest batches would only move the limit, and the table cannot serve, since its rows have no offsets and may be replaced.
A dead writer's live rows are different: a fingerprint in each cut would show that such a log has replaced them. That was not tried. Those rows were not acknowledged, and Kafka has lost them too.

Replicas that are compacted to different degrees could cause a false stop, with times out of order. A reset ends it.

**Tests.** `KafkaConnectionTest`, `KafkaFailoverTest`, `FetchedLogTest`, `PartitionCursorTest` and `OffsetsTest`. `aLogThatHasRegrownIsNoticedThoughCompaction…` is marked.

**Cost.** One batch is fetched again for each partition on a new connection. The error cannot say where the logs part.
