# Reading under Kafka's quotas

## The problem

With `consumer_byte_rate` at 50,000 and batches of 400 kB, a stream never caught up. The broker answers a fetch with a pause of about 10 s, and reads nothing from that connection meanwhile. The task's refresh of metadata gave up after 5 s,
so it connected again. On a new connection it first fetches the last batch that it read, to check the log, and that used up the quota.

A scripted broker showed three more faults of the kind. A pause during the first look at the topic failed that look. A fetch that waited behind a pause made its writer count as struggling, which can make it give up all its tasks.
And if every answer about metadata asked for a pause of 1.6 s, the next refresh was always due first: 10 records of 40 came in 40 s.

## What was done

- A broker's pause counts towards no timeout. Every wait is measured from the end of that broker's latest pause.
- A poll ends when a pause does. Otherwise each pause of a few milliseconds would cost up to 100 ms.
- Amid pauses, refreshes and second opinions come every 10 s, and never twice without a fetch. A partition gets no new sighting until it has reached its last.

One clock for the whole link, which stands still during any pause, would have been shorter. But one broker that always throttles would then hide another that is dead. Longer timeouts would only move the limit, since Kafka does not cap a pause for bytes.

## Figures

One broker of Kafka 4.4.0 and one partition, with records of 1,000 bytes. The source was driven directly, beside Kafka's Java consumer with its defaults. Each had a quota of its own, and all ran at once on four cores.
This is one run of each, cut off at 90 s. The quota sets the times.

| Quota | Records | Kafka's consumer | 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| 50 kB a second | 1,600 | 53.2 s | 403 records, and 12 failures | 54.2 s |
| 1 MB a second | 40,000 | 35.3 s | 38.6 s | 38.3 s |
| 5 MB a second | 200,000 | 35.7 s | 35.9 s | 35.9 s |
| 0.1% of a request thread | 200,000 | 68,400 records | 45,200 records | 68,400 records |
| 0.01% of a request thread | 40,000 | No record | No record | No record |

In the last row the broker throttles every fetch of any client, so none gets a record.
