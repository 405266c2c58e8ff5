# Why a cold writer was slow

## The problem

On [separate machines](where-the-time-goes.md), 48 writers needed 47 to 67 s to read their first row, and a backlog was gone 4 to 12 s later. Sixteen JVMs shared 8 cores, and compilers took half.

We made that on one machine. Kafka held 12 million clicks in 16 partitions, which is one machine's share of two minutes. Sixteen writers were started at once by `varve node`, with TLS between nodes and an S3 server, on 8 cores of a crowded Intel machine.
Other nodes ran on other cores. Each run checked the table's count and a sum.

**The writers took 330 CPU seconds, of which rows were about 50.** So the time was the start's CPU, divided by the cores. The limit is those 50 s and 16 bare JVMs, or about 7 s.

## What was wrong

1. **`varve node` never had a class cache.** Only `up` made one, and the container's image did not.
2. **The cache would hardly have helped.** Its training used neither TLS, S3 nor LZ4. A deployed writer loaded 2,500 more classes from jars, and spun 1,300 lambdas.
3. **The optimizing compiler optimized the start:** 105 s, mostly before any row was read.
4. **Each writer rehearsed for its whole limit of 10 s,** since it got so little of a core, while real rows waited.
5. **The cluster's key took 0.4 s to open.** Its password is public, yet it was hashed 10,000 times for each of three parts. Netty does the same again with stores that never leave the memory.
6. The JVM that only works out a node's flags took 1 s.

## What each change gained

Each row is one run. CPU includes that first JVM. Times are from the start.

| | First row, s | All partitions, s | Cleared, s | CPU, s | C2's part |
| --- | --- | --- | --- | --- | --- |
| Before | 26.9 | 38.4 | 45.7 | 357 | |
| With the old cache | 31.0 | 37.6 | 43.8 | 339 | 113 |
| And no rehearsal | 22.9 | 26.9 | 38.2 | 298 | 96 |
| And C2's thresholds ten times as high, with less inlining | 15.8 | 22.7 | 29.1 | 223 | 32 |
| In place of that, no C2 (not kept) | 15.1 | 18.3 | 24.4 | 188 | |
| All that was kept, but without `varve prepare` | 14.9 | 19.9 | 26.9 | 204 | 19 |

Old (23ce6fd9) and new then ran alternately. The new side also has [packed records](row-cost.md#packed-records).

| | Old | New |
| --- | --- | --- |
| First row, s | 29.5, 29.6, 30.1 | 9.1, 11.0, 9.9 |
| All partitions, s | 34.2, 38.3, 37.2 | 13.8, 13.8, 15.4 |
| Cleared, s | 42.6, 43.4, 42.7 | 20.8, 24.4, 21.6 |
| CPU, s | 334, 335, 330 | 154, 181, 163 |
| Two writers in place of 16, one run: first row, cleared, CPU | 12.1, 18.1, 70 | 4.8, 10.4, 38 |

The key's change was not timed by itself. By the profile it is worth 0.15 to 0.25 s a writer. Keys that were made earlier open as slowly as before.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| Should `node` make a missing cache? | No. It says so, and `varve prepare` makes it, as the image's build does. | It takes 30 s and two heaps of 1 GiB, which a restarting store or a small container lacks. |
| No optimizing compiler for writers? | They keep it. | Without it, encoding files took half as much again even in this short run, and TLS and S3's signatures lose the processor's instructions. |
| The cache's method profiles? | Still off, and not tried again | They save interpreting, and the time went to compiling. See [the first try](cold-starts.md). |
| Delete the writers' rehearsal? | It is skipped while a task lags, inherits or has no writer. | In a calm rolling restart it still keeps a new owner from being silent. A writer that looks just after another has taken the tasks may still rehearse. |

A cache holds only for the order of the jars in its training, and its name followed their times to the millisecond. An image keeps neither, so nodes now take the order from a file beside the cache, and times count in seconds. No image was built to check that.

## What stands in the way

A writer still takes about 10 CPU seconds here, of which 2.6 are rows. The rest is spread out.

| | CPU s, each |
| --- | --- |
| C1, for Jackson, method handles, collections and Kafka's client. No package has a tenth. | 1.5 |
| C2, now four fifths for the rows' own code | 1.3 |
| The main thread. The JVM takes 0.7 s to link the cache's 18,700 classes, about half of them for other roles. | 1.2 |
| The I/O thread, with the JDK's TLS before it is compiled | 0.9 |
| The first JVM | 0.7 |

A cache for writers alone and a native TLS library might each save 0.4 to 0.8 s. Neither was built. **Each JVM must compile the rows' code for itself, so two wide writers beat sixteen narrow ones on the same cores.**

## What it costs

The training now takes 3 s longer, and the caches 250 MB where they took 195. Every node links 4,400 more classes at its start.

With the higher thresholds, code that runs once for each chunk is optimized after hours, not minutes. Four writers of one cluster each read 6,250 events a second for ten minutes, two with either setting.
Those with the JVM's thresholds took 42.8 CPU seconds in all, and 2.3 to 3.1 in each of the last four minutes. The others took 37.8, and 2.7 to 3.0. So a light writer may be a little dearer in the long run, which was not measured.
