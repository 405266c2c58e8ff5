# The figures of 0.6.0

[The manual](../docs/performance.md) has the final code's. These are the comparisons on the way, each on 32 cores that ran nothing else. No checked answer was wrong.

## Prepared statements against HTTP

`bin/varve bench --history-rows 20000 --warmup 25 --duration 20` at `c756ea27`, without and then with `--protocol postgres`, three times. The later savings in the Postgres path were not timed here.

| | HTTP | Postgres |
| --- | --- | --- |
| p50, ms | 1.22, 1.45, 1.15 | 1.01, 1.16, 1.21 |
| p99, ms | 5.56, 10.47 on a busy host, 5.17 | 4.97, 5.33, 5.61 |
| The router's CPU seconds | 12, 14, 12 | 10, 11, 12 |

They are level. HTTP always ran first, and its first two runs followed the launcher's preparation.

## Rows by key in `cold`

One run each of the manual's command. Cells with three figures are the bursts'.

| | `c756ea27` | `d312d5f7` |
| --- | --- | --- |
| p99 of queries on the last day, ms | 86, 354, 202 | 1,534, 144, 120 |
| p99 of cached queries | 17, 12, 8 | 909, 9, 8 |
| p99 of queries that fetched | 2,252, 2,778, 3,131 | 4,301, 292, 198 |
| Refused in the first burst | 2,109 old weeks | Old weeks, whose count we lost, and at least 108 others |
| Refused in the later two | None | None |
| Bytes a row in object storage at the end | 44.5 | 54.1 |

The new code is ten times as quick on old weeks in the later bursts, and worse in the first. We infer that days were still being rolled up then.
With `--calm 20`, `b356de1d` refused 2,207, 1,856 and 1,973 old weeks.

## Single runs

| Run | Result |
| --- | --- |
| `full` at `af4bfd80` | A p99 of 7.7 ms at 1,500 queries a second, and of 56 at 20,000. It served 29,726 of 30,000 at 461 ms, and 32,059 of 36,000. The first 6 s lost 590 queries. |
| `full` at `d312d5f7` | The manual has it. Its p99 was 16.9, 7.2 and 18.2 ms on the ladder. Our limit ended the run 5 s after its whole report. |
| `bench hour --files --rows 30000000` at `af4bfd80` | 15.6 and 11.1 s as CSV, and 10.6 and 10.3 s as Parquet |
| The same on the trial `99aee8ac`, which reads a file while it is hashed | With 16 batches at once, 12.4 and 8.2 s, and 7.6 and 6.8 s. With 32, 10.0 and 7.1 s, and 6.6 and 9.5 s. The goal is 6 s. |
| One of three writers killed at 750,000 events a second, with slow storage and a slow log | Answers were marked for 13.9 s at `803847f2`, and for 16.1 s at `6d341688`. That shows no gain. |

## The standard ladder

The order of the runs was `04470051`, `72c6eb43`, `fc26b97`. In the three runs of the first, the CPUs waited 794, 57 and 32 s for their host, and the warm-up's p99 was 4,309, 3,255 and 155 ms.
That of `72c6eb43` was 106, 1,416 and 39 ms. So the host explains one slow warm-up, but not the other. Its cause was not traced.

The ladder doubles from 15,000 to 30,000, and times only 6 s. Earlier ladders with smaller steps held 30,000 more often, so it may understate every version.
