# Knowing which topic a record came from

**Problem.** When a topic is deleted and recreated, and the new log is already longer than our
offset, reading on would skip its first records with no error. The source of kafka-clients 4.4.0
shows why: `Metadata.updateLatestMetadata` only logs a changed topic id, the position stays, and
neither `ConsumerRecord` nor `Consumer` gives the id.

| Option (reasoned, not measured) | Verdict |
| --- | --- |
| Check the id every few seconds | Rows from the new log are published and committed in between. |
| Check before each commit | Wrong rows are still visible, and it costs a request a second for each task. |
| Check after each fetch | Right, but doubles the requests and adds a round trip to every chunk. |
| Check after each metadata update | Chosen. |

`AbstractFetch` fetches by the id in the consumer's metadata, so the consumer can cross over only
after a metadata update. A deserializer that implements `ClusterResourceListener` hears of each
one. The next records are then held until the admin client confirms the id. `KafkaStreamTest` shows
it on a real broker, with the writers frozen while the topic is recreated.

One window remains: with several brokers, the admin client might ask one that still knows the old
id after another has served the new log. Only a single broker has been tested.

Three more things that the source and the tests settled:

- `ConsumerRecords.nextOffsets` moves past aborted records and transaction markers, even in a poll
  with no record. Committing it, and not the last record's offset plus one, lets lag reach zero.
- A consumer whose broker is gone just returns nothing. A probe every 3 s notices that, and new
  partitions too.
- A login's parse error can quote part of the password, so we replace its text.

A partition that is out of range stays stopped until it is reset or its task restarts. Retrying
would be wrong if the log was cut back, since it would grow past our offset and seem healthy.

At first only offsets were stored, so a task that restarted after such a log had regrown skipped its
new records with no error. So could a running task, whenever it made a new consumer. Each offset now
has the leader epoch of the record before it. `seek` takes both, and the client throws
`LogTruncationException` with the offset where the logs part. One trap: `nextOffsets` also lists
partitions that have not moved, with no epoch, so the stored one must be kept. `KafkaStreamTest` cuts a
broker's log file and lets it regrow.

**Not solved: a record that inflates to gigabytes.** `CompletedFetch` allocates the size that a
compressed record declares, before any deserializer sees it. The class that reads it takes a bound, but
the consumer passes none and has no setting for it. The manual points to the broker's
`max.decompressed.message.bytes`, which we have read of in `TopicConfig` and not tried.
