# Single parts, measured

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
