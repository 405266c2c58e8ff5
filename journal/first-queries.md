# A store's first queries

**Problem.** On 32 quiet cores, the first three 5 s of `full` had a p99 of 4,889, 3,467 and 132 ms. The goal is no second over 150 ms. **It is missed.**

## Where the time went

This is one run, before any change here. Cells are cores that ran, and after the slash those that waited for one.

| Seconds of queries | The store's compilers | Its scans and I/O threads | Its layouts | Writers | Scans waiting at the gate |
| --- | --- | --- | --- | --- | --- |
| 0 to 1, as a mean over 2 s | 1.4/2.8 | 1.4/3.7 | 0.3/0.5 | 9.7 | 378 |
| 1 to 3 | 4.2/5.3 | 4.3/9.5 | 1.7/1.8 | 5.8 | 269 |
| 3 to 5 | 0.8/1.3 | 10.9/6.7 | 3.3/1.1 | 3.2 | 126 |
| 5 to 7 | 0.2/0.3 | 14.0/3.8 | 4.4/0.7 | 2.5 | 0 |
| 7 to 15 | 0.2/0 | 2.1/0 | 4.4/0 | 2.0 | 0 |

- **First came compiling,** in the store, the router and all writers at once, so that everything waited for cores. The JVM had [thrown the warm-up away](keeping-compiled-code.md).
- **Then came raw scans.** Without layouts, the top 20 and `publishers` read a billion rows a second, at 7 ns each. The first of them brought in 5 GB of pages.
- **Deriving** took 55 CPU seconds, but queries were quick after the first 20 of them. Nothing waited for a disk or for storage.

## Trials

A load takes 4 minutes, so a cluster that held `full`'s 1.1 billion rows was started again for each trial, without its saved scans. A small generator, which is not in the repository, then sent the standard mix for 5 s, and 4,000 rows a second. **It checked no answer,** only the status.
All rows have the JVM's flag, and the rehearsal's four days. Cells are the queries of 7,500 that took over 150 ms, in interleaved runs on 32 quiet AMD cores. None failed. The goal allows 15 a second.

| Design | Slow queries | p99 of the first second, ms | Of the second |
| --- | --- | --- | --- |
| The flag alone | 72, 55, 79 | 547, 466, 621 | 227, 417, 440 |
| **A dense hour in the store's rehearsal** | 47, 62, 56 | 318, 426, 497 | 263, 416, 398 |
| That, and slow scans are planned again | 72, 30, 77 | 404, 433, 424 | 371, 65, 350 |
| Those two, and a review of layouts each 200 ms | 46, 43, 120 | 470, 464, 1,506 | 287, 93, 889 |
| Those two, and **long scans may use half of the cores** | 38, 25 | 358, 271 | 100, 51 |
| All four, the first run under a profiler | 66, 21, 35 | 784, 267, 582 | 401, 37, 51 |

The same on 10 cores of a busy machine, with 200 million rows and 11,000 queries. Runs during which other work took those cores are left out.

| Design | Slow queries | CPU seconds of scan threads |
| --- | --- | --- |
| The flag alone | 493, 202, 406, 718 | 9.3, 8.2, 9.8, 9.3 |
| The dense hour | 733, 248 | 9.4, 8.5 |
| That, and planning again | 750, 527 | 9.0, 9.4 |
| Those two, and reviews each 200 ms | 267, 216, 223 | 5.7, 6.9, 6.4 |
| **What was kept** | 355, 482 | 5.9, 6.9 |

| Design | Verdict |
| --- | --- |
| A dense hour | Kept. The rehearsal had 40,000 rows in a day, so it hardly ran lanes, layouts or the result cache. A store now also loads 440,000 rows into one hour, and both roles have four days and ten times the keys. The store's optimizing compiler then takes 2.6 to 3.0 s in place of 3.4 to 4.4. The rehearsal takes up to 2 s longer. |
| More lanes | Kept. A quarter of the cores was the limit for all scans together, so beside seven others a scan of 100 million rows had one core, while a third of the machine was idle. A scan that is expected to take over 7 ms may now widen until twice as many lanes run. It was timed only with planning again. |
| Quicker reviews | Kept for the first review alone, which comes after 300 ms. A review each 200 ms often saw too few ragged windows, and we think that it then dropped their details. |
| Planning again (`2946c963`) | Removed. The router's log had queries that waited 5 s at the gate, and then read 20 million rows for which a summary had come. So a scan compared its rest with a new plan every 25 ms, and began again if that halved it. That works, and we had expected the most from it, but no trial shows a gain. It may matter only for queues of seconds, which these trials did not have. |

**Wrong guesses.** We expected the dense hour to spare the compiler's wrong guesses. About 100 methods were still compiled again, only other ones: real queries meet queues, stored rollups and divided files.
And our first generator's windows ended before the newest rows, which made every query read raw rows. Those runs are not in these tables.

| Only reasoned | Why not |
| --- | --- |
| Layouts on disk | A restarted store derives them on copies before it is ready, and a first load has none. |
| Deriving before the first query | Nothing says what will be asked, and a load's files are merged again at once. |
| The class cache's profiles | [They lost twice](cold-starts.md), and hold nothing of the data. |

## What stands in the way

**The bench itself is still slow at its start.** One run of `full` with all four trials, on a host that withheld a core on average, refused nothing and had no wrong answer. The medians of its first seconds were 82, 17 and 5 ms.
But their p99s were 2.8, 3.1, 3.3, 2.9, 2.1, 1.7, 0.9 and 0.15 s. There the load's last files are not yet merged, and the writers, Kafka and the generator start at the same moment. They took 9 to 15 cores, and the store's scans got 2 to 9.

- **Raw scans need 12 to 15 cores** for the first 2 s, at full density. A ragged top 20 reads up to a minute of rows in 10,000 places in each run, and comes 20 times a second. That alone is over 1% of the queries. It could take the smaller side of the minute away from the projection's row, or share its whole seconds with its neighbours.
- **A rehearsal still stops after 10 s** under the profile `standard`. Two stores and two routers on 10 cores got through 38 to 882 of their 20,000 queries, and 2,500 queries a second then had a median of 0.6 s for 4 s. A node could go on rehearsing after it is ready, until real queries come. That was not built.
- **A restart is smooth, but not quick.** In that run of `restarts`, the worst second had a p99 of 28 ms for a store, 17 for an empty disk and 33 for a router, and nothing was refused. A killed store was ready after 9 s: 3.5 to listen, 1.4 to load, and two trials of 2 s on copies.
