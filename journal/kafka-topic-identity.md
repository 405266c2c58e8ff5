# Reading Kafka without its consumer

**Problem.** One bad record must never stop a stream. In kafka-clients 4.4.0, `CompletedFetch`
allocates the size that a compressed record declares before any deserializer sees it. The class that
reads it takes a bound, but the consumer passes none and has no setting for it. So a record of a few
kilobytes that inflates to 2 GB would end a writer, and then each one that took over its task.

| Option (reasoned, not measured) | Verdict |
| --- | --- |
| Ask for `max.decompressed.message.bytes` on the topic | Leaves the promise to someone else's broker. |
| Catch the `OutOfMemoryError` and seek past the offset | Another thread may be the one that fails. The consumer also inflates a batch's earlier records to skip them, so the good ones behind it would be lost. |
| Replace one of the client's classes on the class path | Depends on the order of jars. |
| Send our own fetches through the client's `NetworkClient` | Chosen. |

Logins, TLS, versions, reconnects and the decompressors stay Kafka's. Ours are the fetch loop, the
check of a new leader, aborted transactions and the walk through a batch. The price is that
`NetworkClient` and the record classes are not public API: an upgrade of the library may not compile,
and must pass `KafkaStreamTest` and `FetchedLogTest`. Fetch sessions are not used, since a task has few partitions.

`KafkaStreamTest` sends a real broker one zstd batch with a 2.1 GB value and a 2.1 GB key among good
records. The value's record is rejected and all others become rows. `FetchedLogTest` compares every
codec and format with Kafka's own reader. Snappy blocks and batches from before Kafka 0.11 can't be
streamed, so they are measured first, and refused whole past a limit.

A batch that fails its checksum stalls the stream and is fetched again. Skipping it would turn a
flipped bit on the way into lost rows.

## Knowing which topic a record came from

When a topic is recreated and the new log is already longer than our offset, the consumer reads on
with no error, and never tells a record's topic id. With the consumer, we held records back after
each metadata update until an admin client had confirmed the id. A fetch now names the id itself, so
the broker refuses it. That needs Kafka 3.1.

A log may also be cut back and grow again. Each offset is stored with the leader epoch of the record
before it, and each new leader is asked where that epoch ends. A partition that fails this, or is out
of range, stays stopped until it is reset or its task restarts. Retrying would be wrong, since the log
would grow past our offset and seem healthy. `KafkaStreamTest` cuts a broker's log file and lets it regrow.

## What went wrong on the way

- A client that has lost every broker goes back to its bootstrap list, and counts that as new
  metadata. A dead broker was therefore first reported as a topic that does not exist.
- With three brokers, one of them frozen by `SIGSTOP` for 20 s, its partitions waited all 20 s although
  they had new leaders after 3. A request whose partition has a new leader is now given up, and the
  longest gap was 6.9 s.
- A login's parse error can quote part of the password, so we replace its text.

The three-broker check was a throw-away program, not in CI. It read six partitions with three copies
each while two brokers were killed and one frozen in turn, once plainly, once with `client.rack` and
once through SASL. Each reader got all 210,210 records once and in order. TLS and brokers other than
4.4.0 have not been tried.

## Going back to the consumer was tried

Our own fetches are 1,870 lines on classes that are not public, so we built the source on `KafkaConsumer` and `Admin` again (cb73f57f). **It lost.**

| | Own fetches | The consumer |
| --- | --- | --- |
| Lines | 1,870 | 510 |
| Writers' CPU seconds for 2.25 million events, through nine writers | 21 | 28 |
| Their memory, MiB | 3,914 | 4,098 |
| One of 48 idle writers: ms of CPU a second, and MiB | 4.6, 114 | 3.3, 116 |
| A compressed record that inflates to 2.1 GB | Is rejected | No writer is left running |
| A TLS port without `security.protocol` | "The broker expects TLS" | "Kafka does not answer" |

Both sources were built into 49de1e4, and each figure is one run on 16 busy cores. The loaded runs went side by side, with the optimizing compiler:
`bin/varve bench --writers 9 --partitions 9 --events 56250 --queries 20 --warmup 60 --duration 40`. The idle ones (`bin/varve bench idle --writers 48`) went in turn, under different
loads, so their difference may be noise. The consumer's version also lacks the report of a single leaderless partition, and its other tests were not run.

We would have paid a third more CPU for a quarter of the code. The inflating record decided it: one producer could stop a stream for good, and every other stream on the writers that
take its task in turn. The consumer should be tried again when it bounds what it inflates.
