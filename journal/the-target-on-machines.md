# Three million events and 15,000 queries a second

The machines are those of [docs/scale.md](../docs/operations/scale.md), which now has [later runs](lanes-on-machines.md). The target was missed. This is what stood in the way, in the order in which we met it.

## Runs at the target

All had 32 machines of 8 cores, 480 tasks, and 40 s timed after 50 or 60 of warm-up.

| Build | What differed | Refused | Timed out | Segments at the end |
| --- | --- | --- | --- | --- |
| 7417969 | The load began while the stores were still starting. Volume servers had 2 cores. Not checked. | 6% | 155 | |
| The same, warm | A volume server was saturated, and so was the generator. Not checked. | | 37% of those sent | |
| d5ed1e24 | Volume servers of 6 cores | 565 | 0 | 48,500 |
| 30e7c30e | [Backlogs in turn](#moves), a result for late fresh rows, a new admission rule | 9% | 0.6% | 7,595 |
| 52df8a4e | A rest after two moves, and a fix to that rule | 13% | 14% | 117,944 |

The spread between the last three is wider than any change in them explains. The cluster is on an edge, and which side a run falls on is partly luck.
We cannot say that the later builds are no worse.

## What stands in the way

**Object storage.** The filer was at 90 to 94% of its 8 cores in each of those three. A task uploads an object a second, and each worker reads a range of every object, since each owns
some of the late hours in it. That is up to 480 PUTs and 1,900 GETs a second before any store fetches anything. When merges lag, tails hold 8 s of rows and not 2, every query
pays for that, and at last stores spill each append to its file, which is 480 more GETs a second for each store. That loop is the collapse of the last run: stores lost their sessions, and
answers were 17 s late. With half as many tasks and workers there are a quarter as many of those reads, and 16 machines had no trouble.

| Option | Verdict |
| --- | --- |
| One object for each writer process and second | Not built. It divides requests by 60 here, and by nothing where each task has its own process. Tasks would have to commit together. |
| One worker takes all of an object, and a second merge gathers each late hour | Not built. One GET for each object, but as many thin merges again for each worker. |
| Workers fetch fresh rows from writers, as stores do | Not built, and the most promising: writers already hold them for 5 s. A merge would then no longer prove that the object can be read. |

**Fresh rows under queries on all keys.** Of four stores' samples in the last run, 24% read tail blocks and 6% named them, after [cuts were shared](shared-cuts.md). About a quarter of the reading was testing
each row's slot, since a store is asked for half of what it holds. Each store gets all 600 such queries a second however many stores there are, so this mix cannot scale linearly:
8 machines held 10,000 queries a second or more, and 16 held 15,000.

The result for late fresh rows, and hashing tags when a block is built, went in after d5ed1e24. Naming fell from 6.6% to about 6%, which is within the noise. Reading did not fall, but tails were longer.

## Moves

A move made a store fetch 6 s of its share from all tasks at once: about 130 MB from each writer, ahead of the chunks that share its connections. We reasoned that this was why
54,000 answers were marked partial at one move, and a standby now asks each writer for one task at a time. It did not cure it: the next runs had 50,000 to 110,000 at each move.
On 16 machines, with CPU to spare, the first 20 s had 8,400. So the doubled intake itself is the likelier cause, and narrowing a replica in place would be the next step.

In 30e7c30e the leader moved shards four times in 80 s, the last time for a store at 1.95 times the mean. Each move skews the scan times that call for the next. Two moves are now followed by a rest of 90 s.
The next run had two, and collapsed for the other reason.

## Wrong guesses

- That polls would be the cost at 480 tasks. They were 4 to 5% of a store.
- That the stores' CPU was the limit. They averaged 4.5 of 8 cores, and tunnels took another 1.2.
- That the rig's object store was big enough, twice.

## The figures that the manual gave

Each row is one run on a new cluster, with eight volume servers and stores of 14 GiB.

| Machines | Commit | Events a second, tasks | Queries a second | p99 | Refused, timed out |
| --- | --- | --- | --- | --- | --- |
| 8 | `2a567fa1` | 750,000, 120 | 10,000, the top step | 45 ms | None |
| 16 | `d6ff5ae0` | 1,500,000, 240 | 15,000; 20,000 | 27 ms; 237 ms | None |
| 32 | `d5ed1e24` | 3,000,000, 480 | 15,000 | 1.3 s | 0.1%, none |
| 32 | `30e7c30e` | The same | The same | | 9%, 0.6% |
| 32 | `52df8a4e` | The same | The same | | 13%, 14% |
