# The figures of the first release

These stood in the manual at ce3d4bf. They are all on thin history.

On the standard workload, Varve answers 1,500 dashboard queries a second with a p99 of 6.0 ms,
while it takes 300,000 events a second and replaces run. On the same machine, DuckDB had 14.6 ms on frozen data. With p99 under 100 ms, Varve held
30,000 queries a second; DuckDB held 4,500, and just missed at 6,000. No checked answer on this page was wrong.

Each run had a 32 vCPU AMD EPYC virtual machine with 128 GiB, shared by the cluster, Kafka and the load generator.
Live traffic ran at the full rate, and history had 250,000 rows an hour unless a run says less.
For several machines, see scale.

## Goals

Figures are medians of the standard runs. Those marked † are single runs, most of them of earlier commits.

| Measure | Goal | Measured | Verdict |
| --- | --- | --- | --- |
| p99 at 1,500 queries a second | Half of DuckDB's, 7.3 ms | 6.01 ms, or 0.41 of it | Met in all three runs. Against DuckDB's best on another machine it is 0.52, a narrow miss that the journal explains. |
| p99.9, and the slowest query's p99 | Under 50 ms | 10.0 ms and 10.8 ms | Met |
| Capacity at a p99 under 100 ms | 3 times DuckDB's, so under 18,000 a second | 30,000, the top of the ladder | Met in all three. During a large compaction, one run of three failed at 25,000. |
| p99 around a replace's commit | Within twice the usual | 7.0 ms | Met |
| A node killed or paused † | p99 under 100 ms for the next 10 s, no failed query | p99 at most 7.8 ms; 12 queries failed at a paused router | **Missed** for a paused router, met for the other 9 faults |
| Event to visible, p99 | Under 250 ms | 190 ms | Met |
| Push acknowledgement, p99 † | Under 300 ms, with dashboards at their goal | 89 ms, with dashboards at 6.1 ms | Met |
| `scattered` † | p99 within 3 times the standard's, segments bounded | 6.3 ms and 1,461 segments | Met |
| `dense` † | The same | 10.4 ms and 1,731 segments | Met against the standard runs. **Missed**, at 3.4 times, against a thinner run on its own machine. |
| Ingestion, JSON to committed | 250,000 events a second a core | 247,000, over all CPU time of 48 writers | **Missed** in two runs of three |
| Compaction and backfill | 2,000,000 rows a second a core | 3.5 to 4.5 million for compactions of over 30 million rows, and 3.9 million for a backfill of 200 million † | Met for large jobs. **Missed** for those of up to 1.3 million rows, at 0.4 to 1.8 million. |
| The cluster at the standard load | 8 cores and 24 GiB | 4.8 cores and 21.1 GiB | Met |
| Size of a dense hour † | Under 24 bytes a row | 18.5 for 60 million rows | Met. The standard table, with its thin hours, takes 33.1. |

The goals for several machines and hundreds of processes have their own pages.

## The standard run

The baseline, commit `fc26b97`, and commit `7497633` ran alternately, three times each, under the later one's load generator.
So that all fitted in 40 minutes, each had 45 s of warm-up and 120 timed seconds, instead of the usual 60 and 300. All six runs count.

```bash
bin/varve bench --warmup 45 --duration 120 --step 12 --every-step --ladder=20000,30000,25000
VARVE_JAVA_OPTS_BENCH=-Dvarve.home=BASELINE_CHECKOUT bin/varve bench --warmup 45 --duration 120 --step 12 --ladder=10000
```

| Figure, for each run | Baseline | `7497633` |
| --- | --- | --- |
| p50 ms | 2.03, 2.19, 1.88 | 1.33, 1.15, 1.12 |
| p99 ms | 12.01, 12.98, 11.48 | 6.64, 6.01, 5.85 |
| p99.9 ms | 21.1, 25.4, 20.6 | 10.8, 10.0, 9.6 |
| p99 ms during the warm-up | 4,488, 3,986, 3,261 | 24, 18, 54 |
| Event to visible, p50 ms | 70, 70, 70 | 100, 100, 110 |
| Event to visible, p99 ms | 130, 140, 150 | 200, 190, 190 |
| Thousand events for each CPU second of the writers | 71, 69, 75 | 229, 252, 247 |
| The cluster's cores | 9.2, 9.5, 8.6 | 5.3, 4.8, 4.8 |
| The cluster's GiB | 27.2, 27.3, 24.4 | 21.1, 21.4, 21.1 |
| Of that, stores | 7.2, 7.2, 5.2 | 11.1, 11.0, 10.8 |
| Seconds until Kafka and the cluster were up | 22, 14, 14 | 44, 27, 27 |

No query failed or was refused, in the warm-up either. The gains have three costs. Rows show 30 to 50 ms later, since writers and
stores gather them for longer. Stores take more memory, for their caches and for checked copies of pages that the baseline left to the system.
And nodes start later, because they warm up.

| Query | p99 ms, median of three |
| --- | --- |
| `by-minute`, `by-hour`, `campaigns`, `past-day` | 4.5 to 5.0 |
| `by-day` | 6.4 |
| `places` | 7.1 |
| `advertisers` | 7.8 |
| `publishers` | 10.8 |

| Role | Cores | GiB |
| --- | --- | --- |
| 48 writers | 1.22 | 6.2 |
| 2 stores | 1.99 | 11.0 |
| 1 worker | 0.45 | 1.0 |
| 3 metadata replicas | 0.65 | 1.6 |
| 1 router | 0.52 | 1.5 |

A run this short never fills its current hour. In a soak, p99 rose once an hour of live rows lay behind it.

### Capacity

Steps last 12 s, and only the last holds a compaction of the current hour, of 58 million rows. No query failed, and events
showed within 280 ms at p99.

| Queries a second | p99 ms, for each run |
| --- | --- |
| 20,000 | 7.9, 5.7, 4.8 |
| 30,000 | 14.9, 82.2, 32.7 |
| 25,000, compacting | 30.9, 420, 9.9 |
| The baseline, at 10,000 | 14.5, 18.9, 46.1 |

The baseline was not tried higher. Offered 40,000 a second in one run of `23f140e`, the cluster served 27,000 at a p99 of 5.8 s.
Nearly all of that was spent in the generator, waiting to send.

The result cache hit 57% of lookups at 1,500 a second, and spared 71% of segment reads. It does little for
that p99: see the run without it below.

## Peers

DuckDB 2.0 ran once on the same machine, right after the standard runs, in process, on 288 million frozen rows from the same generator.
It had sorted data, hand-made rollups and aligned UTC windows, and no network or ingestion. Its answers were not checked.

```bash
bin/varve bench duckdb --threads 8,4 --ladder=1500,4500,6000,7000,8000,9000,10000 --step 8
```

| Queries a second | p99 ms, 4 threads | 8 threads |
| --- | --- | --- |
| 1,500 | 17.2 | 14.6 |
| 4,500 | 19.2 | 19.4 |
| 6,000, where the ladder stopped | 102 | 104 |

DuckDB has done better. On another machine of this kind, a standalone JDBC program with its own rows of about the same skew had 11.5 ms
at 1,500 a second, and 43 ms at 7,000.

Apache Druid 33 ran the standard workload once on such a machine, with a fifth of the history, so that the run would finish.
The workload is near its worst case, and tuning was brief. Each higher rate lasted 15 s.

```bash
bin/varve bench --druid OVERLORD_URL --url BROKER_URL --history-rows 50000 --queries 2 --warmup 30 --duration 100 \
  --ladder=10,1500 --every-step --step 15
```

| Queries a second | p50 | p99 | Failed | Event to visible, p99 |
| --- | --- | --- | --- | --- |
| 2 | 457 ms | 10.0 s | 1 of 177 | 16 s |
| 10 | 1.4 s | 4.5 s | 0 of 143 | 29 s |
| 1,500 | Failed | Failed | 22,421 of 22,422 | Not measurable |

None of its 767 checked answers was wrong. The run does not count, because events showed late. Its
compactions of the current hour had nothing to rewrite, since no rows had been handed off yet.

## Variants and other workloads

One run each, at the standard rates, with 10,000 to 50,000 rows in each hour of history and 20 to 90 timed seconds.

```bash
bin/varve bench OPTIONS --history-rows 50000 --warmup 30 --duration 45
```

| Options | Commit | p50 ms | p99 ms | Slowest query's p99 | Visible, p99 ms | Cache hits |
| --- | --- | --- | --- | --- | --- | --- |
| `--set store.resultCacheBytes=0` | `1a6a381` | 1.05 | 6.02 | 9.9 | 190 | Off |
| `--variant push` | `1a6a381` | 1.19 | 6.11 | 16.4 | 30 | 51% |
| `--variant scattered` | `1a6a381` | 1.20 | 6.27 | 11.8 | 270 | 51% |
| `--variant dense`, 200 million rows | `46f6d8f` | 1.22 | 10.36 | 22.5 | 190 | 46% |
| `--workload orders` | `f93158a` | 2.06 | 11.32 | 97.6 | 230 | 57% |
| `--workload requests` | `b48c974` | 1.30 | 11.85 | 19.1 | 130 | 40% |
| `--workload meters` | `b48c974` | 1.84 | 5.96 | 6.7 | 130 | 4% |

The dense run rewrote its hour twice, in 8.5 and 8.2 s, at 3.9 and 5.1 million rows a CPU second. Around commits p99 was 16 ms. With windows that start inside
that hour, p99 was 22 ms for `advertisers`, 15 ms for `publishers`, and 3 to 9 ms for the rest. In its warm-up, 614 queries were refused. It had a quicker machine than the standard runs:
there the standard load, with 10,000 rows an hour at `941a8a2`, had a p99 of 3.0 ms.

Scans have changed since the other runs, and `orders` has become cheaper.

Over four minutes at 75,000 events a second, `scattered` kept between 1,890 and 3,093 segments, with no trend.

## Faults

One run at `46f6d8f`, on the dense run's machine, in which a node of each role was killed and later paused. Each row covers the 10 s after a fault.

```bash
bin/varve bench --variant faults --history-rows 30000 --warmup 30 --duration 200
```

| Fault | p99 ms | Failed | Marked partial | Longest gap in commits, ms | All partitions read again, ms |
| --- | --- | --- | --- | --- | --- |
| Kill the metadata leader | 4.0 | 0 | 0 | 696 | 990 |
| Kill a writer | 3.9 | 0 | 1,815 | 138 | 2,430 |
| Kill a store | 3.7 | 0 | 0 | 323 | 501 |
| Kill a worker | 5.5 | 0 | 0 | 96 | 542 |
| Kill a router | 7.8 | 0 | 0 | 383 | 800 |
| Pause the metadata leader | 4.0 | 0 | 0 | 779 | 1,100 |
| Pause a writer | 4.1 | 0 | 1,862 | 501 | 3,043 |
| Pause a store | 3.9 | 0 | 0 | 74 | 495 |
| Pause a worker | 4.8 | 0 | 0 | 389 | 625 |
| Pause a router | 4.3 | 12 | 0 | 178 | 345 |

The paused writer's partitions just missed the goal of 3 s.

A query that has reached a paused router waits for it, and no other node knows of that query. Only its client can try another router.
