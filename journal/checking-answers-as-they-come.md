# Checking answers as they come

## The problem

The bench kept every answer, about 4 KB each, and checked them all after the load. On machines, 3.2 million answers took 7 minutes and 27 GiB.
The design target is ten minutes at 3,000,000 events and 15,000 queries a second: 2 billion events and 10 million answers, from a generator with 8 cores and 32 GiB.

Three things make that hard to check exactly in little memory.

- A third of the windows start at an arbitrary millisecond, so no fixed buckets serve them all.
- The bounds of each answer are two indexes of its own, to the event.
- `publishers` filters on three dimensions and groups by a fourth. By an estimate from the distributions, 2 billion events make 400 million such series.

## The options

Only the last was built. The figures of the others are estimates.

| Option | Why not |
| --- | --- |
| Keep sums of every series by minute | `publishers` alone needs over 10 GB, and ragged starts still need rows. |
| Keep each event's index, by key | 4 to 8 GB that grow with the run, and an average query reads 34 million of them. |
| Draw all queries in advance | Ladders, surges and changes of mix choose their queries as they go. |
| Run the old check on each minute's answers | Each round makes all earlier events again, and places every row in a tree. That is several cores by the end. |
| Divide the queries among processes | Each would still make every event, since queries on all keys need them, and all would need the same watermarks and backfills. |
| Rounds that carry sums forward | Chosen |

## The design

A round takes the answers whose bounds are final. For each filter that they name, it adds events up as far as those answers allow: by the times that part its rows, and by the marks between its answers.
Live rows used to be placed one by one, and now they are folded as history was.

Events that arrived on time, and that every later answer must hold, are the *bulk*. A round leaves the next one their sums for each filter that has been asked about. History and late events are made again each time, since windows start among those.
The sums are only a cache. A filter that is new, that has a window starting inside the bulk, or that has a stale answer gets its events made again, so no guess about the workload can change a verdict.
A backfill that touches the bulk drops all of it.

A window's end is a cut among the newest rows, where it would give every query folds of its own. But it matters only to rows that are later than the end and were sent before the answer, so the other rows ignore it.

What still grows is one bit for each event, 4 bytes for each 64 (to find Kafka's offsets), the probes, and about 200 bytes for each query, which the report's exact percentiles need.

A backfill's version is judged among the answers of one round, and no longer of the whole run. That can only narrow the range.

## A lost router

The generator already sent each query to the router with the fewest out, and sent it on if the connection broke. A router that was cut off silently still got new queries each time its old ones timed out.
The last count of rows could wait five minutes for it, and a probe that was cut off after its headers waited for ever. Now health checks take it out of service, and a body has a time limit too.
They run only with several routers in `--url`, so the fault tests are as strict as they were.
