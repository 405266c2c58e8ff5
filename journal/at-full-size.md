# Every workload at full size

## The problem

The [hard workloads](hard-workloads.md) had run only scaled down, on shared cores. `full` had never run beside the release, and
ClickHouse's p99 had not been taken on the same machine.

## Method

Each commit below had a fresh 32 vCPU AMD EPYC virtual machine with 128 GiB and 80 GB of free disk, shared by the cluster, Kafka and the generator.
Rates and processes are full size, but runs are shorter than the defaults, and single unless a table says otherwise. **No checked answer was wrong.**

Commands are options of `bin/varve bench`. `full`, `deep` and `bare` add `--store-dir /dev/shm/s` and `VARVE_JAVA_OPTS_BENCH=-Xmx20g`.
The others add `--history-rows 20000 --warmup 20` unless they name a warm-up, with a heap of 30 or 40 GiB.
Cores by thread are from `/proc/PID/task/*/stat`, over 25 s of the timed part or 3 s of a step.

The host is shared. It withheld under 0.8 cores on average, except where a run is marked *noisy*.

## The final comparison

On one machine within 53 minutes, in this order: `a55de403`, the release `ce3d4bf`, `a55de403`, ClickHouse, `a55de403`. The release ran under the new generator
(`-Dvarve.home`), with its defaults. A run takes 8.5 to 9.8 minutes and the machine lasted an hour, so **the release ran once, not three times.** All four count.

`--variant full --warmup 60 --duration 40 --step 5 --every-step --ladder 10000,15000,20000,30000,45000`. The release's ladder was 5,000 and 10,000, where it stopped.

| Figure | `a55de403` | `ce3d4bf` |
| --- | --- | --- |
| p50 ms at 1,500 | 1.50, 1.27, 1.37 | 1.53 |
| p99 ms | 9.96, 8.97, 9.77 | 11.70 |
| p99.9 ms | 16.8, 20.8, 19.5 | 35.7 |
| `by-minute`, p99 ms | 8.3, 7.3, 8.0 | 6.4 |
| `places` | 11.9, 11.4, 13.4 | 10.8 |
| `advertisers` | 13.2, 13.5, 18.5 | 23.5 |
| `publishers` | 17.3, 16.4, 17.3 | 53.3 |
| p99 of 5 s, median | 8.4, 7.0, 7.1 | 11.5 |
| The worst, at the live rewrite | 13.0, 18.8, 16.8 | 21.3 |
| p99 ms at 5,000 | | 11.4 |
| At 10,000 | 10.4, 6.0, 8.2 | 164 |
| At 15,000 | 6.8, 7.3, 7.4 | |
| At 20,000 | 2.7% refused, 1.6% refused, 8.5 | |
| At 30,000 | 14.4, 90.5 with 8 refused, 6.3% refused | |
| Served of 45,000 | 35,267, 30,670, 29,213 | |
| Refused in the warm-up | 3,171, 1,688, 1,669 | 1,894 |
| CPU ms a query at 1,500 | 3.04, 2.90, 2.85 | 2.55 |
| Cores; GiB | 9.8, 8.4, 8.4; 29, 25, 26 | 8.0; 22 |
| Writers' CPU seconds for 12 million events | 48, 47, 48 | 49 |
| History loaded, million rows a second | 4.4, 5.1, 4.4 | 3.6 |
| Objects' peak; the store's | 1.71, 1.94, 1.68; 1.25, 1.52, 1.25 | 2.23; 1.33 |

ClickHouse 26.7.2.1 ran the mix in process on a frozen hour, in steps of 8 s, and its 96 sampled answers were right. At 1,500 its p99 was 13.7 and 14.9 ms;
at 3,000, 22.5; at 4,500, 18.6; at 6,000, 41.7. Offered 7,500 it served 6,223. A query cost it 3.7 to 4.5 ms of CPU.

**Both goals are missed.** p99 is 0.68 of ClickHouse's, not half. Capacity is 3.3 to 5 times its 6,000, not ten, and 2.5 times at the highest rate below which no run refused.

- The release is better than the 242 ms once recorded for it. At 1,500 the gain is in the slowest two queries. The commonest are slower, and stores use 13 to 22% more CPU.
- Layout threads took 1.5 cores of the store in the timed part, and 3.8 in the step after it. At 30,000, the store spent 0.35 to 0.39 ms on each query and the router 0.13, against a roofline of 0.1 in all.
- `ff90bfa` had 8.5, 7.9 and 7.9 ms on another machine, and refused 1.4 to 7.1% at 20,000. Its timed part was 60 s, so the rewrite weighed less. Whether p99 has risen since was not separated.
- The refusals at 20,000, in runs that then held 30,000, are unexplained. In the second, the generator's send lag was 74 ms in that step.

The standard run followed on the same machine, with `--duration 15 --step 4 --every-step --ladder 20000,30000`. Time was left for three runs.

| In order | p99 ms at 1,500 | At 20,000 | At 30,000 | The stores' CPU seconds at 20,000 |
| --- | --- | --- | --- | --- |
| `ce3d4bf` | 5.8 | 5.9 | 56 | 38 |
| `a55de403` | 5.0 | 5.1 | 15 | 30 |
| `a55de403` | 5.4 | 5.1 | 11% refused, with a send lag of 186 ms | 29 |

Earlier, on another machine, three alternate runs each had 6.4, 5.2 and 5.4 ms for the release, and 4.8, 4.9 and 4.4 for `f7ab70e`. Each held 30,000 twice.

## The surveys before it

### Real density

| Commit, options | Result |
| --- | --- |
| `fba11f2`, `--variant full --warmup 25 --duration 35 --ladder 15000,20000,30000 --every-step --step 5` | p99 11.8 ms, `publishers` 59, `advertisers` 31, worst 5 s 33. 22% of the warm-up refused. The steps served 13,816, 18,490 and 20,065, all with refusals. 19.3 bytes a row; peaks 1.87 and 1.25 times. |
| `d5ed1e24`, `--variant bare --warmup 165 --duration 30` | p99 7.4 ms and 3.33 ms of CPU a query; after the change of mix 7.3 and 2.18. Windows of 5 s were at most 31 ms after 20 s, and 40 s after the change. Until then 3,704 and 14,793 queries were refused, and 107 and 570 timed out, while scans took 22 cores. 15.5 bytes a row; peaks 2.13 and 1.47 times. The run took 13.6 minutes. |
| `a4511a3c`, `--variant deep --warmup 60 --duration 30` | p99 6.0 ms, `publishers` 9.7, worst 5 s 7.0, on 4.4 cores. 4,983 refused in the first 15 s. 20.8 bytes a row; peaks 2.00 and 1.18 times. 7.7 minutes. |

Peaks are of object storage and of the store's files, over their settled sizes. The second mix has no baseline with declared projections: `--variant full --change-mix` was not run.

I first took the run of `fba11f2` for a regression. Its warm-up was shorter than the store needs to derive its layouts, so it timed that work: layout threads took 2.2 cores,
against 0.8 for scans. They also took 2.9 cores in `bare`, three minutes in, around a rewrite of the live hour. Its refusals at 15,000, with ten cores idle, led to `1cf72353`.

### The standard run

`49de1e4`, `--duration 30 --ladder 20000,30000,45000,60000 --every-step --step 6`. At 1,500 a second p99 was 5.8 ms, and the generator's own send lag had a p99 of 1.6.

| Offered | Served | p99 ms | Cores: stores | Router | Generator |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 20,038 | 4.5 | 8.3 | 3.7 | 3.0 |
| 30,000 | 25,959 | Refusals | 12.8 | 4.0 | 3.5 |
| 45,000 | 24,621 | Refusals | 11.7 | 4.8 | 4.3 |
| 60,000 | 28,813 | Refusals | 11.8 | 5.7 | 4.7 |

### Bursts

`--variant burst`: 7,500 queries and 897,000 events a second for 10 s. Each figure is one burst's.

| Commit, `--duration` | Served a second | Refused | p99 of answers, ms | Normal after, s |
| --- | --- | --- | --- | --- |
| `49de1e4`, 90 | 5,348, 5,721, 6,281 | 21,409, 17,769, 11,874 | 861, 504, 449 | 1, 0, 1 |
| `a4511a3c`, 60, noisy (1.6 cores) | 1,711, 7,256 | 55,824, 19 | 7,766, 601 | 4, 1 |

The second run does not count, since 669 answers were marked partial. In both, routers and stores spent over 2 ms on each query.

### Overload

`--variant overload --duration 10`, with the default event capacity of 1,000,000. At `fb13bf4`: `--query-capacity 20000 --surge 10 --calm 8`.
At `fba11f2`: `--query-capacity 25000 --surge 8 --calm 6 --times 2`. Nothing timed out.

| Commit | Surge | Queries sent a second | Served | p99 of answers, ms | p99 of 429s, ms | Marked | Million events a second | Normal after, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fb13bf4` | Queries, twice | 39,868 | 30,897 | 434 | 481 | 0 | 0.3 | 0 |
| | Queries, ten times | 199,845 | 4,048 | 347 | 312 | 0 | 0.3 | 1 |
| | Events, twice | 1,493 | 1,389 | 1,395 | 22 | 1,953 | 1.5 | 0 |
| | Events, ten times | 1,496 | 1,343 | 1,672 | 24 | 5,249 | 2.4 | 2 |
| | Both, twice | 40,011 | 3,012 | 522 | 199 | 385 | 1.8 | 1 |
| | Both, ten times | 60,092 | 1,085 | 9,015 | 8,958 | 2,957 | 2.1 | Over 8 |
| `fba11f2` | Queries, twice | 49,934 | 33,940 | 586 | 612 | 0 | 0.3 | 1 |
| | Events, twice | 1,506 | 1,492 | 553 | None | 10 | 1.7 | 1 |
| | Both, twice | 50,068 | 3,509 | 2,650 | 247 | 1,472 | 1.7 | 2 |

Acknowledged rows showed within 3.3 s throughout. The generator shares the machine, and its lag is part of these times: a p99 of 190 to 330 ms in the floods of
queries alone, and 8.9 s with both at ten times. [Later changes to admission](pace-and-slack.md) were not measured with this variant at full size.

The first attempt gave no figures. A flood that never limits its connections used up the generator's 20,000 file descriptors, so floods now stop at half of them.

### Neighbours

`--variant neighbours --query-capacity 20000`. At `fb13bf4`: `--duration 15 --surge 12 --calm 8`. At `a4511a3c`: `--duration 10 --surge 10 --calm 5`.
Cells give other keys' p99 in ms, and the share of their queries refused.

| Commit | Usual | 40,000 a second on one key | The same and 2,000,000 events on another table | 12 heavy clients |
| --- | --- | --- | --- | --- |
| `fb13bf4` | 5.7 | 373, 3% | 1,255, 74% | 10.3, none |
| `a4511a3c`, noisy (2.9 cores) | 10.0 | 806, 5% | 8,664, 48% | 49.8, none |

In the second run 233 queries of the flooding table timed out, and one of a heavy client failed.

### Other variants

| Commit, options | Result |
| --- | --- |
| `fb13bf4`, `--variant spread --duration 45` | p99 7.1 ms, none failed, visible in 180 ms at p99. One stall of 380 ms. Metadata took 1.6 cores and stores 1.7, with 27,995 segments. `push` was not run beside it. |
| `fb13bf4`, `--variant s3 --duration 30 --surge 25 --calm 8` | p99 5.6 ms, 6.5 with storage at 500 ms, and 6.6 with it down. None failed. Rows in Kafka went unread for up to 11 s, unmarked, and the cluster was normal 6 s after. |
| `fba11f2`, `--variant sharded --warmup 35 --duration 30` | **Does not count:** rows showed up to 16 s late, and 17,435 answers were partial. p99 was 105 ms, and fell to 9 only after 65 s of load. The busiest of 16 stores had 1.33 times the mean CPU, 1.02 the bytes and 1.21 the fresh bytes. |
| `fba11f2`, `--meta 5 --writers 240 --partitions 240 --stores 45 --routers 6 --workers 4 --warmup 45 --duration 30` | **Collapsed** from the first second: 88% timed out and 2% were refused. Stores took 15 cores (loading 2.8, I/O 2.7, layouts 2.6, scans 2.1, the VM thread 1.9), writers 6.7 and routers 3.6. So no pause was tried, and its balance means nothing. |
| `a4511a3c`, `--variant faults --queries 14000 --warmup 25 --duration 100`, noisy (4.3 cores) | None failed, but 18% were refused, and 43% in the warm-up before any fault. So on that machine the rate was not 70% of capacity, and the run shows little about faults. |

**A lead that was not followed.** After loading 0.9 GB of objects, the disks of 16 stores held 10.4 GB, and those of 45 held 29.5, so each store seems to copy small files whole.
In both runs replicas logged that object storage did not answer, though it was a folder on the same disk. The copies may have held up its syncs.

On thin history, object storage peaked at 1.9 to 4.2 times its settled size, and stores at 1.1 to 2.0.

### Files and corrections

At `d5ed1e24`, `bench hour --files --rows 60000000` loaded CSV at 3.2 and 2.7 million rows a second, and Parquet at 2.8 and 3.8, before `a2b92447` took a sync off the reading thread.
[The corrections of a full hour](grouping-a-full-hour.md) ran on the same machine.

## Not run

`soak`; `payments`, `plays` and the other workloads at full size; a pause of all stores; and the baseline `fc26b97`.
