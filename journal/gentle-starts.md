# A zone that starts beside the others

**Problem.** `audit/run --zones` failed with 15,608 queries over a second after a zone's kill, and with a p99 that a roll tripled. We did not know how much of that was the cluster's
handling of a loss, and how much the machine that all three zones share.

**Method.** A scratch build logged each query and leg over 100 ms, each gap in a router's epochs, and each slow load of a store. It also shortened the episodes to 15 s, and rolled zones to the same release.
`bench/where/record.py` sampled every thread. The runs had 60% of the load on 20 cores of their own, and **each figure is from one run**.

## Where the time went

| Seconds | Worst second's p99 | What queries waited for |
| --- | --- | --- |
| Calm | 3 to 10 ms | |
| The kill, the election, and the heirs' start | 11 ms | Nothing. The leader was back after 0.6 s, the writers' sessions ended after 2.7 s, and no answer was older than 4.4 s. |
| The first two of the zone's return | 582 ms | A core. Each of 15 launchers had the weight of the whole running cluster until it had read its cluster's file. |
| The nodes' own start | 18 ms | |
| The five after the nodes listened | 322 ms | A core. Nodes took their usual weight once they listened, but stores and routers [now warm up after that](warming-on-traffic.md). |
| A silent cut | 20 ms, and one query of 1,075 | That one had `minCommit`, and waited for [writers that could not answer](bugs/N4660-a-silent-writer-is-awaited-again.md). |

So the loss itself costs queries nothing while cores are free. No slow query waited for a cold copy, a leader or a backlog. The first failed audit also had slow queries right after the kill, which we could not reproduce.
Its p99 was 64 ms even in calm, against 6 here, so we infer that its host withheld cores.

## Options

The limit is a start on other machines, which costs nothing. A zone's start takes about 165 CPU seconds at this size, most of them for compiling.

| Option | Verdict |
| --- | --- |
| A low weight alone, for longer | Not enough. While the weight was low, the p99 was still two to ten times that of calm, since no core was idle for a thread that woke. |
| `SCHED_IDLE`, or `nice` | Reasoned. Without privilege neither can be undone, and neither counts between sessions. |
| Start the nodes one at a time | Reasoned. It needs a lock among launchers, and one store alone can fill the machine. |
| **A low weight and few cores, until the node is ready** | Chosen. Both can be undone without privilege. |

The cores are spread out, because Linux looks for an idle one near the thread's last, and on a busy machine gives up soon. That is reasoned from the scheduler's code.

| A starting zone has | p99 from the kill until it is back | p99 before a roll, and in it | A rolled zone is ready after |
| --- | --- | --- | --- |
| A low weight until it listens | 283 ms | 6 and 175 ms | 18 s |
| A low weight and a third of the cores until it is ready | 10 ms | 9 and 23 ms | 22 and 25 s |

The first row rolled one zone, and the second two. The second also had the fix for silent writers, and its nodes kept their compiled code. **It still missed the goal** that a roll at most doubles the p99.
Most of that came from three seconds in which the launchers ran at full weight on their third, beside an election. So the script now lowers the weight before any JVM starts, and the share is a quarter.
**That last form has not been timed.** In both tries other work had filled the machine, and left the cluster about four cores.

The margin will be thin. About one query in 200 has `minCommit`, and waits up to 60 ms for its epoch, so the calm p99 is nearly the others' p99.5.

## Costs

- A zone is ready later: see the table. After a stop of all zones, an idle machine also starts them on a quarter of its cores. `up` is not slowed.
- A starved router once took its peers for idle, since it had not read their replies in 2 s, and rehearsed for 20 s as a new cluster's does. A store might have skipped its warm-up. They now ask up to three times.
- None of this reaches `varve node`.

## Wrong guesses

- **That the drain's moves were the roll's cost.** A stopping zone's shards go to the other stores, and come back half a minute later. With 15 million rows that hardly showed. With a large history it may.
- **That the surviving copy would be cold.** The third zone's router asks both copies, so both are warm.
