# Single parts, measured

The programs in the test sources that this and other entries name (`*Benchmark`, `*Measurement`, `SqlPathTiming`) were removed, as nothing ran them. Commit 49de1e4 has them.

## Segments and merges

The data is skewed ad clicks: 11 columns, 10,000 keys (Zipf 1.0) and three declared projections, on one thread of a busy virtual AMD EPYC.

```sh
mvn -q -pl core package -DskipTests
java -Xmx4g -XX:+UseTransparentHugePages -cp 'core/target/classes:core/target/test-classes:core/target/lib/*' \
  io.varve.segment.StorageBenchmark /tmp/varve-storage 60   # or MergeBenchmark /tmp/varve-storage 6
```

| Measure | Result |
| --- | --- |
| An hour of 60 million rows, with projections | 18.5 bytes a row |
| An hour of 250,000 rows, with projections | 37.4 bytes a row |
| Merging 48 segments of 6,250 rows; 5 of 2,000,000 | 4.3 to 5.8 million rows a CPU second; 6.6 to 9.3 |
| An hour of appends at 300,000 rows a second, on row counts alone (`MergePolicyTest`) | At most 10 runs, and each row is written 6.5 times. |

A worker with a 300 MiB heap has kept up with 200,000 events a second and a replace every 5 s, and has compacted and
backfilled an hour with 240 MB of 20 KB strings under one key.

## The command line

Timed by the shell, with the command and its cluster sharing the cores of an AMD EPYC machine. The clicks have 11 columns and three
projections. A load's slowest time is the first on a new cluster.

| Command | Cores | Runs | Seconds |
| --- | --- | --- | --- |
| `load` of 20,000,000 clicks from CSV (1.7 GB) | 8 | 3 | 9.4 to 14.4 |
| The same from Parquet (540 MB) | 8 | 3 | 10.4 to 14.3 |
| `export` of 2,000,000 rows of six columns to Parquet, CSV, NDJSON and gzipped CSV | 2 | 1 | 2.3, 2.8, 3.5 and 5.4 |
| `sql` for 1,000,000 rows, as CSV and as a table | 2 | 1 | 0.8 and 2.9 |
| `sql 'SELECT 1'` | 2 | 1 | 0.2 |

## A cold cluster

On 32 cores, `bin/varve bench --history-rows 50000 --warmup 0 --duration 10 --window 2` gave a new cluster the standard load at once.
No query failed or was marked partial. p99 was 895 ms in the first 2 s, 26 ms in the next, and then 8 ms.

## Plans and the console

Planning a known shape takes about 2 µs, and a new one a few hundred (`io.varve.router.sql.SqlPathTiming` in the test sources, on one
core of a busy AMD EPYC).

At 720 hours of 200 unchanging segments, `GET /console/timeline/{table}` took 6 ms (the median of 30, on a busy 32-core machine).
A frame of a table with a million segments is under 100 kB.

## The query engine, at 49de1e4

`DensityBenchmark` times a store's scans of the dashboard mix on one thread, from request to reply. The data has 62 minutes at 100,000 rows
a second and 720 older hours of 100,000 rows, with three declared projections. It takes 7 GB of disk.

```sh
mvn -q -pl core package -DskipTests
java -Xmx4g -XX:+UseZGC -XX:+UseCompactObjectHeaders -cp 'core/target/classes:core/target/test-classes:core/target/lib/*' \
  -Drounds=90 io.varve.store.DensityBenchmark /var/tmp/density   # -DlayoutBytes=0 -Drounds=30 for no layouts
```

The figures are processor time in microseconds, from one run each, side by side on a heavily loaded 32-core AMD EPYC virtual machine.

| Query | Mean | p99 | Mean without layouts | p99 without |
| --- | --- | --- | --- | --- |
| One key by minute, 1 hour | 76 | 271 | 227 | 1,860 |
| One key by hour, 24 hours | 56 | 175 | 163 | 845 |
| One key by day, 30 days | 112 | 291 | 652 | 9,268 |
| One key's top campaigns, 24 hours | 64 | 200 | 183 | 762 |
| One campaign by country and device, 7 days | 602 | 1,521 | 1,395 | 11,750 |
| One key's filtered total, one past day | 131 | 541 | 592 | 3,909 |
| Top 20 of 10,000 keys, 1 hour | 1,622 | 2,935 | 20,446 | 80,217 |
| One key's top publishers in one country, 6 hours | 1,521 | 4,522 | 12,313 | 108,468 |
| The whole mix | 221 | 2,167 | 1,453 | 53,710 |

The layouts took 61 s of processor time to derive, and 1.3 GB, which is 2.9 bytes a row.

### Wide scans

`HitsBench` runs 43 queries in ClickBench's shapes on 5 million made-up web hits of 49 columns, and checks each answer against DuckDB 2.0's.
Both engines run in one process, with no caches, projections, layouts, memory limits or network. It takes 2 GB of disk.

```sh
java -Xmx6g -XX:+UseZGC -XX:+UseCompactObjectHeaders -Drounds=2 -cp "$(ls -dt target/builds/bench-*/ | head -1)*" \
  io.varve.bench.scan.HitsBench /var/tmp/hits 4   # threads; after any run of bin/varve bench
```

The table gives Varve's time divided by DuckDB's, from the best of two tries, on the same busy machine. Single queries varied by up to twice between runs.

| Query | 1 thread | 4 threads |
| --- | --- | --- |
| **Geometric mean of all 43** | **1.37** | **2.26** |
| Count of `LIKE '%x%'` | 1.2 | 1.2 |
| `SELECT *` with `LIKE` and a top 10 by time | 0.06 | 0.24 |
| Top 10 of 5 million groups | 0.9 | 4.7 |
| Average `LENGTH` of a URL | 8.1 | 6.8 |
| 90 sums of one column plus a constant | 14 | 6.8 |

More threads hardly speed up a large grouping, because each builds its own groups and one thread does the last merge.
