# Keeping compiled code

**Problem.** A store and a router rehearse 20,000 queries before they join. Yet after a load of 204 s, the first 6 s of `full` cost the store's compilers 14 CPU seconds, the router's 4, and the 48 writers' 24.
Earlier entries put that down to branches that the rehearsal had not taken.

**Cause.** The JVM had thrown the code away. Since JDK 20 it unloads compiled methods that have not run for some collections, and it sets that number by how soon the code cache would fill at the recent rate.
A warm-up compiles 2 MB a second, and the JVM goes on believing that rate for minutes. So with the cache 15% full, code lasted for two collections.

The JVM's log showed it (`-Xlog:codecache,jit+compilation=debug,deoptimization=debug`). In the first 4 s of queries, a router optimized 391 methods again, and only 10 had made a wrong guess. Each writer compiled 1,321 again.

**Fix.** `-XX:NmethodSweepActivity=0` for every role. Code that has been replaced, or whose class has gone, is still freed.
The cache is 240 MB of addresses for every node, since one with only the quick compiler would have 48. The fullest that we saw held 39 MB.

## Figures

These are the methods that were compiled again in the first 4 s of queries, in one run before and one after. They had `--variant full --events 50000 --history-rows 20000 --writers 6 --partitions 6 --meta 1 --queries 1000`, on 10 cores.

| | Before | After |
| --- | --- | --- |
| A writer | 1,321 | 9 |
| The router, by the optimizing compiler | 391 | 15 |

The second run's cores were shared with other work, which held its compilers back, so its latencies cannot be compared. It refused 104 queries.

Below, each column is **one run** of `bin/varve bench --variant full --history-rows 20000` on 32 cores. The machines differed, the second's host was busy, and it also had [other changes](first-queries.md). So this shows the direction, and no exact gain.

| CPU seconds in the first 3 to 4 s of queries | Before, Intel | After, AMD |
| --- | --- | --- |
| The store's compilers | 11 | 4 |
| All of the router, of which compilers had been 4 | 6.6 | 3.4 |
| The median of the second and third seconds, ms | Not kept. Their mean was 670. | 17 and 5 |

The loss came and went with the timing of collections. After a load of 92 s, the router and the writers had lost their code, and the store had not yet. That may be why
[equal runs of 0.6.0](figures-of-0.6.md#the-standard-ladder) had warm-ups with a p99 of 155 and of 3,255 ms, but we did not show it.
It is no matter of first starts alone: the code of a backlog, a replace or a failover also rests for minutes.

**Cost.** Code that never runs again stays in memory. That was 6 MB in a light writer.

**Wrong guess.** With the code kept, we expected the compiler's wrong guesses to be next. `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` halved the store's compiling, but its scans took half as long again, and 1,089 queries took over 150 ms, against 703 and 1,019. That was one run, on 10 cores and with windows that ended before the newest rows.
