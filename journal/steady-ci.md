# Cores for fault tests, and spare time for the simulation

**Problem.** CI took 14 minutes at a load near 60, and failed now and then. A review guessed that the simulation starved clusters that have elections of 250 ms.

**What we found.** `Seeds` used all 32 cores in each of four forks. Linux shares busy cores among sessions, and the replicas of `bench`'s `meta` tests are children of their test.
So they shared one session with the simulation, the analysis, Kafka and every test's JVM, while each detached cluster had a whole share.

A run used 14,300 CPU seconds, by samples of each process taken twice a second, which miss the shortest commands.

| Processes | CPU seconds |
| --- | --- |
| `core`'s tests, with the simulation | 4,950 |
| Nodes with users' JVM flags | 3,800 |
| Light nodes | 2,700 |
| Commands, of which `load`, `backfill` and `export` took 365 | 1,150 |
| `bench`'s tests | 790 |
| Maven, with the analysis | 570 |

The simulation's cost depends on its compiler. These are single runs beside other work, in CPU seconds.

| Seeds | 32 threads, G1 | 4 threads, Parallel | 4 threads, quick compiler only |
| --- | --- | --- | --- |
| 16 | 50 | 28 | 15 |
| 200 | 144 | 94 | 61 |
| 1,200 | | 327, in 55 s | 355, in 90 s |

A mutant loads the product afresh, and most are caught within 30 seeds. So most of its cost was compiling.

**Chosen.**

- Fault tests get three eighths of the cores, and nothing else runs there. Their limits, timing, workloads and seeds are unchanged.
- The simulation sees a quarter of the cores. It and the analysis run at nice 5.
- Mutants are a part of their own, with the quick compiler only.
- The clusters of the tools' tests no longer warm up. They keep users' collectors and heaps.
- `VARVE_CROWDED=1` gives the old fight over the cores, which has found real bugs.

**What failed.**

- *Nice 19, and then 10.* On a machine that other work kept busy, the simulation became the longest part, at 820 to 1,080 s. A mutant's JVM got two thirds of a core.
- *The quick compiler for all of the simulation.* We extrapolated from 200 seeds. At 1,200 the optimizing compiler has already repaid itself.
- *Two forks for the mutants.* They soon had four classes.

**Not done.**

- *Commands in the test's process.* The three that functional tests run most take under 3% of the CPU time, and read their environment, folder and heap limit from the process.
  They are to become jobs of the workers, and their tests will change with that.
- *Scheduling methods and not classes.* `FrozenClusterTest` is now the longest class of `bench`, and grows with each release.
- *Two cores.* `RollingRestartTest` fails there because of [cold starts](cold-starts.md#two-cores-again), and was not run again.

**Every run.** Eight other builds and their clusters shared the machine in these.

| Run | Load | Seconds | Failures |
| --- | --- | --- | --- |
| Before | 65 | 850 | A test that named protocol 4 |
| Nice 19 | 95 | 999 | [N2160](bugs/N2160-rehearsal-skips-a-table.md) |
| Nice 10 | 120 | 1,215 | Four from new changes. One test timed out, since `RawClient` waited 40 ms in each request for a delayed acknowledgement. |
| Mutants apart | 140 | 1,307 | One seed, which the simulation ended while a request was under way |
| Nice 5, four forks of mutants | 110 | 983 | [N2161](bugs/N2161-pause-refuses-small-pushes.md) |
| The same | 100 | Stopped | One from a new change |

**On an idle machine** it passed in 754 s, with 14,000 CPU seconds. 0.5.0 took 805 to 876 s there, with two classes of mutants where there are now four. **The goal of ten minutes is missed.**
The fault tests ended after 324 s, and their 12 cores then idled while `bench` went on until 588 s. The whole-machine tests took another 164 s.
So the next steps are to hand those cores back, and to split `bench`'s longest classes. The simulation and its mutants take 2,800 CPU seconds, and the rest of `core` 1,800.

## With the cores handed back

The fault tests' cores now go to the other parts when they end, and `FrozenClusterTest` is two classes. **Ten minutes is still missed.** These runs were on another host, of 2.3 GHz, with more tests, so they do not show what either change gains.

| Run | Load | Seconds | Failures |
| --- | --- | --- | --- |
| Beside eight builds | 200 to 250 | Stopped after 1,400 | A replica's collection took 540 ms, and an overload test got a 503. We take both for starvation, but did not trace the second. Two seeds showed faults of the simulation's users. |
| The same, with more weight for CI | 100 to 250 | 1,453 | Two tutorials used one table's name, and a mutant's patch no longer applied. A test's doubled batch went unnoticed, probably as it was never stored. |
| Nearly idle | Up to 135, mostly its own | 968 | A change to the shedder broke its test, and was undone. |

In the last, the fault tests ended after 477 s, `core` and the simulation after 655, and the mutants after 721. `bench` then ran one class alone for over two minutes: a class that runs in two parts had two lines in `.ci/times`, and the shorter put it last. Each class now has one.
The next run took 893 s, and found [N2564](bugs/N2564-a-flood-strands-scans.md) and a test of the change that had been undone.
The longest chain is the mutants', whose two largest classes take 650 s each at a low priority. Splitting those is next.

## With archives, joins, Postgres and the standby

One run beside six builds took 1,179 s, and had four causes of failure. Each came from a change whose own tests passed.

| Failure | Cause | Cure |
| --- | --- | --- |
| Six simulation tests | A tick asked the archive rule about a task that the same tick had ended. | The rule looks at the table as the tick left it. |
| `RestoreUnderLoadTest` | The rig's S3 sent no `Content-Range`, from which a restore now takes an object's size. We first blamed `HEAD`, which Varve never sends. | The rig sends it. |
| `RegistrySweepTest` | Two new functions on text had no case. | Each has one. |
| One seed, with a mark "in fair weather" | Resets and lost files replaced the stream's task every 40 to 350 ms, so one router had no sighting for 2.8 s. Its age was a true bound. | **The check is looser:** in unique tables with setbacks, it expects no sighting from a task that lived under 1.5 s. A first version excused any change of task, and a reviewer refused it. The seed is 2181482609115187. [A second review](review-of-tests-for-ages.md) narrowed it again. |

The script that merged work read the status of the last command in a pipe, and so let one branch in unchecked. That branch then failed everyone else's checks for 24 minutes.
A change to `VALUES` also broke `INSERT … SELECT` for a while. The guard tests that run before a merge hold neither the simulation's variants nor the sweep, which is why these were found so late.

## A session for each part

CI refused `c756ea27`, whose code had passed three times. `BenchTest.sendersShareOneTable` found 20 of about 16,000 streamed rows committed after 8 s. All were there at the end, with no wrong answer.

**We did not find the cause.** Fourteen runs with that seed on busy cores had 14,000 or more. The test's Kafka broker and senders are its children, and so shared one session's share of the cores with the simulation and all of `core`'s tests,
while each cluster had a share of its own. We take that for the likeliest cause.

- Each part now has a session, and those without deadlines lower their whole session's weight. With equal weights, the simulation ended long before `core` and `bench`.
- The test counts the rows after the run has settled, against the same limit. It is about what senders deliver, and had been asserting a speed. A reviewer [checked it](review-of-tests-for-ages.md).

Two runs beside eight other builds then passed, in 1,096 and 1,233 s. In the second, these parts used so many CPU seconds, without their detached clusters. `target/test` has a `.cpu` file for each.

| `core` | `bench` | `simulation` | `mutants` | `faults` | `lint` | Building |
| --- | --- | --- | --- | --- | --- | --- |
| 3,300 | 3,030 | 2,850 | 2,550 | 1,600 | 600 | 290 |

That is over 440 s of 32 cores before the clusters' own work and the last phase. **So no schedule reaches ten minutes.** Tests must become cheaper.
