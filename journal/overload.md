# Overload: refuse early, and keep a busy store from looking dead

**Problem.** One step above capacity nearly every query timed out, and a cold cluster at the standard load could
stay that way for a minute. On 14 cores of a shared machine, with 6 writer processes, the first 55 s of a run had
a median of 1.4 to 10 s, and 29,259 queries timed out. None got 429, although stores refuse past 4,096 scans.

**Why the limit never fired.** A store scans on the thread that reads the request. So its backlog lay in the
sockets, where nothing counted it. That thread also sends nothing until it has handled all that it read, so a busy
store fell silent, and routers hedged its queries onto the other store, which was just as busy.

All figures here are single runs on that shared machine, where other work moved timings by a factor of two. Each
row of the table includes those above it. The second and later had one metadata replica and two writers, so the
first row is no clean comparison.

| Change | Failed in the cold start | p99 at 6,000 to 7,000 a second | At 10,000 |
| --- | --- | --- | --- |
| None | 29,259 timeouts | 360 ms | Not reached |
| Routers refuse a backlog; an I/O thread hands requests on after 1 ms | 111 refusals | 1,430 ms | Not reached |
| [A cheaper tail](fresh-rollups.md#sorting-less) | Not counted apart | 38 ms | 71 ms |
| Lanes as a scan earns them | 21 refusals | 12 ms | 29 ms |

## What to refuse

| Rule | Verdict |
| --- | --- |
| A fixed number of calls for each store | Reasoned: 1,024 is 100 ms of a warm store's work and over 3 s of a cold one's. A flood of slow queries would also shut out light ones. |
| Refuse while the oldest call is too old | Reasoned: what was let in meanwhile grows with the overload, so ten times capacity waits ten times as long. |
| For each shape, no more waiting than were answered in the last second, once one has waited that long | Built (`Backlog`). It needs no setting, and follows a store as it warms. |

A second is long beside a p99 of 5 ms. A shorter limit would turn a collector's pause or a starved test machine
into failed queries, and a dashboard would rather wait.

**It cannot help a client that limits its own connections.** The bench has 512 for each of its threads. At 18,000
queries a second on 14 cores the cluster served 11,900, and 13,500 when offered 14,000. The router's queue stayed
short, so only 1,226 were refused, while 2,243 timed out in the client's own queue. The next step, at 7,000, was
back to a p99 of 22 ms.

## Lanes

A scan that outlasted 0.4 ms used to take up to eight threads at once, and waited for all of them, even one that
woke to find no piece left. That is the slowest of eight wake-ups. Each lane also built its own groups: the top 20
of 10,000 keys, about 1 ms of work, built and merged eight tables of 10,000. A lane is now added when the work
done, or known to be ahead, pays for waking it and for the size of the groups so far.

A shape that usually outlasts its first slice no longer starts on an I/O thread (`Habits`). That came from floods
of 400 large queries, in which a light one waited 2 to 5 s behind their first slices.

## Hedges

On 24 machines, routers spent 42% of their time planning hedges, since every waiting call of a quiet store was
planned again every 5 ms. A call is now looked at less often as it ages, and each false alarm makes the next wait
longer. A budget of tokens was the other option. It was not built, since a real pause that found it empty would
not be hedged at all.

That wait ended at 120 ms, so stores whose every scan took longer were always silent. In [one simulated overload](simulation.md#two-seeds-in-a-million)
104 of 119 queries were hedged, each onto stores that were as busy, and the doubled load never drained. A store now also
gets twice its recent mean reply time, up to 1 s. In the same seed 2 of 165 queries were hedged, and it recovered. At the standard
load replies take a few milliseconds, so the wait is as before. A ping before each hedge was the other option, and was not
built: it would never hedge a store whose disk hangs.

## A store that ran out of memory

A store with a 1 GiB heap, a tail bound of 128 MiB and 300,000 events a second died within a minute of its worker
being stopped. We guessed ad hoc images, each of which copies the live rows. The heap dump had none. It had 15 tail
blocks with arrays of 8 to 16 MB:

1. A full tail stops polling. When it resumed, all 48 writers answered at once with seconds of rows.
2. Those became one block of over a million rows.
3. Origins moved to their files one at a time, each move copied the block, and older images kept every copy.

Blocks are now at most about 80,000 rows, and origins move together. That alone still died: the tail reached 477 MB.
With only four held-back polls out at once, and on eight cores instead of five, the store survived 45 s without a
worker, failed no query, and was back to a median of 4 ms some 20 s after the worker returned. Its answers were marked
partial meanwhile. Images still hold four or five times the tail's bound, so the bound is an eighth of the heap.

## What is still a cliff

In two of three full runs, a step above capacity served 10,000 to 18,000 queries a second, although the step before had served
20,000 or more. The host was short of CPUs in both, so we don't know how much of that fall is ours. Refusals were few, as above.

## A paused router

Of the ten faults in the bench, only this one fails queries: the ten or so that have reached the router wait out its pause.
Neither option was built. A proxy in front would be the process that can pause instead. A client that asks a second router
after a moment would work, but in the bench that would change the test, and not Varve.
