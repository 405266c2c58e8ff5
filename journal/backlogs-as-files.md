# A backlog skips the live stage

**The problem.** Two minutes' backlog took 45 s to clear on 32 cores, at a query p99 of 382 ms. At 3,000,000 events a second, a stall of storage left rows 30 s late, and a lost writer marked answers for 25 s.
We had suspected the tails' bound and slow merges. Counting each wait of a task by its reason showed that **all waiting for stores was [the ramp](gradual-backlogs.md)**: 55 to 60% of each task's time.
No tail held over 600,000 unmerged rows of the 3,000,000 allowed.

The ramp was sized for tasks of one partition. Its credit was 20,000 records, and one chunk of a wide task has 42,000, so the task then slept for 2 s. Each new task began at its foot, and a lost writer's heir was regrouped as soon as it had paid its debt.

But the ramp had a reason. A live row costs the stores a decoding, a sort and a rollup, and a worker its first merge: about 1,060 of the 2,460 ns that we could assign to an event's steps. Queries also pay for each row in a tail.

## The options

A prototype cleared 6 million events with two writers, at 150,000 events and 300 queries a second, on 7 shared cores. Times count from the restart, of which 7 to 9 s pass before the writers are ready. Each figure is one run.

| Code | Events a second | Cleared after, s | Queries' p99 meanwhile, ms |
| --- | --- | --- | --- |
| 0.5.0, three runs | 323,000, 373,000, 345,000 | 48, 52, not in 45 | 82, 145, 16 |
| No ramp | 627,000 | 24.3 | 587 |
| No ramp, and backlogs as files | 1,050,000 | 22.7 | 34 |

So the ramp could only go together with its reason. [The protocol](../docs/protocol.md#backlogs) has the result.

## Choices made while building it

| Question | Choice | Why |
| --- | --- | --- |
| Do a backlog's late hours still go through chunks, as in the prototype? | No. All its rows go to files, and stores read the small ones from the commit's object. | The cut is held anyway, so nothing could show them sooner. The prototype also had to guess from a segment's size whether stores had been sent its rows. |
| Do those rows fill pending origins? | No. They get origins at their commit. | One origin cannot be divided by groups, and reading would stop for an allocation in each new hour. |
| Then need the task hold any origin? | It keeps one. | Flushes and hand-overs go by origins. Without one, a task would be retired with two commits' work, and a flush would pass it by. |
| How do stores hold it back? | By the existing wait for late commits. Each commit has one empty chunk. | A store stops polling a task that has no chunks, and a task waits only for stores that poll. Without that chunk, nothing would have paced a backlog. |
| Does a full tail hold it back? | Only if most rows of its last commit were in small files | After a stall, tails are full of what merges have yet to take, which is just when the backlog begins. A backlog that is spread over many hours does fill tails. |
| When is a lag a backlog? | From 32,768 records for each of up to four partitions, until an eighth of that is left | The prototype's 400,000 would have sent the last 19 million rows of 48 tasks through the tails. Below 32,768, the file would go to the tails anyway. |
| How does a task know its lag? | A fetch now gives the ends of all partitions that are behind. | A full chunk has three or four partitions, and told only of those. |
| Which groups? | Those that the table stores by, as for a large push | A cluster of few stores has a width of 64, and every store holds all of it. Sixteen parts would gain nothing there. |
| A new source of entries, or `PUSH`? | `BACKLOG` | Stores ask the writer for a small push, and version 5's backfills take a push to be a client's. |

[Backlogs have since been paced again](backlogs-give-way.md), but only by their encoding. `CatchUp` is gone, and stores no longer send `GENTLY` or `NO_RUSH`. The two constants stay while a store of 0.5.0 may send them.

**The costs.** A backlog's rows show about once a second, not ten times. Queries that queue no longer slow a stream, so where writers and stores share cores, a backlog takes its share of them.
Until an upgrade is finalized there is neither the ramp nor the files, which is the second row above.

## A lost writer

Its partitions went to one survivor, and all tasks were regrouped once that had paid its debt, while it still lagged. Now each survivor gets a part as a further task, and they are combined when none lags.

- The catalog cannot see a lag. A flag that each commit sets would stay set when the topic falls quiet. So tasks report it, in the field that 0.5.0 used for its marks. No answer depends on it.
- To wait for that alone would trap a stream whose uneven parts are the cause of its lag. So it is regrouped at once if that brings in another writer.
- Our first rule took every task without a writer for a lost one. That also held back the tasks of a topic's new partitions. The second used version 5's "not known to be level", by which every new stream lags. Existing tests caught both.

## What each change gained

**Two minutes' backlog on 32 cores,** 36 million events with eight writers, in `bin/varve bench --variant catch-up --writers 8`. Old (5a9c9020) and new (5dac33fe, with all the changes) alternated. No answer was wrong. The host was noisy in the first old run.

| | Before | After |
| --- | --- | --- |
| Cleared, s from the restart | Not in 55, 44.1, 43.8 | 14.6, 15.3, 14.3, which is 8.9 to 9.6 after the writers were ready |
| Million events a second | 0.89, 1.28, 1.31 | 6.2, 5.2, 6.0 |
| Queries' p99 meanwhile, ms | 1,672, 141, 175 | 30.5, 15.1, 17.5 |
| Stores' CPU, s | 413, 314, 314 | 244, 224, 240 |
| The worker's | 117, 82, 73 | 56, 59, 55 |
| Writers' | 262, 213, 223 | 257, 250, 262 |
| All partitions were being read after, s | 5.7, 6.4, 8.8 | 8.5 to 9.1 |

The rate counts only from that last moment, and so flatters the new side. The backlog alone, over the whole time since the writers were ready, comes to about 3.8 million a second.

The rest ran on 8 cores of a crowded machine, with Kafka and the load on the same cores. No answer was wrong. The old side is 3487abb5.

**Files in place of the ramp,** with the prototype's load, one run each. The new side had neither the division of a lost writer nor the rows on full tails and on a task's lag.

| | Events a second | Ready after, s | Cleared after, s | Queries' p99 meanwhile, ms |
| --- | --- | --- | --- | --- |
| Before | 375,000 | 6.4 | Not in 40 | 52 |
| After | 895,000 | 8.5 | 20.9 | 80 |

**A killed writer,** one of three, at 100,000 events a second in 48 partitions. The runs alternated, and the new side had all the changes. A third new run was overloaded before the kill, and says nothing.

| | Answers were marked for, s | Until, s after the kill |
| --- | --- | --- |
| Before | 2.0, 1.7 | 2.8, 2.5 |
| After | 1.5, 1.2 | 2.2, 1.8 |

The old code also meets the goal of 4 s at this rate. The rate at which it took 25 s was not run.

**Storage down for 20 s,** in the `s3` variant with two writers and 100,000 events a second, one run each, with all the changes.

| | Answers were marked lagging for, s | Their greatest age, s |
| --- | --- | --- |
| Before | 27.2 | 28.9 |
| After | 20.4 | 25.0 |

The mark begins at an age of 5 s, so it outlasted the outage by about 12 s before, and 5 s now. We did not trace those 5 s.

## Checks

Simulated storms with 2^31 added to their seeds have small fetches and surges. 150 of them committed 1,091 backlogs: 355 under a lock, 176 under a flush, 22 in a hand-over, and 28 by heirs.
`BrokenBacklogRulesTest` patches five rules out. A sixth, that later live rows wait for a backlog's commit, was not noticed in 40 seeds. A commit there is probably over before the next fetch. `BacklogFilesTest` has that case, and the division by groups, for which simulated files are too small.

## What is left

- **Writers' start.** It takes 6 to 8.5 s until they are ready, and more while they compile. [That has since been halved](cold-writers.md).
- **One thread of each task** fetches, inflates, parses a quarter and joins the slices. It had 36% of a writer's samples in a backlog, the other parsers 17%, and the encoding of files 21%, of which rollups were over a third.
- **An upload that hangs** is given up only after 20 s of silence, and its task commits nothing meanwhile.

## Fair turns for partitions

Two writers with no class cache were restarted in turn at 400,000 events a second, the second before the first was ready. Rows showed up to 24 to 26 s late. Some partitions' offsets stood still for 18 s, while others reached their ends.

We blamed the order of fetches. A full reply holds four partitions, and the order turned by one for each request. So each was read in four replies running, and a round took as many requests as there were partitions.
Partitions that a reply has served now go behind those that it left out. `FetcherTest` failed before that.

**That was at most a part of the cause, and no gain was shown in a cluster.** The one run afterwards was on far busier cores, had no wrong answer, and had rows 47 s late. Its slowest partition still stood for 15 s.
In both runs, 10 s or more of that came just after a cold writer had been given half of a lagging stream. In the first, all its offsets then jumped by 3 million rows within a second.
So a cold task's first commit of a backlog may be very large and slow. That was not traced, and is the next thing to look at.

## Hand-overs stay live

We then logged each task's start, first chunk, cuts and commits, with its lag and its waits for stores.

**The cold writers were short of CPU.** The same two restarts at 400,000 events a second ran once, with Kafka, the load and the cluster on six cores that others also used. No answer was wrong, and rows showed up to 21 s late.
1,840 answers were marked, and 1,531 were late. No task waited for stores or for memory.

| Seconds | What happened |
| --- | --- |
| 3.3 | No writer ran. |
| 4.8 | The first cold writer took from its start to its first commit: 1.3 to look the topic up, 0.9 to its first chunk, 1.2 of holding and 1.4 of committing. |
| 6.0 | The second was given half of the partitions, and took this long for the same. Its first commit took 2.6 s for 200,000 rows, while it read 700,000 more. |
| 11 | It read about 400,000 events a second, of which 200,000 were new, until its lag of 2.3 million had gone. |

That explains the jump by 3 million rows: a task reads on while it commits, so a slow commit makes the next one large. To stop reading meanwhile would give a starved commit the cores, but would cut the rate on slow storage, where large commits are what keeps up. It was not built.

**A hand-over became a backlog.** The threshold counts records, so at 500,000 events a second a task passes it in a quarter of a second. After a kill there are two hand-overs: to the heirs, and then to the combined tasks, which begin only when the slowest of the old ones has committed.
Each time, rows that were 2 or 3 s old waited for a hold, an upload and a download as well. At 80,000 events a second for each writer no lag reached the threshold, and the marks ended with the partial answers, after 2 s.

| Option | Verdict |
| --- | --- |
| A higher threshold | Reasoned only. It would have to be 2 million rows, and a minute's outage of 48 narrow tasks would then go through the tails. |
| A threshold in seconds, by the task's own clock | Reasoned only. A new task cannot tell a hand-over from an outage, so each large backlog would begin with 2.5 s of full tails. |
| No files for any record that Kafka stamped lately | Reasoned only. A surge that tails cannot take would become late before it went to files, where today it goes at once. |
| Never combine the heirs | Reasoned only. Tasks would pile up, and a writer's return regroups them anyway. |
| No files for records that Kafka stamped within 5 s, until a new task has first caught up | Built. A topic with old or wrong stamps is read as before. |

**The gain is not well shown.** We killed one of three writers at 240,000 events a second on six busy cores, with the threshold, fetches and chunks cut to a sixth, to stand for 500,000 a writer. Each cell is one run, and no answer was wrong.

| Storage's median and p99 | The greatest age, s | Before | After |
| --- | --- | --- | --- |
| 600 and 1,500 ms for rows, 25 and 200 for metadata | At the heirs | 7.2 | 5.7 |
| | At the combined tasks | 4.5 | 3.3 |
| 350 and 1,200 ms for everything | At the heirs | 12.2 | 12.8 |
| | At the combined tasks | 9.4 | 9.1 |

In the first pair, answers were partial for 2.6 and 3.9 s, and the kill's marks lasted about 5 s in both. Both runs also had later stalls of 3 to 4 s in which stores held the writers back, as in K19. That gave the new code an age of 7 s.

**The second pair shows another cause, which is not fixed.** Each entry of the log waits for storage, and a hand-over is a chain of five or more: the last two commits, the new tasks, their start, and their allocations.
An heir allocates again for each chunk that meets a new hour, which these small chunks exaggerate. So the goal of 4 s is missed wherever storage is that slow. Allocating the predecessor's hours with the task, and starting it before the old one has left, would shorten the chain.
