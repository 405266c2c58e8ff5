# How often a writer wakes

**Problem.** 48 writers each take 6,250 events a second. They should reach 250,000 events a second
for each core, which is 25 ms of CPU a second each, while an event becomes visible within 250 ms.
They took 73 ms and 365 MiB each. A writer this light finds the processor's caches cold each time it
wakes, so the number of wake-ups and the length of the code matter as much as the parser.

**Choice.** The broker sets the pace. A fetch asks for 512 KiB and waits at most one chunk period,
and each fetch becomes one chunk, with no timer of ours. On a backlog the size limit answers first
and nothing waits.

## From 74 ms to 30

Eight writers with a crowd's flags, on 6 cores of a busy machine:
`bin/varve bench --writers 8 --partitions 8 --events 50000 --queries 50 --history-rows 200`.
CPU time by thread over 15 to 25 s, about a minute in, in milliseconds a second for one writer. One
run for each step. Flags were compared within a run, on two writers each.

| Step | Fetch, decode, publish | Encode, upload | Network | Compiler | Collector | Other | Sum | Wake-ups |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 44.7 | 6.9 | 7.3 | 4.5 | 2.9 | 7.9 | 74.2 | 144 |
| [Own fetches](kafka-topic-identity.md), [own JSON scanner](reading-input.md), one encoding for both stores | 28.9 | 7.0 | 8.0 | 3.6 | 0.6 | 1.8 | 49.9 | 118 |
| Compile after a tenth of the usual calls | 26.3 | 6.5 | 6.8 | 0.6 | 0.7 | 1.4 | 42.3 | 113 |
| Huge pages, more inlining | 22.0 | 6.0 | 5.9 | 0.7 | 0.6 | 1.3 | 36.5 | 117 |
| The fetching thread runs the task's steps | 19.2 | 6.0 | 5.6 | 1.7 | 1.8 | 1.2 | 35.5 | 87 |
| Chunks of 150 ms, from 100 | 16.5 | 5.5 | 4.9 | 1.2 | 0.5 | 1.3 | 29.9 | 74 |

Most of the first "other" was the admin client and a timer, asking Kafka for the log's end at each
status request. A busy task now answers from its next fetch, so a status takes up to two chunk periods.

What lost:

| Tried, with flags alone | Sum | Against |
| --- | --- | --- |
| The optimizing compiler for everything | 76.1, of which 27.1 compiling | 49.9 |
| The optimizing compiler only for the classes that touch each row, by a directives file | 39.2, of which 6.4 compiling | 36.5 |
| Twice as much inlining again, and deeper | 42.6, of which 11.0 compiling | 35.5 |
| A young generation of 12 MiB, to stay in cache | 36.7 | 35.5 |

The second might win by a tenth once its compiler has finished. It costs 30 MiB a writer and a list
of class names to keep up, so it was left.

On a quiet 32-core machine at the standard load, with history thinned to 10,000 rows an hour, one run each:

| Writers | Timed | Cores | Events a second a core | GiB | Visible, p99 |
| --- | --- | --- | --- | --- | --- |
| 48, one task each | 150 s | 1.24 | 242,000 | 6.7 | 200 ms |
| 4, twelve tasks each | 50 s | 1.00 | 300,000 | 1.7 | 190 ms |

So 48 processes miss the goal by 3%. What is left is flat: scanning JSON 17%, encoding and storing
a commit 17%, Kafka's network client 12%, serving stores 15%, inflating and walking batches 7%, the
compiler 8%, and calls to metadata and status requests 9%. A longer chunk period would close the gap
at the cost of freshness. On the busy machine, two runs at 150 ms had a visible p99 of 510 and 800 ms,
at load averages of 64 and 154. We did not find out why.

## Memory

We expected buffers and class data. Most of it was the old generation: JDK 25's Serial collector
grows it towards the heap's limit before it collects it, and chunks that are held for 5 s kept being
promoted. A writer had 105 MiB there after two minutes, with about 25 MiB live. `OldGenerationLimit` now collects
it when it has doubled, and a committed chunk keeps only its encoded bytes. A writer takes about 140 MiB.

With a crowd's flags, one writer read a backlog of 8,000,000 events at 259,000 and 324,000 events a
CPU second in two runs on the busy machine, compilation included, and stayed at 253 and 302 MiB when
metadata was then frozen. With the flags of a writer that has few neighbours it was 347,000. Rollups took 18%
of the first and full collections 10%, so those now come at most every 3 s. That was not measured again.

A class-data archive was not built. It needs a training run, which a first start would wait for.

## Cost against the periods

This was measured earlier, with Kafka's consumer and Jackson. One writer (Serial collector, sees 2 cores), one partition, 6,250 clicks a second with 2% late, two
stores polling. CPU time by thread over 20 s, starting 70 s in. One run each, on a 32-core machine
that was busy with other work, so trust only the large differences. Milliseconds of CPU a second:

| Chunk, ms | Commit, ms | Fetch | Decode, publish | Encode, upload | Network | Other | Sum | JIT compiler, extra |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 1,000 | 33 | 26 | 5 | 10 | 5 | 79 | 47 |
| **100** | **1,000** | 14 | 14 | 4 | 8 | 5 | 45 | 29 |
| 400 | 1,000 | 7 | 13 | 5 | 6 | 4 | 35 | 8 |
| 100 | 250 | 14 | 18 | 10 | 10 | 5 | 57 | 24 |
| 100 | 4,000 | 15 | 15 | 3 | 7 | 4 | 44 | 20 |

Periods shorter than 100 ms and 1 s cost 25 to 75% more.

Small commits also store worse. Before merging, a row took 29.3 bytes in commits of 1,250 rows,
22.6 in commits of 6,250 and 19.1 in commits of 25,000.

## Pending origins

A chunk can't be published until its buckets have origins, and an allocation is a metadata round
trip. So each commit mints spares. A busy bucket holds two, because the rows that arrive while a
commit is in flight can't wait for that commit's successors. Spares are capped for each task and
given back after 4 idle seconds, since every query plans them. That is too few
[when commits are slow](rewrites-and-fresh-rows.md#reading-waited-for-commits).

A commit's reply and an allocation's can cross. Filling the lower origin second would let a snapshot
show later rows without earlier ones, so such an origin is given back unused. This was found by
reasoning.

A chunk waits as a whole for its allocation. Without quorum, new rows therefore stop appearing at
the first event for an unallocated hour, though those already shown stay. Publishing the other
hours would be allowed, but `read` would no longer be one offset. It was not built.

## Pushed batches

No batch waits for company. Two groups may be in flight for each table, and whatever arrives
meanwhile forms the next. With 24 producers sending 780 rows four times a second through a router to
2 writers and 3 metadata replicas, the wait for an acknowledgement was (p50/p99) 29/48 ms and
53/130 ms on the busy machine. In a third run, with a load average near 200, the writers fell behind
and it was 5.8/9.2 s. Only memory bounds that queue.

Each batch first asks the leader for the current schema. That costs a round trip or two, but with a
lagging copy a column added through another node would be dropped silently as an unknown field.

A 64 MiB CSV batch of 1,089,000 rows was first refused by a 640 MiB writer, because its columns had
just doubled to two million slots. Rows are now set aside in pieces, and it takes 1.3 to 2.3 s
(up to 5.2 s in the overloaded run).

## Toward 500,000 events a second a core

That is 12.5 ms of CPU a second for each of the 48 writers. **It is missed.** Nine writers with a crowd's flags and 6,250 events a second each took 30 and 31 ms on
busy cores, as at the release. Their profile, and that of one writer with 200,000 events a second, in percent:

| | Parsing JSON | Fetching and inflating | Serving stores | Encoding a commit | Storing it | Compiler | Collector | Network threads, timers, the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One of a crowd | 18 | 20 | 9 | 13 | 5 | 6 | 2 | 27 |
| One busy writer | 28 | 12 | 3 | 15 | 2 | 11 | 15 | 14 |

So a crowd would miss the goal even if parsing and encoding were free. What it pays for is 48 tasks that each wake about a hundred times a second with cold caches.

**A faster parser lost.** Commit 56f45d0 reads digits and finds quotes eight bytes at a time, and remembers short strings by their bytes across chunks. The variants took turns on one thread,
1,000 records at a time. Median ns a record, in two runs on a busy machine:

| | Optimizing compiler | Simple compiler |
| --- | --- | --- |
| A byte at a time | 290, 289 | 688, 676 |
| A word at a time, with the cache of strings | 342, 342 | 826, 792 |
| The cache alone | 313, 297 | 713, 698 |

We had guessed that mispredicted lengths were the cost. Most numbers have a few digits, where a word's masks and multiplications cost more than the loop. And about half of a chunk's publishers are
new to it, so they must be entered in its dictionary whatever a cache knows.

**The collector's flags won,** for writers that are not in a crowd. One run each on 8 reserved cores, 10 s after the warm-up, in ms a second for 200,000 events:

| | All | Collector's threads | Compiler |
| --- | --- | --- | --- |
| G1 from 64 MiB | 595 | 89 | 94 |
| G1 from 512 MiB, with regions of 8 MiB | 482 | about 42 | 103 |
| Parallel, with 256 MiB young | 537 | 95 | 94 |

Over a whole timed run of 57 s, one such writer then took 27 s of CPU against ce3d4bf's 31, which is 422,000 events a core against 368,000. That was one run each, with the
compiler still at 16% of a core. In the new run events were visible after 1,400 ms at the 99th percentile, against 220. The collector took only 17 ms a second, and the cause was not found.

**Fewer processes did not help either.** One writer with nine tasks and the optimizing compiler took 18 s for 56,250 events a second, or 178,000 a core, a quarter of it compiling.
Most of the cost follows tasks' fetches and commits, wherever they run. What is left to try is one fetch and one commit for all of a writer's tasks.

## The 1,400 ms was a cold start

We logged each gap between a busy task's chunks, with what the task had waited for. Every run had 200,000 events a second through one writer, and the whole cluster on 8 reserved cores.

| Build | Tasks | Warm-up | Visible, p99 ms |
| --- | --- | --- | --- |
| 49de1e4 | 1 | 25 s, 25 s, 40 s | 80, 70, 100 |
| 49de1e4 | 8 | 8 s, 8 s | 2,560, 1,880 |
| ce3d4bf | 8 | 8 s | 3,220 |

In the first ten seconds a chunk takes 100 to 700 ms to decode instead of 5, and cold stores hold tasks up for as much as 1.7 s. One task fell 900,000 events behind.
A short warm-up leaves the end of that backlog in the timed part, and the release does no better. The earlier run's command was not kept, so that it had this cause is an inference; its compiler was still busy.
A longer rehearsal for writers, of 200 commits with 2,000 records a fetch instead of 60 with 100, gave 2,320 ms in one run, and was not kept. **So the first seconds are not mended.**

We had first suspected the rule that slows a backlog while scans queue, whose longest wait of 2 s would give just that p99. It was behind no logged gap.
After the first ten seconds, one run had one gap over 200 ms: a store asked for a respite, and could not take that back until its poll was answered 300 ms later. That is not mended.

## 500,000 events a second a core, for a busy writer

A busy writer's profile had 12% in G1's threads. With 512 MiB to start from, G1 was asked for 24 marking cycles in 65 s, we think by a commit's arrays of over 4 MB. It now starts from 1 GiB, on huge pages.

| One task, 200,000 events a second | CPU seconds | Events a second a core | MiB |
| --- | --- | --- | --- |
| Before, two runs of 40 s after 25 | 19, 18 | 421,000, 444,000 | 697, 730 |
| After, one run of 25 s after 40 | 10 | 500,000 | 1,421 |

The report rounds to whole seconds, so the last figure is good to 5%. Its longer warm-up also left out some compiling, which was 9% of the earlier profile. So the goal is reached, barely, by one busy
writer. **It is still missed by 48 light ones,** for the reasons above.
