# Chaos on real processes

The simulation has no Raft library, threads, sockets or JVM limits. `bin/varve chaos` covers those.

## Cutting links with no switch in the product

A node listens where it advertises, so a proxy can't simply be put in front of it. These options were
reasoned, not built:

- **A network namespace for each node** needs privileges, and addresses beyond loopback need credentials.
- **Routing rules in one namespace** can't tell which node opened a loopback connection. Dropping
  packets one way also stalls TCP both ways, since acknowledgements stop.
- **A wrapper around the RPC client** would need its own main class, so `bin/varve start` would go untested.

What was built: every node uses one host name, and `jdk.net.hosts.file` resolves it to a different
loopback address in each JVM. A call to another node's port there reaches a proxy for just that pair.
It can hold one direction's bytes and deliver them late. It can't cut a node off from Kafka or from a
directory of objects.

## Episodes, not a stream of faults

With faults at random times, almost any failed query has an excuse. So each episode starts on a healthy
cluster, and its kind says what it excuses. That costs speed: about 15 faults a minute.

## Bugs found

| bug | found by | fix |
| --- | --- | --- |
| A node that missed the last commit before an outage asked only replicas for it. With none reachable, routers and stores stayed apart, and every scan was ad hoc. | Reading the feed's code. The first quorum losses did not hit the window, so the episode now cuts a node off first. | It takes the timeline of a peer that has stopped ahead of it. |
| A query with a costly regular expression held a shared scan thread for a whole piece of 131,072 rows. After a flood of 4,600 with a 20 s timeout, the store was still scanning 30 s later. | `OverloadTest` | A scan that overruns its stint starts again on other threads. Function calls check the deadline, which counts from arrival. |
| The first fix was not enough: each query of the flood still took a first stint on the I/O thread. | The same test | While slow scans queue, a select that was slow before goes straight there. |
| On two slow cores, with no fault, replicas held six elections and both writers lost their leases. Answers were stale for over 5 s. | A short run pinned to two cores of a virtual machine | Leaving the optimizing compiler to stores alone was not enough: both seeds still failed. With a 1 s election timeout and a 4 s writer lease as well, both passed with no needless election. `up` does both on two cores. |
| Grouping by 64 KB strings ran a store with a 700 MiB heap out of memory instead of failing the query. | `OverloadTest`, after group keys moved into one array that doubles | A scan may hold at most an eighth of the heap, and the strings that functions build count too, and are dropped after each batch. The cause was reasoned from the code, not seen in a heap dump. |
| `-Xmx` below the computed soft heap limit stopped a node from starting. | The first run | The limit follows the heap in use. |

A worker with a 300 MiB heap ran out of memory while it replaced two tables' hours of about 780,000 rows.
[The cause](big-rewrites.md#running-out-of-memory) was found later.

The memory limit's bug was first blamed on the flood of queries, by misreading the order of the
failures. Seven runs of the flood alone passed before the whole class was run again.

A cold start on four cores broke a check before any fault: three answers lacked events that had been in Kafka for
5 s. [Cold starts](cold-starts.md) tells what was done.

One test was wrong. The test of abandoned allocations expected queries to drop a dead writer's live
rows as soon as `/v1/status` showed no pending segment. Status reads the feed, and queries may be a
second behind it, so the test now waits for the exact rows.

## Power loss

Three replicas ran on three virtual machines. A fourth kept its power, and ran SeaweedFS, the other
roles and eight producers. Each replica lost power once by itself, and then all three did together,
three times: they were killed within 0.25 s of each other, and their unsynced writes were dropped. The
last time only two came back. A file written without a sync was gone after each of the joint cuts.

All 27,452 acknowledged batches were there exactly once, and `verify` was clean. Appends paused for
1.2 and 1.5 s when the leader lost power, and 6.9, 6.8 and 9.6 s when all did, restarts included.

`PowerLossTest` repeats this on one machine, and also cuts the power under the directory of objects.

## Three runs that failed

Three of nine long runs at cc0f173 failed a check. Their records were cut short when we copied them, so this is read from the nodes' logs.

**Seed 203.** Three stale answers at commit 29,871 lacked rows that had been committed over 5 s before. A one-way partition and a paused leader had
stopped the log at about commit 29,982, some 6 s earlier. The checker holds a stale answer to what was committed 5 s before its snapshot was
*first served*. That assumes that every snapshot is fresh when it is first served. A router that is cut off can move from one old snapshot to a later
one, from a peer or once its wait for stores ends, and we think that it did so here. Promise 4 would then not apply, and the check would be wrong.

We did not change the check on a guess. A replacement that is as strict would hold a stale answer to the rows of its own commit, as
[the audit](../docs/operations/audit.md) does with `WHOLE_SNAPSHOT`, which has not failed.

**Seed 203, shown.** The guess was right, and the check was wrong.

1. We ran the seed again at ce3d4bf and kept its record. It passed, but the same storm came at 946 s: router-2, one replica and two stores went unheard by
   the rest. That router served commit 31,825 until 950.2 s, and then moved to 31,827, which it got from the replica on its side. The other router had
   served 31,971 by then for 4.3 s. The delay is made of timeouts of 2 s: one for the leader, one for the replicas, and two more each time a peer is silent.
   The check allowed 5 s.
2. So we made one peer silent. Routers were cut from the replicas and the worker, and half a second later the stores were cut from the replicas, for 18 s.
   At ce3d4bf this broke the same check in the same way: the routers first served the stores' commit 10 s after it was superseded, and 205 stale answers "lacked" rows
   of later commits. Without the silent worker the delay was 5.9 s from the cut, which commit lag kept just inside the check.

No system could pass that check, short of never taking a newer snapshot from a peer. A stale answer is now held to what was committed 2 s before the last
query that got an unmarked answer from its commit or an earlier one, which is what the mark promises. Both rules ran side by side in the second experiment:
884 probe groups failed the old one and none the new. For a snapshot that was served fresh, which is nearly all, the new floor is at least 3 s tighter. It is looser only for
a snapshot that no router ever served unmarked. The audit's `WHOLE_SNAPSHOT` holds those to their own commit.

**Seeds 207 and 209.** A few queries got 429 in the second in which the cluster was called healthy after every node had been killed. In 209 that was before the next
fault. Three stores and two routers had just warmed up at once on 8 cores, and those warm-ups overran their time, since each closed its made-up
broker too early (fixed in fe118e7). Queries had queued all the while. That fix was not enough. With it 209 passed, but 207 had 13 such refusals, again
in the last second of a blackout's recovery. Nodes report ready while the queue that built up meanwhile is still there.

## Totals for the first release

Ten runs with different seeds, on several commits of one day, with 2,000 or 5,000 events a second for
each table and decks that favour storms and quorum loss. Seven shared a busy 32-core machine, and three
each had a 4-core virtual machine. One had five replicas.

| | in all |
| --- | --- |
| Faults | 1,185 in 387 episodes: 387 kills, 222 pauses, 208 wipes, 160 rollbacks, 96 partitions, 105 one-way partitions and 7 Kafka restarts |
| Replaces | 2,995, which upgraded 16,660 pending segments and carried 19,641 appends |
| Handoffs | At least 24,560 commits of live rows, beside 75,477 pushed batches |
| Answers | 717,081 queries, none answered wrongly. 10,535 failed, all during episodes that allow it. |

At cc0f173, seeds 201 to 210 ran with `--faults 110`, each on a virtual machine of 8 cores. Seed 204 was stopped before its end. The other nine
had 1,021 faults, 4,674 replaces, 36,844 upgrades, 38,787 handoffs and 1,900,864 queries, and lost or doubled no row. **Three of the nine failed a check.** [The section above](#three-runs-that-failed) has the causes.

| Seeds | What broke |
| --- | --- |
| 203 | The check of stale answers was wrong for a snapshot that a router took late from a peer, and has been replaced. |
| 207, 209 | A few queries got 429 just as the cluster was called healthy after a blackout. At 46f6d8f, after a fix to the warm-up, 209 passed and 207 failed in the same way. |

On three replicas with a virtual machine each, power was cut under each in turn, and three times under all, dropping unsynced writes.
All 27,452 acknowledged batches were there exactly once. [Power loss](#power-loss) has the method.

## Runs on the new serving layer

Eighteen runs at 75a8d56, each on a virtual machine of its own. Seventeen ended, with 1,191 faults. None lost, doubled or mixed a row.

| Seeds | Cores and load | Faults | Result |
| --- | --- | --- | --- |
| 207, 301, 303 | 8, the default | 310 | Every promise held. 207 had failed in the release. |
| 302, at Amazon's latency with cuts from storage and of a router | 8, the default | 33 | Every promise held. |
| 422 to 424, 426 to 433 | 4, the light load | 701 | Every promise held. |
| 203 | 8, the default | 104 | **Four queries got 429** in the half second in which the cluster was called healthy after all three stores had been wiped or killed. Not fixed. |
| 102 | 3, the default | 43 | **Failed:** queries timed out before the first fault, and stale answers lacked rows 5 s old. The release fails it too. |
| 425 | 4, the light load | | Stopped unfinished after 19 minutes, on a machine where a node took 25 s to start. Its answers were not checked. |

## One injector

Chaos runs and [the audit](the-audit.md) had grown apart. Each had its own code to strike nodes and copy disks, to wait for health, to try writes without quorum, to list promises and to report.
Both had to keep every episode, and seeds 102, 203 and 207 their schedules, limits and load. These options were reasoned, and only the last was built:

| Option | Verdict |
| --- | --- |
| Play the chaos script under the audit's own clients | The least code. But the load is no longer the one that those seeds failed under. |
| Run the audit on the bench's load and checker | Loses the one model of the rows that shares nothing with the product's authors. |
| Let the bench depend on the audit | The benchmarks and scripted tests need the rig's process control, so it would still exist twice. |
| Let the audit depend on the bench, and move chaos into it | Chosen. A test keeps the audit's own clients and checks from importing more than the rig. |

There is now one `Saboteur`, `Watch`, `Episodes`, `Promise`, `Verdict` and `Report`. Where the two differed, both got the union: health asks every router for its status, and without quorum both try
a direct append and a lock. The audit's broker is now the rig's.

Some things remain in two forms, because they are different tests. There are two loads, each with its model of the rows, and two decks. Links are cut by proxies that hold bytes, or by routing rules that
refuse them; the proxies would have to carry a full load. Storage is the rig's stand-in or SeaweedFS. We did not put the audit's checks of marks on the bench's load, since that would change the seeds' limits.

`Script` draws the same numbers in the same order. With stubs in place of the cluster, the old and the new script made the same calls and waits for 110 faults of each of the three seeds.

## On the final code

Each run had a virtual machine of 8 cores to itself, and the default load. Every check held in all 44 that started.

| Commit | Seeds | Faults |
| --- | --- | --- |
| d80c22a5 | 501 to 520; 203; 207; 102 on 3 cores | 1,225 |
| 1453f5d8 | 601 to 622, but for 609, whose Kafka found its port taken | 1,021 |

Seed 102 is not safe on 3 cores. At 0039b93f it passed on one machine, and on a slower one 37 queries timed out in the cold start and a blackout took over a minute to recover from.
