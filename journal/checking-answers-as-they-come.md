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

## What it costs

The checker alone was given the target's events, 15,000 made-up answers a second of 6 KB each, and ten probes a second, with a round for each 60 s.
Those answers are wrong, so a copy of the check was used that goes through every cell all the same. It ran once, in a heap of 16 GiB, on ten cores of a host whose other cores were overloaded, and was stopped after 420 s of load.

| Round ends at | CPU seconds of the round | Carried sums | Heap in use afterwards |
| --- | --- | --- | --- |
| 60 s | 192, with compiling | 129 MB | 0.5 GB |
| 120 s | 175 | 269 MB | 0.9 GB |
| 240 s | 205 | 539 MB | 1.7 GB |
| 360 s | 246 | 809 MB | 2.4 GB |
| 420 s | 248 | 938 MB | 2.8 GB |

Making and reading the answers between rounds took about 25 s more each time. The sums were still growing, as more filters were asked about and became worth keeping, and they stop at a sixth of the heap.
Extended to 660 s, that is about 5.5 cores and 4.3 GB at the end, beside 3 to 6 GB for the answers that wait or are being checked.
Of the time, 34% is folding, 19% reading JSON, 16% comparing cells, and 11% looking through the bulk for new filters.

**Wrong guess:** on paper the checker needed 2.4 cores at the end. Folding an event for eight shapes costs about twice what was counted.
So eight cores of this speed should just ask and check, and eight of half the speed cannot keep up. Dividing the queries among processes would cure that, and was not built.

## On a machine of the cluster

The checker did not keep up there. Its rounds took 31, 55, 91, 159, 339 and 444 s, since each had all the answers that had come during the one before. After ten minutes the heap of 26 GiB was full,
the generator sent up to 39 s late, and 246,000 queries timed out in it. The verdict came seven minutes after the load.

Nothing had bounded the waiting answers, and those of a running round were not counted. Now they count until their round ends, a round takes only what fits a quarter of the heap, and further answers wait in a file.
So a slow checker costs time after the run, and nothing during it. `RoundsTest.soTheyAreWhenAnswersWaitOnDisk` shows that the same answers are found.

## A lost router

The generator already sent each query to the router with the fewest out, and sent it on if the connection broke. A router that was cut off silently still got new queries each time its old ones timed out.
The last count of rows could wait five minutes for it, and a probe that was cut off after its headers waited for ever. Now health checks take it out of service, and a body has a time limit too.
They run only with several routers in `--url`, so the fault tests are as strict as they were.

## On real processes

Two runs had two senders, two routers and 10,000 events a second, on six cores that other work overloaded. No answer was wrong.

| Run | Router | Checks |
| --- | --- | --- |
| 195 s at 400 queries a second | One was paused. It lost 9 queries, and no other timed query failed. | 79,079 answers, all at the end |
| 140 s at 1,500, in a heap of 320 MB | One was killed. None was lost, and 12 were sent on. | 207,132 answers, in two rounds and 2 s at the end |

In the windows of those two rounds the p99 of the send lag was 47 and 34 ms, against 3 to 5 ms in the others after the warm-up. The generator shared its cores with the cluster, so that does not say what a machine of its own would do.
