# What the fixes cost

Release 0.2.0 (83a51ce) and the fixed code were run in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores:

```bash
bin/varve bench --history-rows 20000 --warmup 35 --duration 40
```

That is the standard load of 300,000 events and 1,500 queries a second, on thinner history and for less time. Every run counted, and no answer was wrong, refused or marked.

| | 0.2.0 | 6142016d | 0.2.0 again | f38d5104 |
| --- | --- | --- | --- | --- |
| p99, ms | 5.18, 5.39, 5.28 | 5.56, 5.49, 5.20 | 5.73, 5.52, 5.08 | 5.74, 5.32, 5.58 |
| p50, ms | 0.95, 1.03, 1.03 | 1.14, 1.06, 1.02 | 1.10, 1.14, 0.98 | 1.17, 1.04, 1.14 |
| CPU a query, ms | 1.50, 1.58, 1.57 | 1.66, 1.68, 1.58 | 1.71, 1.76, 1.48 | 1.76, 1.55, 1.68 |
| Cores in all | 4.6, 4.9, 4.8 | 5.1, 5.1, 4.8 | 5.1, 5.3, 4.6 | 5.3, 4.9, 5.1 |

6142016d has the fixes to SQL, streams, pushes, restores and most of those to memory. Its medians were 4% worse for the p99 and 6% for CPU. f38d5104 adds those to erasure,
the console and reading without replicas. Its p99 was 1% worse, inside the release's own range. The fixes were timed together, so no figure belongs to one.

The later fixes, to live rows, admission, Kafka's reader, storage's marks and large batches, were timed the same way against the code before them:

| | 0da3e2e2 | 2f91d868 |
| --- | --- | --- |
| p99, ms | 6.02, 5.07, 5.30 | 5.39, 5.48, 5.96 |
| p50, ms | 1.21, 0.96, 1.08 | 1.05, 1.06, 1.20 |
| The slowest query, ms | 26, 14, 21 | 37, 58, 25 |
| CPU a query, ms | 1.78, 1.47, 1.58 | 1.49, 1.53, 1.78 |
| Cores in all | 5.3, 4.6, 4.8 | 4.6, 4.6, 5.3 |
| The worst p99 of 5 s in the warm-up, ms | 10,000, 394, 2,821 | 342, 438, 816 |

The median p99 was 3% worse, inside the older code's range. The host held up the older code's first and third runs, so the comparison flatters the newer.
Writers' waiting for merges (79764d56) came after these runs, and is not timed.

This load has no gzip, Parquet, Protobuf, JDBC, joins or string functions, so the fixes to those are not timed. Each entry in [bugs/](bugs) says what work it adds.

## Against release 0.4.0

Each commit ran in turn with 609ceb8c, three times, on an otherwise idle machine with 32 AMD EPYC cores. No answer was wrong. Later fixes are timed [below](#queries-and-file-loads-at-bde2d840).

```bash
bin/varve bench --history-rows 20000 --warmup 25 --duration 20
bin/varve bench --history-rows 20000 --warmup 45 --duration 30 --meta 5 --writers 240 --partitions 240 --stores 45 --routers 6 --workers 4
```

| Run | Commit | Median p99, ms | The release's | Writers' CPU seconds | The release's |
| --- | --- | --- | --- | --- | --- |
| Standard | 32259241 | 5.85 | 5.77 | 32 to 34 | 30 to 31 |
| Standard | 2b6947e8 | 6.09 | 6.61 | 34 to 36 | 31 to 34 |
| 300 processes | 2b6947e8 | 41.5 | 42.7 | 72 to 73 | 70 to 74 |

In the second row the host held up the release's runs more, which flatters the newer code. On 300 processes, neither refused or failed a query, even in the warm-up.

### Queries and file loads at bde2d840

**Loading files is slower than in 0.4.0, by 13 to 32%.** Queries are no slower. The release and bde2d840 ran in turn, three times each, on an otherwise idle machine with 32 AMD EPYC cores:

```bash
bin/varve bench hour --files --rows 30000000
bin/varve bench --history-rows 20000 --warmup 25 --duration 20
```

Every run counted, and no answer was wrong. In the timed parts, no query was refused, failed or marked. The table gives medians, with ranges.

| | 0.4.0 (609ceb8c) | bde2d840 | Change of the median |
| --- | --- | --- | --- |
| CSV, first load, million rows a second | 2.47 (2.24 to 2.87) | 2.08 (1.76 to 2.34) | **16% fewer** |
| CSV, second load | 3.30 (3.15 to 3.34) | 2.60 (2.54 to 2.75) | **21% fewer** |
| Parquet, first load | 3.32 (3.31 to 3.77) | 2.89 (2.63 to 2.90) | **13% fewer** |
| Parquet, second load | 3.43 (2.54 to 3.64) | 2.33 (1.75 to 2.68) | **32% fewer** |
| p50, ms | 1.39 (1.32 to 1.73) | 1.21 (1.20 to 1.43) | 13% less |
| p99, ms | 6.54 (6.03 to 7.67) | 5.74 (5.68 to 6.51) | 12% less |
| Until visible, p50, ms | 190 (180 to 200) | 200 (180 to 210) | Inside the release's range |
| Until visible, p99, ms | 350 (340 to 530) | 360 (350 to 450) | Inside the release's range |
| CPU a query, ms | 1.91 (1.82 to 2.35) | 1.77 (1.72 to 1.94) | 7% less |
| Writers' CPU seconds | 33 (32 to 36) | 34 (34 to 37) | Inside the release's range |

Each of the four loads' medians is below the release's range, and each of the twelve loads was slower than the same load in the release's run before it.
The fixes were timed together and no load was profiled, so the cause is not known.

The queries' figures show no gain that can be trusted: the ranges overlap, and the p99's difference is smaller than the release's own range.
The machine's cores waited for the host for 29, 57 and 96 s in the release's runs, and for 51, 6 and 160 s in the others. The loads were slower even in the run that waited least.

### Cold data

Two runs of 2b6947e8, and three of 0.4.0:

```bash
bin/varve bench --variant cold --history-rows 1000000 --warmup 45 --duration 40 --calm 8
```

| | 0.4.0 | 2b6947e8 |
| --- | --- | --- |
| p99 of the timed part, ms | 94 to 99 | 97 to 104 |
| CPU a query, ms | 3.1 to 3.4 | **3.7 to 3.9** |

The timed part was clean, but CPU a query was worse than the release's range. Bursts refused 330 to 3,138 queries and timed out up to 2,137, with the CPU mostly 10 to 35% idle. 0.4.0 was alike in the bursts.

### A month

**`month` is not measured on the fixed code.** We tried three runs each of 55ab9f8f and 0.4.0:

```bash
bin/varve bench --variant month --history-rows 20000000 --warmup 40 --duration 30 --surge 20 --calm 5
```

A limit of 500 s, which we had set too low, ended all six. Only one run, of 0.4.0, got as far as queries. In it, 11,837 of 58,329 failed in the warm-up, none in the timed part,
and 11,957 of 29,808 as a store started on an empty disk.

## The watermark, the cut and the typed plan, at d106b802

`bin/varve bench --history-rows 20000 --warmup 25 --duration 20` ran alternately on 0.5.0 and d106b802, on an idle machine with 32 AMD EPYC cores.
All six runs count. No answer of about 69,000 a run was wrong, and none in a timed part was refused, failed or marked.

| | 0.5.0 | d106b802 |
| --- | --- | --- |
| Query p50, ms | 1.16, 1.01, 1.00 | 1.24, 1.17, 1.20 |
| Query p99, ms | 5.81, 5.19, 4.98 | 5.79, 5.49, 5.75 |
| CPU a query, ms | 1.78, 1.54, 1.51 | 1.76, 1.72, 1.75 |
| Writers' CPU seconds | 34, 31, 30 | 38, 36, 36 |
| Stores' | 43, 36, 35 | 41, 39, 41 |
| Routers' | 11, 10, 10 | 12, 12, 12 |
| Replicas' | 16, 17, 16 | 19, 17, 20 |
| Kafka's | 11, 8, 9 | 11, 11, 11 |

The host disturbed 0.5.0's first run, whose cores waited 42 s for it, against 2 to 7 s in the others. By the medians, the new code takes 13% more cores, and its p50 is 0.2 ms longer.
Nothing was profiled, and the changes were not timed apart. Sightings, heartbeats to every replica and offsets in the feed would explain the writers, Kafka and the replicas, but not the stores.
