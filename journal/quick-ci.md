# The whole suite in under ten minutes

**Problem.** `.ci/run` took 26 minutes on 32 cores, so it was seldom run, and two of four submissions failed in it. Modules ran in turn on four forks, after their
analysis. `bench` alone took 21 minutes. Every test cluster sized its heaps and threads for the whole machine, so more forks did not fit in memory.

**Chosen.**

- `bin/test` compiles once without analysis, in about 25 s. Then four runs of Maven go side by side: the analysis in a folder of its own, and each module's tests, on 12, 4 and 1 forks.
- Surefire's `balanced` order starts the longest classes first. Its file of statistics is written from `.ci/times`, since a fresh clone has none.
- Most clusters use the [launcher's](launcher.md#profiles-in-place-of-rules) `test` profile. It changes the JVM alone, and no lease, election or commit period.
  Tests of load, warm-up and memory, and the chaos run, keep what users get, so ZGC and the optimizing compiler are still tested.
- Each JVM claims a block of 250 ports and hands them out in turn. A wait fails as soon as a node dies, and a failed test keeps its folder.

**Measured** on 32 cores, while seven other builds and clusters shared them. The load average was between 100 and 160 for most of each run.

| Run | Time | Failures |
| --- | --- | --- |
| `bench` alone, before the change, on 6 forks | 737 s | 1: no room for 1,200 ports |
| Everything | 557 s | 3, below |
| Everything | 634 s | 1, from a change to SQL |

The analysis took 90 s by itself, and used to come before the tests. The suite's processes use about 10,500 CPU seconds, so 32 cores need at least 5.5 minutes.

| Processes | Count | CPU seconds | Each |
| --- | --- | --- | --- |
| `core`'s tests, mostly the simulation | 4 | 2,230 | |
| Replicas, light | 266 | 1,600 | 6 |
| Stores, standard | 29 | 1,180 | 41 |
| Stores, light | 100 | 390 | 4 |
| Other standard nodes | 70 | 1,560 | 22 |
| Other light nodes | 219 | 940 | 4 |
| Commands of `bin/varve` | 502 | 950 | 2 |
| `bench`'s tests | 12 | 860 | |
| Kafka, and formatting its disk | 45 | 450 | 10 |

The standard nodes do the heaviest tests, so the two rows of stores overstate what the profile gains.

**Not done, and why.**

- *One Kafka and one cluster for each fork.* All brokers together are 4% of the CPU time, and about half have settings of their own or get killed. A light cluster starts in a few seconds.
  Sharing would gain seconds, and let one class's failure spread to the next.
- *Long leases for tests.* They would change the timing of fault tests.
- *A block of ports by the fork's number.* Three runs of Maven each have a fork 1, and two people can share a machine. A claim by a listening socket needs no agreement.
- *Seeds for the S3 server's latency and the audit's choice of a router.* Many threads draw from them, so a seed would not repeat a run.
- *Maven's `-T`.* It starts a module only when those before it have finished their tests.

**What the load showed.**

- [N300](bugs/N300-leader-exits-on-a-full-disk.md), a real fault that a quiet machine had hidden.
- `RestoreUnderLoadTest` lost a connection. We suspected the router. The innermost cause was the JDK's HTTP client: its pool took a quick answer for stray bytes on a connection
  that it had just handed out again. The test now counts a batch with exactly that failure as not acknowledged. Other tests can still meet it, though they ask far less often.
- Two tests waited in vain for a stream's rows, and it looked like a stuck writer. Their producers had never delivered them. A new topic is listed before its leader serves it,
  so a first batch was refused while the second got in, and the first was then out of sequence for good. `createTopic` now waits for every leader.
- `StorageFaultsTest` took every object's key to have eight characters, and waited for ever when the worker's session was the tenth.
- [N302](bugs/N302-reset-in-place-of-a-refusal.md), a reset in place of an error.
- `RerunsTest` once counted 10 rows in a copied cluster whose files had been deleted, where it expects them to be unreadable. We guessed that the copy had asked the original's stores,
  but a copy keeps no session, even with leases of 40 s. Further tries did not repeat it, and its folder was gone. The cause is unknown.

**Next, if it grows.** The tests of replicas alone start them without the class cache. `BrokenRulesTest`, `RerunsTest` and `RestoreTest` are the longest classes, and would have to be split.

## Clusters of full size run last

`ChaosTest` failed in several runs of CI, and in none of the eleven that we made to find out why, four of them beside stalls of the CPU and the disk. The logs of one failed run explain it.

| Time | What happened |
| --- | --- |
| About 0 s | `RollingRestartTest` starts nine nodes with the standard profile, and five of them warm up. The chaos run's only fault, a restart of Kafka, is over. |
| 3 s | Its queries of 23 to 724 rows take 1.1 to 1.2 s each. |
| 4 s | Its followers miss the leader, which loses term 5. |
| 8 s | The same replica leads again, in term 8. Ten answers in between are marked stale, and lack rows that are 5 s old. |

No row was lost or doubled, and no unmarked answer was wrong. It is [K13](bugs/K13-stale-for-want-of-cpu.md), a starved leader. The same run's warm-ups got through 0 queries in 15 s, and its first elections took 18 and 20 s.
Linux shares busy cores equally among sessions, and each detached cluster has its own. So a dozen clusters get under three cores each, while the launcher sees 32 and chooses the threads and the timing for those.
On three real cores it would have chosen light JVMs and elections of a second.

| Option | Verdict |
| --- | --- |
| The `test` or `small` profile for these tests | It changes a fault test's timing, or leaves users' JVM flags untested. |
| Cores of their own, with `taskset` | The other tests would be starved more, and on four cores the launcher changes the timing. |
| `nice` for the others | It counts only within a session. |
| Run them after the others, four at a time | **Chosen.** Their limits, timing, workload and seeds are unchanged. |

That takes the starvation out of CI, and not out of the product. K13 stays open.
