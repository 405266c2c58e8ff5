# When stores cannot keep up with writers

**Problem.** A store that fell behind did more work, not less. It heard of a commit before it had the chunks, so it read
the writer's whole object, to keep a sixth of it among 12 stores, or 2 rows in 45. Every store did that for every writer. Nothing told
writers to slow down. We saw it on [32 machines](scaling-out.md) and with [300 processes](hundreds-of-processes.md), and neither recovered.

It also happens with no fault at all. A writer reads a backlog about fifty times as fast as the standard workload's clicks reach it, so any
outage, or a new stream on an old topic, floods the stores.

All figures are single runs on six cores of a shared machine, with Kafka and the load generator on the same cores.

## A store that is behind

| Option | Verdict |
| --- | --- |
| Objects from which a store can read just its slots | Reasoned: 64 segments for each append, and a change to a frozen format. |
| Writers delay a commit until stores have its chunks | Reasoned: either the slowest store sets every commit's pace, or that store still reads the objects. |
| The store waits for the chunks, which the writer keeps for 5 s | Built. It gives up when a poll fails, is 0.7 s old, or was sent after the commit and still did not bring them. |
| Skip snapshots when far behind | Reasoned: a router may ask for just the one that was skipped, and gets an ad hoc image. |
| Publish every snapshot, but load only what the newest still has | Built, from 64 waiting snapshots. If such a snapshot is asked for, the scan fetches. |
| Sort large blocks on other threads | Built. Unsorted chunks can be scanned as they are, so no snapshot waits for a sort. |

With 6 stores, 4 writers, 250,000 events and 600 queries a second, from a cold start, and one store paused from 30 to 40 s:

| | Before | After |
| --- | --- | --- |
| Queries that timed out or were refused | 19,568 | 5,805 |
| The last 5 s window with a p99 of 10 s began at | 50 s | 30 s |

Fourteen cold JVMs on six cores are overloaded either way. The second column gets out sooner.

## What writers are told

Polls already say how far each store has come, so the window needed no new message. Stores have no names in a poll, but
they have slots, and the slot is the right unit: a task waits only if *every* store of some slot is three chunks behind.
Waiting for the slowest store would let one sick machine stop the billing data.

A store whose tail is four fifths full, or that has 500,000 rows waiting for a sort, goes on polling but does not count as
having taken anything. No wait lasts over 3 s, or two stores with full disks would hold a stream until Kafka dropped its records.

**That was not enough.** We paused four writers for 40 s at 300,000 events and 1,000 queries a second, with two stores:

| Rule | Refused | Worst p99 of 5 s | Tail at most | Caught up within |
| --- | --- | --- | --- | --- |
| The window and the memory signal | 730 | Refusals | 938 MB | 15 s |
| Also slow a backlog while scans queue | 0 | 622 ms | 774 MB | 15 s |

The stores kept up with the rows. It was their queries that did not, since those read ten to twenty times the usual fresh rows.

| Option for that | Verdict |
| --- | --- |
| Hold writers at a smaller tail | Reasoned: a tail also grows when no worker runs, and ingestion must not stop for that. |
| Hold writers while scans queue | Reasoned: anyone with a heavy query could stop ingestion. |
| While scans queue, read 1.5 records for each that arrives | Built. Live traffic is never slowed, and a backlog still shrinks. It needs no estimate of a rate, since each fetch says how far the log's end has moved. |

That last rule had a hole, which an 80 s loss of quorum found. Paused writers lose their tasks, so the backlog was there when the new
ones began. Without quorum the same tasks go on, and took all that had come meanwhile for new arrivals. At 150,000 events and 700 queries a second,
4,758 queries failed or were refused after quorum returned. Now what arrives during a stall of 4 s counts as backlog, and 23 were refused.
Both runs had a compiler setting that made all nodes slower.

## The tail's bound

On 32 machines at 2,500,000 events a second, the busiest tail held 350 MB of its 768. A compaction of the current hour freezes the appends
that are not merged yet, which doubled that. Past four fifths, origins moved to their files after 2 s: the store's traffic went from 60 to
260 MB/s, and those five seconds were the run's whole p99. That rule dated from when nothing else could relieve a tail. Origins now wait 10 s
while writers hold back, and a large heap gives the tail nearly a quarter.

## A wrong guess

We took the store's single loop for the limit of ingestion, since it was full at 3,000,000 events a second on 16 stores.
On faster machines it used 0.3 cores at 1,600,000 events on six stores, and queries on all keys were what ran out.

## Left as it is

- With 240 tasks the loop uses 0.19 cores, most of it to publish snapshots. Each of up to 200 a second visits every tag in the tail.
  Stamping each origin with the snapshots in which it shows would let queries do that, for the few snapshots that they use.
- Every store reads every pushed batch whole, and pushes are not paced.
