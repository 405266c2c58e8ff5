# 300 processes on 32 cores

## Problem

240 writers, 45 stores, 6 routers, 4 workers and 5 replicas should hold the standard load on one machine.
They do not, though [280 writers and 8 stores do](#the-second-round). Each row is one run on an otherwise idle machine with 32 cores and thinned history. Cores are
from a sample of 12 to 15 s, taken after the warm-up unless the run had not got that far. In every run
most queries got no answer in 10 s, so these are the costs of a collapsed cluster, not of a working one.

| run | largest costs, in cores |
| --- | --- |
| As it was, with chunks of 100 ms | Writers' live polls 3.1, stores' compilers 2.9, their ad hoc images 1.8, writers' compilers 1.8 |
| Chunks of 500 ms, log entries of 25 ms | Stores 14.1, of which the optimizing compiler 3.5. Writers 5.9, and they lost 357 sessions. |
| The same, stores without the optimizing compiler | Stores 12.0, writers 11.8 |
| Chunks of 500 ms, leases of 15 s, queries raised from 15 a second | Writers 11.3, stores 10.7, of which the collector 4.3. p50 was 397 ms at the lowest rate. |
| Chunks of 964 ms, leases of 10 s, small stores, the new Kafka fetcher | Stores 15.6: loaders 5.4, the loop 4.5, the collector 2.7. Writers 6.8. |
| The same with 100,000 events a second | Stores 15.8, writers 8.9 |

## What stood in the way

The guess was that live polls were the wall: 108,000 a second, by arithmetic. They were a large cost, but
a tenth as many was not enough.

1. **The start.** When the load begins, 240 writers run cold code at once. About 20 s in, they took 12.8 cores,
   3.8 of them to compile, and a third of the events cost the same. Stores fall behind in that time.
2. **A store that is behind does far more work.** It has not mirrored a committed origin, so it reads the
   writer's whole object to keep 2 rows in 45. All 45 stores do that for all 240 writers. In a store's
   profile those reads were 22%, fetching other files 16%, and collecting garbage 19%. No run recovered.

That the first leads to the second was inferred from these samples.

## What the first round kept

| change | evidence |
| --- | --- |
| The launcher lengthens chunks, commits and log entries as writers times stores grows. | Polls fall tenfold, by arithmetic. With 2 writers and 2 stores at that pace, rows were visible in 580 ms at p50 and 1,970 ms at p99. |
| Leases of 10 s | Writers lost 357 sessions in one run before. Afterwards, stores and routers still lost up to 15. |
| Elections after 500 ms, not 1,000 | With 1,000, a cluster of 41 on 3 cores had no leader for 5 s, and answers broke the 5 s promise. 500 was not tried under that fault. |
| A crowd of stores goes without the optimizing compiler and ZGC. | Two stores side by side, in their first minute on a busy machine: 0.16 cores without that compiler and 0.42 with it. An idle store went from 0.016 to 0.007 cores. Under the full load no gain was shown. |

With those, and lighter writers, the start went from 58 to 41 s, and idling from 2.00 to 1.28 cores.

The pace is the launcher's choice and not the cluster's, since on separate machines a store's 2,400 polls a
second may be worth the fresher rows. Each reply's wait follows the same setting on both sides, which left the
frozen messages alone.

## Chaos

A proxy for each pair of nodes needs 90,000 sockets, and the limit was 20,000. With most nodes on one address,
the run took 13,491. Its cluster was saturated before the first fault, at 5,000 events a second for each
table, so it tested nothing about faults. It also logged 12 failed `store.scan` calls, whose cause was not
read before the logs were gone.

## The second round

By now a store waited for a late mirror, and nodes [warmed up](cold-starts.md). Each row is one run at the standard load on 32 cores,
and adds to the row above. Cores are from a sample about 30 s in.

| stores | change | result | largest costs, in cores |
| --- | --- | --- | --- |
| 45 | Waiting for late mirrors | Collapsed | Loaders 4.9, writers' compilers 4.2, stores' collectors 2.7, their loops 2.6 |
| 45 | Writers warm up. Commits of 3.9 s, and fewer images a second. Fewer ad hoc images. | Collapsed after about 20 s | Loaders 6.2, collectors 2.9, writers' compilers 2.4, loops 2.2 |
| 45 | Less inlining, chunks of 1.4 s, 2 s of patience with a mirror, stores at `nice 5` | Collapsed, and stores lost 55 sessions | Loaders 6.1, collectors 2.4, writers' polls 2.1 |
| 12 | The same, but these stores keep their priority | 3,215 queries failed in the first 35 s. After 55 s, p99 was 12 to 21 ms. | Scans 4.5, stores' optimizing compilers 3.2 |
| 8 | Neither stores nor writers at `nice 5`, a slower pace, a warm-up of 25 s | [Held](metadata-figures.md#hundreds-of-processes-on-one-machine) from the start | None over 1.3 |
| 45 | The same, with a warm-up of 10 s | Collapsed | Writers' polls 4.7, collectors 2.6, loaders, loops and ad hoc images 1.6 each |

The last two ran on another machine of the same kind.

**The guess that warm writers would be enough was wrong.** With 45 stores the cluster takes over 20 cores before anything goes wrong. Once a
burst fills the machine, either of two fallbacks keeps it full, and each costs stores times writers:

- A store that gives up on a mirror reads the writer's whole object. That cost a third as much in the last run, probably since writers no longer had a low priority.
- An ad hoc image polls every task for all the chunks that it holds. A store that was ahead used to drop the commit that routers were still on,
  and then a wide query's view went to every store. Routers now name their commit in each status request, and send the view only to stores
  that lack it. Ad hoc images remain. We suspect that a store whose status takes 1.5 s counts as unreachable, so that its slots go to a
  third store, but did not confirm it.

Not tried: a status timeout that follows the pace, one ad hoc image shared by the queries of a commit, decoding only a store's own rows of an
object, and raising the load gradually.

**A quarter-size model misled us.** 60 writers and 11 stores on 8 cores held a quarter of the load on 3.4 cores, since they have a
sixteenth of the pairs. With 240 tasks on 30 writers the model was saturated by its writers instead. It did find the ad hoc images.

**Writers' compilers.** A writer with 1,250 events a second spent most of its first seconds compiling, even after a warm-up. Ten ran side by side,
two with each set of flags.

| Thresholds | Inlining | CPU seconds in the first 12 s of load | In the next 12 s |
| --- | --- | --- | --- |
| A tenth | 70 bytes, as for busy writers | 0.73 | 0.28 |
| A tenth | 35, the default | 0.48 | 0.26 |
| Three tenths | 35 | 0.50 | 0.30 |
| The default | 35 | 0.42 | 0.35 |
| A tenth, chosen | 15, and three levels | 0.38 | 0.19 |

The warm-ups lengthened the start from 41 to 63 s.
