# Sightings ask for the log's end, and do not read it off fetches

## The problem

A task used to say when it lagged, so silence meant fresh. Two runs on a real broker showed how that fails. Under a quota of 50 kB a second, 63 of 138 answers lacked records of up to 72 s ago with
no mark, because a throttled fetch comes back empty and passed for an idle topic. With `fetch.max.wait.ms` at 20 s, 57 of 90 answers did, because the task's own deadline gave an empty result while the broker still held the fetch.

Routers now judge each answer from facts about Kafka. A sighting is such a fact: where some partitions ended, and when. This entry is about where a task gets it.

## Options

| Source | Verdict |
| --- | --- |
| The high watermark in each fetch's reply | It costs nothing, and a seeded model of the design used it. But it needs four exceptions. A throttled reply has none. A follower's is late. A reply is as old as its hold, so a quiet partition's age reaches two holds. And a new leader serves fetches before its high watermark has caught up with its predecessor's, which the model did not have. |
| `ListOffsets` on a thread and connections of its own | It goes on while the task pauses. But it doubles threads and connections, and cannot know that its broker's log is the one that the task checked: a broker may restart without its last records, and keep its epoch. |
| `ListOffsets` on the fetches' connection, just before a fetch | Chosen. A leader refuses it until its answer is true. It is sent only when no fetch is held, so it is a round trip old, and it shares the connection on which the position was checked. |

The first two were only reasoned about. The third costs two small requests each half second for a busy task, and each second for a quiet one.

The design said that a throttled reply gives no sighting. That is needed for fetches. A `ListOffsets` reply that asks for a pause is still whole and true, so it counts. Otherwise a stream that keeps up under a quota on requests would always be marked.

## The listing

Kafka's client refreshes its own metadata, but that cannot date a sighting. Its request may queue behind a held fetch, it backs off for up to a second between equal answers, and a stream's `retry.backoff.ms` can stretch that.
So the task sends a listing of its own, and only compares the topic's id and its number of partitions.

## Sightings on demand were built and removed

The first plan for a backfill's cut had each task take a sighting after it heard of the cut. Commit 21d6915e has that, with a queue that keeps such a look between two fetches. The cut then took its ends another way, so nothing called it.
