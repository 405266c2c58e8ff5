# Zones

**Problem.** Nothing kept a shard's two copies apart. With six stores in three zones and holders paired at random, a fifth of the shards have both copies in one zone.
The loss of a zone was also the worst case for the leader: several lost stores meant a takeover after 2 s, so the survivors would fetch a third of all data
just as they took half as many queries again.

## Placement

| Option | Why not, or why |
| --- | --- |
| A fixed set of stores in each zone for each copy, as Pinot's replica groups | Three zones would force three copies, or leave one zone empty. |
| At most ⌈copies / zones⌉ in a zone | It cannot always be met: four copies, with one store in one zone and five in the other. |
| **No step raises the number of pairs of copies that share a zone, and steps that lower it come first** | Chosen. It is one comparison in the planner, for any number of zones and copies. |

In 150 random clusters, with uneven zones and one to four copies, every shard ends in as many zones as it can. With three even zones and Zipf's keys the busiest of
3 to 45 stores stays under 1.25 times the mean, which is the bound without zones.

Two first ideas were wrong, and were dropped on paper.

- *Stores without a zone form one zone.* Then the first store of a running cluster that is given a zone gets a copy of everything. They count as failing alone instead.
- *The leader remembers the zones of lost stores.* The leader is often in the zone that was lost, and its successor would not know them. The placement records each store's zone.

## A lost zone

The stores of one zone count as one loss while every shard has another copy, so they get the usual 45 s. They are then given up one at a time, 45 s apart.
Waiting for each takeover to be loaded would pace it better, but one store that cannot load would then stop all repair.

## Routing

A store in another zone counts as having six more calls waiting. So the near copy gets the queries until it is clearly busier, and a cold one still gets them one at a time.
A strict preference would send all of a hot key's queries from one zone to one store.

Bytes between zones are counted at the caller's end of each connection, whose greeting carries a hash of the zone. Looking peers up in the timeline would miss the replicas.

## What the audit found

The first run was at 6% of the full load, on a busy machine, before the cut was in the log. Each episode took the leader's zone away for 60 s.

| Episode | Queries | Failed on other routers | Partial | p99 | Slowest on other routers |
| --- | --- | --- | --- | --- | --- |
| Killed | 6,646 | 0 | 160 | 25 ms | 117 ms |
| Cut off | 6,213 | 0 | 3,788 | 1,385 ms, with the cut router's | 1,009 ms |

No answer was wrong. The audit's partitions leak, since a new connection works for a moment. So the cut writer opened a session every 2.3 s, was handed a task
from a healthy writer, and lost it again. A writer in a crash loop would do the same. The slow queries were those that waited for a silent writer.

## At the full load

One run, with the cut in the log, and after a lost writer had been made to wait 10 s for a task. Other work used up to six of the 32 cores. **It failed,** though no answer was wrong.

| Part | Queries | Failed | Partial | p99 | Checks |
| --- | --- | --- | --- | --- | --- |
| Cold start | 30,166 | 14,715 | 569 | 3,630 ms | Broken |
| Killed | 140,034 | 20,431 | 1,008 | 3,379 ms | Broken |
| Cut off | 97,385 | 2, on the cut router | 2,685 | 1,111 ms, with the cut router's | Held |

- The table was quiet before the load, so the leader had narrowed it to two stores. It reached all six only 30 s after the load began. The same cold start on three stores, where no table is narrowed, had no failure. We did not run the two side by side.
- The loss itself broke checks about 340 times, and none after its first 10 s. Nearly all other breaches came in the 30 s after the zone returned, when 21 JVMs started on the survivors' cores and the stores joined almost cold. Only separate machines can tell how much of that is the rig's.

## The zone's return

We had blamed cold stores that joined too soon. A record by the second showed otherwise: queries slowed as the start commands began, before any new node had joined.
The launcher gave each starting JVM as much of the busy cores as the whole running cluster ([N930](bugs/N930-restarts-starve-the-cluster.md)).

Each row is one run of `zone-kill` at half the load, on 16 cores of its own.

| A restarted node | Refused on other routers | Over a second | Partial | p99 | Worst second's p99 | Its warm-up's queries | Zone ready after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Has a full share, and warms up for 10 s | 291 | 555 | 2,471 | 969 ms | 3,423 ms | 356 to 644 | 20 s |
| Has a 28th, and warms up for 30 s | 0 | 0 | 209, all at the loss | 44 ms | 537 ms | 19,411 to 20,003 | 40 s |

The second passed every check. We did not time the two changes apart, and other work was merged between the two runs. The worst second is still that in which the launchers' own JVMs start.
Neither change reaches `varve node`, which has a machine to itself and keeps its 10 s.

Before the fault, 1,245 bytes crossed zones for each query, and 26 for each event. The first figure includes pushes that routers pass on, and the second all upkeep.

Warm-ups later moved past the low weight, and the return [was mended again](gentle-starts.md).

## Combining tasks after a loss

This is from one run on machines, at 3,000,000 events a second, whose stream was already far behind when a zone was cut off. Two of six writers were lost, and their partitions became eight more tasks on the other four.
Each of those had caught up within 25 s, and stayed level. A minute after the cut, the last old task had caught up too, and the twelve were combined into four.

- About 800 answers were partial soon after that, and most were marked lagging for 16 s more.
- Each new task had 750,000 records a second. The old ones had cleared their backlogs at about 1,000,000, and stores held tasks back for up to half of the time. So from then on they were often behind, by up to 2 million records.

Keeping the tasks apart while a writer is listed as lost would avoid both. It would also triple the commits and small segments for as long, and needs a bound for larger clusters. We did not build it, since we could not time the two.
