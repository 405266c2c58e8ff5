# Figures of the releases up to 0.5.0

This was the performance page before 0.6.0. "Current" means `bde2d840`. The chart and its data are in `72c6eb43`.

Each run had a 32 vCPU AMD EPYC virtual machine with 128 GiB, shared by the cluster, Kafka and the load generator. No checked answer was wrong.
Only the first section is of the current code. Runs of release 0.2.0 and earlier had a launcher that did what the `packed` [profile](../docs/operations/deployment.md#profiles) does now.
See also [the workloads](../bench/README.md), [the older runs' commands](at-full-size.md), and [several machines](../docs/operations/scale.md).

## Current figures

Three runs of `bde2d840`, which follows release 0.4.0. All count, and in their timed parts no query was refused, failed or marked.

```bash
bin/varve bench hour --files --rows 30000000
bin/varve bench --history-rows 20000 --warmup 25 --duration 20
```

The first command loads one file as CSV and as Parquet in turn, twice each, through one router. Its first load meets a cold cluster.
The second is [the standard workload](../bench/README.md#the-standard-workload) of 1,500 queries and 300,000 events a second. With 48 writers on 32 cores, the default profile is `packed`.

| Figure | Median | Range | Goal |
| --- | --- | --- | --- |
| Query p50, ms | 1.21 | 1.20 to 1.43 | |
| Query p99, ms | 5.74 | 5.68 to 6.51 | 4: **missed** |
| Until an event is visible, p50, ms | 200 | 180 to 210 | |
| Until an event is visible, p99, ms | 360 | 350 to 450 | |
| CPU a query, ms | 1.77 | 1.72 to 1.94 | |
| Writers' CPU seconds in the 20 s | 34 | 34 to 37 | |
| CSV, first load, million rows a second | 2.08 | 1.76 to 2.34 | 5: **missed** |
| CSV, second load | 2.60 | 2.54 to 2.75 | 5: **missed** |
| Parquet, first load | 2.89 | 2.63 to 2.90 | 5: **missed** |
| Parquet, second load | 2.33 | 1.75 to 2.68 | 5: **missed** |

Files load more slowly than in 0.4.0, and queries are no slower. [The journal](cost-of-fixes.md#queries-and-file-loads-at-bde2d840) has the comparison.

History is thin, with 20,000 rows in each hour, and only 20 s are timed. So these runs say nothing of full hours, cold data, long runs or capacity.
They also leave out the warm-up, whose first 5 s had a p99 of 330 to 960 ms.

## Real density

**These figures are of release 0.2.0**, measured before it at `a55de403`, and of 0.1.0.

1.33 billion rows on one store, with its files in memory, and 300,000 events a second. All runs shared one machine within an hour, and all count.

```bash
VARVE_JAVA_OPTS_BENCH=-Xmx20g bin/varve bench --variant full --store-dir /dev/shm/s --warmup 60 --duration 40 \
  --ladder 10000,15000,20000,30000,45000 --every-step --step 5
```

| Figure | `a55de403`, three runs | 0.1.0, one run | Goal |
| --- | --- | --- | --- |
| p99 ms at 1,500 queries a second | 10.0, 9.0, 9.8 | 11.7 | 7: **missed** |
| The slowest query's | 17, 16, 18 | 53 | 30 |
| The worst 5 s of a live rewrite, over the median | 1.5, 2.7, 2.4 | 1.9 | 2: **missed** |
| p99 ms at 10,000 | 10.4, 6.0, 8.2 | 164 | |
| Capacity, as the highest rate that held | 30,000, 30,000, 20,000 | 5,000 | 45,000: **missed** |
| Answered a second, of 45,000 | 35,267, 30,670, 29,213 | | |
| Bytes a row | 19.2, 18.8, 19.2 | 19.2 | 20 |
| Object storage, peak over settled | 1.71, 1.94, 1.68 | 2.23 | 2 |
| The store's files, likewise | 1.25, 1.52, 1.25 | 1.33 | 1.5: **missed** once |
| Cores | 9.8, 8.4, 8.4 | 8.0 | |

Plan with 15,000, which every run held: the first two refused 2.7% and 1.6% at 20,000, before they held 30,000. In the first 20 s after the load, which are not timed,
queries waited seconds and up to 3,200 were refused.

ClickHouse 26.7 ran between them, in process on a frozen hour, with sort orders, rollups and plans made by hand. Its p99 at 1,500 was 13.7 and 14.9 ms.
It held 6,000, and saturated at 6,200.

## Thin history

**These figures are of releases 0.2.0 and 0.1.0.** The standard run, for 15 s, with 20,000 rows in each hour, on the machine of the runs at real density:

| Figure | `a55de403`, two runs | 0.1.0, one run | Goal |
| --- | --- | --- | --- |
| p99 ms at 1,500 | 5.0, 5.4 | 5.8 | 4: **missed** |
| At 30,000 | 15, 11% refused | 56 | Hold 60,000: **missed** |

## Large clusters and cold data

**The first figures are of commits between releases 0.3.0 and 0.4.0.** Most runs were timed for under a minute. None has three checked runs of one commit, so [the journal](large-runs.md) holds their figures and commands.

| Workload | Goal | Result |
| --- | --- | --- |
| `sharded` | A p99 of 8 ms | Met, on thinner history |
| `sharded` on 32 stores | A p99 of 15 ms, on twice the cores of two stores | Met. The tables used half of the stores. |
| `wide` | A p99 under 25 ms, and it holds 5,000 queries a second | Met. The table used half of the stores. Some warm-ups refused queries. |
| `fleet` | A p99 under 50 ms | **Missed** narrowly. Many queries failed in the warm-up. |
| `catch-up` | The backlog clears in 60 s, at a p99 under 50 ms | It cleared in time, but **missed** the p99. |

**The next figures are from single runs of commits after release 0.5.0.** [The journal](where-the-time-goes.md#real-density-on-one-machine) has their commands.

| Workload | Goal | Result |
| --- | --- | --- |
| `full` | A p99 of 5 ms at 1,500 queries a second, and it holds 30,000 | **Missed.** The p99 was 10.5 ms. It held 20,000 at 12 ms, and served 29,825 of 30,000 at 134 ms. The first 10 s after the load refused queries. |
| `cold`, at a fifth of its rows | Bursts lose no query on the last day, whose p99 stays under 50 ms | None was lost, but cached queries **missed** the p99 in two bursts of three. Most old weeks were refused. |
| `month`, at a fifth of its rows | No query is lost | **Missed.** 2% were refused, with all stores on one busy disk. |

## Other workloads

**These figures are of release 0.2.0 and earlier.** They are short single runs. In those marked †, the host withheld 1.6 to 4.3 cores.

| Workload | Result | Goal |
| --- | --- | --- |
| `deep` | p99 6.0 ms; `publishers` 9.7 | Met |
| `bare` | p99 7.4 ms, and 7.3 with a new mix. Settling took up to 40 s, with refusals and time-outs. | Met; the new mix has no baseline |
| `spread` | p99 7.1 ms; no failure | Met; CPU not compared |
| `s3` | p99 5.6 ms; no failure when slow or down | Met |
| `burst` † | Two bursts had 74% and 0.03% refused, and p99s of 7.8 and 0.6 s. | **Missed** |
| `overload`, twice capacity | Queries: 34,000 served, p99 586 ms. With events too: 3,500. | **Missed** |
| `neighbours` † | A flood on one key got 5% of others refused; on another table, 48%. | **Missed** |
| `faults` at 14,000 † | 18% refused | **Missed** |
| Loading CSV or Parquet, before 0.2.0 | 2.7 to 3.8 million rows a second | 5 million: **missed** |

[Unseen mixes](cpu-a-query.md) miss their goal of 8 ms. The 48 writers take 250,000 events a CPU second, against a goal of
[500,000](writer-pacing.md). `soak` was not run.

On 1.09 billion rows, one run of `bin/varve bench hour` took 104 s for `DISTINCT *`, 31 s to roll up, 2.7 s to delete 8 ids, 30 s for 50,000, and 0.08 s for each undo.

On [ClickBench's query shapes](../bench/README.md), the engine takes 0.90 times DuckDB's time on one thread and 1.00 on four, by geometric mean.
Through a cluster of two stores it takes 1.93. [The journal](release-figures.md) has DuckDB's and Druid's dashboard figures.

## Attribution

`bin/varve bench attribution` joins 10 million conversions to 500 million clicks, in a worker's heap of 4 GB. On 32 cores, five jobs took 10 to 15 s each, and DuckDB took 32 to 39 s in turn with them.
A query for one advertiser took under 0.8 s with up to 5 million clicks, and 2.3 to 5.6 s with 50 million.
