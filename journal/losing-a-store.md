# Why losing a store at peak load was an outage

**Problem.** On 32 machines, a store's loss or return [started an overload](scaling-out.md#one-lost-store-made-all-the-others-start-over)
that lasted as long as the load. We suspected cold code, a lagging store holding back the snapshot, ad hoc images, hedges, and the
two stores of the largest key.

**Method.** Six stores of 4 cores, with each node's threads and metrics sampled every second, and flight recordings. A scratch build
also counted CPU time and rows for each shape of query. Each figure is one run, on machines whose speed differs by up to a factor of two.

## The fault was only the push

At 700,000 events and 8,000 queries a second, killing and restarting a store cost a0bc05f nothing. At 1,600,000 events it collapsed
*before* the fault. So the thing to explain was why any overload fed itself. We found five loops.

| Loop | Evidence | Fix |
| --- | --- | --- |
| Light queries queued behind heavy ones. Long scans took turns in one ring, and on a busy core light queries become long scans too. | 1,000 scans in the ring, and a median of 250 ms or more for all queries. | Shapes get equal time (`FairTurns`), so only the dear shape queues, and only that is refused. |
| A late query is a dear query. Its window ends before the newest rows, which cuts every fresh block and segment, so no rollup or cached result serves. | With the client's queue 10 s long, a store spent 1.3 cores on 1,700 queries a second, against 0.3 on 3,000. Raw rows were nine tenths of the profile. | None directly. With light queries answered at once, the client's connections stay free and no queue forms. |
| A short silence hedged a store's whole backlog. | 200 to 600 hedges a second. | A call in a backlog waits as long again first. With [the longer silence](overload.md#hedges) for slow stores, hedges fell to about 10 a second. |
| A query refused by one copy, whose other copy then died, went ad hoc to a third store. | Incoming traffic went from 70 to 200 MB/s at the kill, and up to 2,800 answers a second were partial. The cause is read from the code: there was no counter yet. | A refusal is remembered. `varve_store_scans_adhoc_total` now counts such requests. |
| A refused query went to the other copy although that was still catching up. | After a 10 s pause, a store held 1,100 calls for 15 s while it scanned almost nothing. | It goes only to a store that has its commit. |

The same seed and kill, at 1,600,000 events and 8,000 queries a second, which is about all that these machines can do:

| Of 799,000 queries | Median | Refused | Timed out |
| --- | --- | --- | --- |
| a0bc05f | 4,666 ms | 45,060 | 62,165 |
| With the first four rows, one straggler passed over, runs of tail blocks, and [back-pressure](back-pressure.md) | 3.7 ms | 5,108 | 344 |

They went in together, so we can't say what each gave. The first run's answers were not checked, and the second had none wrong.

## Easing a store in

A query on all keys gave each slot to a fixed store, so a cold one got its whole share at once and every such query waited for it.

| Option | Verdict |
| --- | --- |
| A ramp by the time since the store started | Reasoned: it knows nothing of a pause, a slow link or a hot key. |
| A share for each store, moved slowly by its latency | Reasoned: each step changes every partner's slots, and so drops their cached results. |
| Pass over a store while it has far more calls waiting than the others | Built. It has no state and no timer: a store gets a new query when it has answered an old one. |

## The query on all keys

It is 4% of the queries, and took over half of the time of long scans: 4 to 6 ms on every store.

- **The tail.** At these rates it has about 100 blocks, and a block's rollup is hardly larger than its result, so blocks were not cached.
  They are now cached in runs of about a dozen, with ends chosen by each block's own hash. At 200 such queries a second, a
  query then read about a sixth of the tail. At 60 a second it still reads a third to a half, since runs change too soon.
- **The hour before.** Late rows make files of under 400,000 rows, which every store holds whole. Their results were never cached one by one,
  and the rows read from rollups doubled in 40 s as they grew. A wide query now caches from 16,384 rows.

## Taking over a lost store's slots

With those fixes, at 1,000,000 events and 3,500 queries a second, a hot store was killed and restarted, paused for 10 s, and killed for good.
No query failed until the others took its slots. That fell into a compaction of 30 s, with one volume server of the rig
saturated, and 1,176 queries were refused in 15 s. A takeover now waits up to a minute for running replaces.

## What is left

[On 32 machines](release-on-machines.md#faults), at the load that used to fail 120,669 queries when a store was destroyed, the same fault now had 1,533 refused and none timed out.
They were the largest key's, whose one remaining store cannot do the work of two. Only more room on those stores, or a third copy, would cure that.

A backlog also holds memory: each waiting scan keeps the image that it arrived at. In overloads with a tail of 1 GB, a heap of 6 GiB was full and the
collector took half a core. We did not measure how much of that the waiting scans held.

## Wrong guesses

- **A lagging store does not hold back the others.** Routers wait 60 ms for a second copy, and then go on without it.
- **The store's loop was not the limit** on these machines: it used 0.3 cores while long scans took the rest.
- **Cold code** costs a returning store a core of compiling for 15 s. By itself that raised p99 from 10 to 50 ms, for 5 s.
