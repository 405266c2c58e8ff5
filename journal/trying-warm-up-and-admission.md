# Trying the warm-up and admission

Someone who had written neither tried [the warm-up](warming-on-traffic.md) and [credit](credit.md) on local clusters with the profile `standard`.
They ran on 8 cores of a machine whose load was 50 to 220, mostly once each. So the times are rough, and only counts are evidence.

**The check.** One producer sent numbered batches. An admin and two tenants asked up to 150 grouped queries a second. Each answer had to show exactly the caller's keys,
and for each of them the count and the sum of one prefix of the batches. Unless it was marked, that prefix had to hold all that was acknowledged 5 s earlier.
No answer was wrong, and each cluster ended with exactly the acknowledged rows.

## A first start had no warm-up

Without the made-up cluster, a new cluster refused over 42,000 of 180,000 queries, against at most 62. Nor did anything protect the first nodes of an upgrade from 0.5.0, or a lone router.

| Option | Verdict |
| --- | --- |
| `up` sets `rehearsalMillis` under `standard` too. | It misses `varve node`, Kubernetes and upgrades. |
| A store rehearses unless it has saved scans. | An empty disk beside a warm copy would rehearse too, which had cost seconds of p99 on a busy machine. |
| It joins, and rehearses if it finds no copies. | It would hold a lease and take rows while its cores are full. |
| **Before it joins, it asks a replica for its peers, and those for their traffic.** | Kept. It costs one more fetch of the timeline. |

Only the last was built. With no traffic, a node now starts exactly as in 0.5.0, so `rehearsalMillis` is gone and the profiles are as they were.
The price is that an idle node again takes 10 s longer to start. We did not time a heavy first start again ourselves.

## Light traffic made a long warm-up

At 100 queries a second, two stores copied for 13 and 10 s. A trace of one's trials had 50, 104, 66, 59, 7 and 1 slow copies.

- A round's 20 copies ran 8 at once, though the originals had come one by one. They made each other slow, and one pause made 8 slow. A round now has one lane for 16 copies, up to the same 8.
- Half a percent of 200 copies is one. A trial may now have 8 slow copies besides its share, which changes little at thousands a second.

Each has its own case in `WarmUpTest`. Running the last minute's requests as filler was not built, since their commits go, and repeats only test the cache of results.
Afterwards, three restarts at about 30 queries a second and one at 100 each copied for 4.1 to 4.3 s, on a machine that was less busy. Three more at 150 took 2.0 to 4.1 s. The first trial mostly fails, since it counts the backlog as offered.

**It is not cured where the cores are full.** In a `RollingRestartTest` that we stopped half way, with the machine's load at 200, two new stores on empty disks copied for 6 and 19 s. Their peers were often slow too.

## What reached the disk

The manual says that `recent-scans` holds no text values. We sent 16 kinds of query with marked texts, and searched the file. No literal was in it, but **a row's value was**:
a join or a subquery puts the other table's rows into the scan's stage, and only parameters were blanked. Such scans are now left out.

A store also wrote the file before an upgrade was finalized. After going back, an erasure by 0.5.0 would have left it. It now waits, which we checked only by hand.

## What held

| Trial | Result |
| --- | --- |
| An empty disk, or a restarted router | No query failed. The router's log of queries had no copies, for a tenant or for the admin. |
| The only peer is killed 2 s into a warm-up | No query failed, and the store was ready 2.4 s later. |
| A lone store, and all stores together | Queries failed with 503 only while no store ran. |
| An erasure through those restarts | It ended, and no file of the cluster had the value. |
| 0.5.0 upgraded node by node, and finalized, twice | No query failed. Half way, 200 heavy queries were abandoned, and left no place taken. |
| 300 heavy queries are abandoned, cancelled by id, or time out | Each that was awaited got its reply. Within 3 s no scan, permit or query memory was held. No light query failed. |
| 200 heavy queries, while a store is paused or killed for 6 s | The same. About 20 were answered, and the others got 429. |

## Leads

- When all stores restart, the first to be needed takes the whole load, cold. The other went on copying for 13 s. Try that at full load.
- When the leader of 0.5.0 was stopped for the upgrade, the next took 4 s and two terms, and 313 answers were marked stale. The manual promises none. In the second upgrade, on a quieter machine, two such changes took 0.6 and 1.4 s and marked none.
- By reading, a leg that the router holds was still sent after its query was cancelled. The store remembers 4,096 cancelled queries, and we saw no such leg run on.

## Changed tests

- The simulation's producer let any duplicate call any of its rows filtered. It may now do so only for as many as an erasure has taken from that batch.
- The ledger excused a failed load in any weather. It now does so only in a storm, after ten attempts.
- A user who changes a table as soon as its flush has ended is as strict: rows that the flush makes late still count, and storms keep the dawdling.
- `BrakeTest`'s restart keeps its limits, and now has the warm-up that replaced the slow start. With `warmUpMillis=0` a restarted store has neither.
