# N1630: a backfill replaces events that reach Kafka while its request waits

**Found by** reading, while fixing the same loss of pushed rows in [L39](L39-queued-backfill-discards-later-rows.md). It is open.

**How it shows.** An open transaction holds a stream up, and a backfill's request waits for it. One more event is produced, and the transaction ends. The job succeeds, and that event is gone.

**Cause.** The request waits until the streams have committed the offsets that Kafka had at its start. Tasks do not know those offsets, and read past them. So one segment has rows of both sides, and rows do not record their offsets.

| Option | Why it was not taken |
| --- | --- |
| Carry the segment | The earlier rows would count twice. |
| Refuse the request if a stream has read further into the interval | No backfill of an hour that still gets events would succeed. |
| Have tasks commit at exactly those offsets | It would work for a stream that lags, but one that keeps up has passed them before it hears. Partitions reach them at different commits, so their later entries must be stranded too. It changes the writers' protocol, and was not tried. |

The job's `positions` say where it cut, and an undo brings the events back.

**Test.** `UnreadRecordsTest.andWhatReachesKafkaMeanwhile` is marked.
