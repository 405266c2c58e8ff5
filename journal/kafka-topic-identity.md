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
would be wrong if the log was cut back, since it would grow past our offset and seem healthy. A task
that restarts after such a log has regrown can't tell, because leader epochs are not stored.
