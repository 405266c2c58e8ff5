# The large variants at full size

## Problem

`wide`, `fleet`, `cold`, `catch-up` and `sharded` on 32 stores had only been run scaled down, on a busy machine. Nobody knew what they would do at their real size.

## Method

Each batch of runs had a fresh virtual machine with 32 AMD EPYC vCPUs, 128 GiB and about 75 GB of free disk, shared by the cluster, Kafka and the generator.
Seeds were fresh. The profile was `packed`, and `crowd` for `fleet`. Commands are options of `bin/varve bench`.
The timed parts were far shorter than the standard five minutes, and **each row is one run**. Versions did not alternate on one machine, so only large differences mean anything.
No checked answer was wrong.

## What went wrong in measuring

The first batch lost its machine, and all of its output. We guessed that 300 processes had used up the memory. The next batch watched memory and disk, and had to stop two runs
with 2 GiB of disk left, while 37 and 54 GiB of memory were free. So the disk is the likelier cause.

Thin history had hidden that. With 20,000 rows an hour, stores' disks peaked at nine to eleven times the segments' size, which still fits.

## Wide

`--variant wide`, with `--warmup 40 --duration 45` in the first row and `--warmup 60 --duration 40` in the others.

| Commit | p50, p99 ms | Refused, failed | Cores | Legs a second | At 5,000 queries a second |
| --- | --- | --- | --- | --- | --- |
| `228d70bb` | 407, none | 25,729 and 4,168 of 90,580 | 27.9 | 11,024 | Not tried |
| `e7cefd3b` | 24, none | 5,147 and 0 of 80,541 | 28.2 | 8,780 | 3,258 served a second |
| `86691d97` | 1.7, 10 | None | 9.3 | 3,861 | Not tried |
| `07f97eb1` | 1.8, 10 | None, but 5 refused in the warm-up | 9.2 | 3,898 | Held for 30 s, at a p99 of 14 ms |
| `7d13c929` | 1.7, 10 | None, but **5,525 refused in the warm-up** | | | Our time limit ended the run, so its answers were **not checked**. |

In the first two, scans took about eight cores and layouts four to six. In the third they took half a core each, and the table stayed on 8 of the 16 stores.
[Queries without the key](queries-without-the-key.md) has the changes.

## Many stores

The options were `--warmup 40 --duration 45` at `228d70bb`, and `--warmup 60 --duration 40` later. *Thin* is `--history-rows 20000`. Copies are the stores' disks over the segments' size.

| Run | Commit | p50, p99 ms | Cores | Copies, and their peak | Warm-up's refused, failed | Remark |
| --- | --- | --- | --- | --- | --- | --- |
| Standard | `228d70bb` | 2.0, 8.6 | 7.8 | 2.2, 2.3 | None | Rows showed in 510 ms at p99. |
| `sharded`, thin | `e7cefd3b` | 1.3, 6.9 | 8.7 | 3.8, 8.9 | None | |
| 32 stores | `228d70bb` | | | | 16,602, 3,975 | **Filled the disk,** and was not checked. Stores held 40 GiB after the load. |
| 32 stores, thin | `e7cefd3b` | 1.5, 8.1 | 10.1 | 4.5, 11 | 1,399, 1,458 | 22 stores worked. The host withheld a core. |
| 32 stores | `86691d97` | 1.4, 6.7 | 9.0 | 2.5, 2.5 | None | 16 stores worked. |
| `fleet` | `228d70bb` | | | | 18,356, 15,369 | **Filled the disk,** and was not checked. Stores held 34 GiB after the load. |
| `fleet`, thin | `e7cefd3b` | 2.6, 27 | 11.9 | 2.6, 2.6 | 403, 0 | **Does not count:** 1,096 answers were partial. |
| `fleet` | `cb7c1c9f` | 3.0, 51 | 15.5 | 2.6, 2.6 | 7,929, 16,245 | All 300 processes worked. The busiest store had 4.8 times the mean CPU. |

[Steady widths](steady-widths.md) has the changes. `fleet`'s cold start is still bad: it lost 27% of the warm-up's queries, in its first 35 s.
In two runs a replica logged one exception from Ratis while applying an entry. We did not keep its text.

## Cold

`--variant cold --warmup 45 --duration 40 --calm 8`, on `86691d97` with the changes of `0fc17c0a` and `ae84e851`. Its 1.44 billion rows loaded in 393 s.

The warm-up had 4,895 failures in 67,002 queries. The timed part had none, but its p50 was 7.1 ms and its p99 635 ms, on 20.5 cores.
Only 6% of the queries waited for storage, and the others still had a p99 of 364 ms. Scans took 9.6 cores, against 0.5 in the standard run. It was not profiled.

| Burst | The last day's queries: p99, refused, timed out | Others: refused, timed out |
| --- | --- | --- |
| 1 | 9.0 s, 1,280, 851 | 1,032, 2,015 |
| 2 | 9.3 s, 1,524, 1,327 | 1,390, 1,523 |
| 3 | 8.7 s, 1,362, 1,301 | 1,303, 1,827 |

The cluster was not normal within the 8 s after any burst.

## Month

`--variant month --history-rows 405000000 --filled 5 --warmup 60 --duration 60 --surge 40 --calm 5`, at `07f97eb1`. That is 292 billion rows, made by repeating one hour.
**It does not count:** rows showed up to 39 s late, 10,529 answers were stale and 96 partial, and four replace turns were skipped.

| Part | p50 ms | Refused | Failed |
| --- | --- | --- | --- |
| Warm-up, 88,241 queries | 4,008 | 2,438 | 21,925 |
| Timed, 90,080 | 74 | 19,697 | 292 |
| A restart | 18, of those answered | 2,653 | 44 |
| An empty disk | 17, of those answered | 6,661 | 2,415 |

Queries caused 2,168 requests and 441 MB a second. The cluster used 19 cores and the generator 4, so cores were not the limit. Replicas logged 16 times that storage did not answer.
Our guess is that the stores' caches saturated the one disk, which the mock of S3 shares. We did not measure the disk.

## Full

`--variant full --store-dir /dev/shm/s --warmup 50 --duration 40 --ladder 15000,20000,30000,45000 --every-step --step 10`, at `7d13c929`. **The host withheld 2.9 cores** on average.
At 1,500 queries a second, p50 was 1.6 ms and p99 9.8 ms, on 9.7 cores. Nothing was refused in the warm-up.

| Rate | Served a second | Refused | The generator's lag at p99, ms |
| --- | --- | --- | --- |
| 15,000 | All, at a p99 of 523 ms | 0 | 160 |
| 20,000 | 8,359 | 125,422, and 2,646 failed | 8,067 |
| 30,000 | 9,436 | 206,661 | 2 |
| 45,000 | 9,360 | 362,526 | 4,330 |

Earlier versions held 30,000, so **this may be a regression**. At 30,000 the generator was on time and cores were spare, so the host's stalls may not be the whole cause.
Our guess is that a stall made the router refuse, and that it did not recover under the higher rates. It needs a quiet run beside 0.3.0.

## Catch-up

`--variant catch-up --history-rows 10000 --warmup 25 --calm 5 --duration 215`, at `7d13c929`. Two minutes' backlog of 36 million events cleared 45 s after the restart.
The p99 was 3.7 ms during the stop, 382 ms while it cleared, and 5.9 ms afterwards. Nothing was refused.

## Faults and overload

`--variant faults --stores 4 --queries 6000 --history-rows 10000 --warmup 25 --duration 50`, at `e7cefd3b`: no dashboard query was refused or failed, but the first 10 s had a p99 of 4 to 5 s.

| p99 ms | Leader | Writer | Store | Worker | Router |
| --- | --- | --- | --- | --- | --- |
| Killed | 6.0 | 5.7, with 3,597 partial | 6.1 | 6.8 | 82 |
| Paused | 19 | 23, with 4,518 partial | 7.5 | 5.0 | 5.6 |

`--variant overload --history-rows 10000 --query-capacity 20000 --warmup 20 --duration 5 --surge 8 --calm 5 --overload queries`, at `86691d97`: at twice the capacity it served 26,448 a second at a p99 of 828 ms.
At ten times it served 15,379 at 7.2 s, and was not normal within 5 s. The generator was itself 6.9 s late there. Nothing timed out.
That generator ran short of file descriptors, which `a99ead7b` mended.

At `7d13c929`, the same command served 30,979 a second at a p99 of 545 ms, and then 19,653 at 2.1 s, with the generator 2.0 s late. The cluster was normal within 1 s and 2 s, and nothing timed out.
