# Fetching without threads, and what did not help the page pool

**Problem.** Beyond their caches, stores spent their cores on fetching. A range read held two threads, one in the SDK and one that waited to repeat it.
Each request also evicted for itself, and 12 to 45 threads waited for the cache's lock.

Every figure here is from 8 cores of a machine whose load was 80 to 250 on 32. Trust counts and CPU time, and not latency. Nothing here was timed on idle cores.

## The client

| Option | Verdict |
| --- | --- |
| A socket and a signature of our own | A prototype took 50 to 90 µs, but had no TLS, renewed no keys, and still held a thread. |
| The AWS CRT, or the SDK's asynchronous client | Not tried. The first brings a native library, and the second keeps the SDK's pipeline. |
| **Netty, with the SDK's signer** | Chosen. The project had both. |

`S3Ranges` has no settings. It copies the host, path, region and keys of the SDK's latest successful read, and leaves one read in 10 s to the SDK, so that those are renewed.
Anything but a whole 206 goes to the SDK, which alone backs off, repeats, and tells a missing object from an outage. After a refusal the SDK gets all reads for a second.
Proxies and S3 Express always use the SDK.

This is the client's CPU for a read from SeaweedFS, without the JIT's threads. 64 reads were open, the two clients took turns, and every byte was compared.

| Read | SDK, µs | Netty, µs |
| --- | --- | --- |
| 32 KiB | 513, 477, 471 | 216, 236, 242 |
| 32 KiB over TLS | 414, 477, 453 | 256, 219, 229 |
| 1 MiB over TLS | 3,121, 2,949, 3,084 | 2,286, 2,544, 2,309 |

Alone in its process, Netty took 135 to 152 µs. Signing is about 30% of its Java samples. It has not been tried against Amazon.

`exceptionallyAsync` was a wrong guess: it hands a success to its executor too, so every read took a thread again.

## Trials on `cold`

One store got switches that changed between bursts of 8 s. The commit "Try a ring, less widening, lazier planning and no reading ahead" has them. Each cell gives the store's CPU seconds in a burst and the calm after it.
Both runs had 150,000 rows an hour and 300 queries a second. The first had 720 hours, 560 MB of disk and 62 MB of pages, and a time limit ended it before its answers were checked.
The second had 264 hours, 300 MB and 100 MB. None of its 70,221 answers was wrong, and no burst lost a query on the last day.

| Switch | First run | Second run |
| --- | --- | --- |
| None | 27, 27, 34 | 25, 20, 23 |
| Back to the SDK, whose code was then cold | 42, 39, 34 | |
| Scans that lack over 32 files widen only in rollups | 29, 34 | |
| All scans widen only in rollups | 29, 33 | |
| The first of those, and scans that lack over 8 files read through their thread's own pages (a ring) | 31, 37 | 26, 22, 25 |
| A scan that lacks over 32 files plans without looking into the other partial ones | | 26, 22, 27 |
| The pool reads no pages ahead | | 23, 21, 26 |

**Only the client is kept.** Less widening did not lower the bytes either: 223 to 367 MB a burst, against 261 and 286. An earlier prototype had halved them, on files three times as large.
The ring seemed to end reloads there, but a thread's own pages are not counted as reloads. It would also keep a file's worth of memory for each thread, in no budget.
Caffeine was not tried in place of `EvictionOrder`. It must be told of each hit, and the pool's readers take no lock and write nothing.

**What stands in the way** is that the pool frees memory by unmapping whole files. In a burst, `PagedFile.load` took 50% of the store's CPU: reading 23%, most of it in page faults, `madvise` 15%,
and opening and closing files 7%. The threads that fetch took 21% in all, and eviction from the disk 3%. A store reloaded 3 to 8 GB in 13 s, for 0.3 GB that it fetched.
Reusing memory needs a table between readers and pages. That is the next thing to build.

## Eviction

One background task now evicts while the pages are on their way. Requests wait only when a thirty-second of the cache is owed. **Its gain was not measured by itself.**
In eight dumps of an overloaded store's threads, five had nobody waiting for the cache's lock, and the others 1, 12 and 113. The task was running in six, so it may be a limit on a slow disk.
Each dump had about 16 threads waiting for their wave's own lock, under which pages are loaded.

At first a commit's load waited for its own room. In the simulation, where that task is as slow as a request, a backlog then missed its minute. Now it waits only if a sixteenth is owed without it. That seed is close to its limit: it had 4 s to spare before this work, and has 3 now.

## `month`

Its disks held 1.65 hours, under half of what its queries keep reading. They now hold 13, and `--disk-hours 1.65` keeps the old ratio as a test of overload.
Stores report their working set: the pages that were read twice in ten minutes. For whole files it counts the pages that were in memory. It reads low while queries are being refused.

These are single runs of one store with 60 million rows an hour and a disk of 2.2 hours, for 20 s at 750 queries a second, after only 30 s of warm-up. The second also has the new admission. No answer was wrong.

| | Refused; timed out, of 15,000 | Answers that fetched; their p50, ms | Requests a second | Store's CPU, s |
| --- | --- | --- | --- | --- |
| Before, at a load of 50 | 1,921; 0 | 835; 736 | 1,520 | 70 |
| After, at a load of 120 | 2,308; 17 | 1,165; 1,644 | 1,677 | 58 |

So it used less CPU and lost more queries, and both runs miss the goals. Four stores with 13 hours overloaded the 8 cores, and half of 400 queries a second were refused.

**Rows that once showed 27 s late** were not reproduced. In that run, replicas logged that storage did not answer, while stores wrote 441 MB a second to the mock's disk. Reading the code gave two ways from a stalled disk to late rows, and both are closed:

- The mock renamed and deleted files under the lock that every request took. This one also explains the replicas' logs.
- A commit's files evicted for themselves, behind all queries' evictions, and a store shows a commit only once it has loaded them.
