# Queries without the key

## The problem

A third of `wide`'s queries name no advertiser, or 20 to 50. Its first run at full size collapsed: at `228d70bb`, a third of the queries were refused or failed, and stores took 20 of 32 cores.
We counted what each kind of query read, on 16 stores at half the rates. The projection by publisher had its own key by then, and that had hardly helped.

| Query | Legs | Files | Raw rows | Rows of projections | Replies |
| --- | --- | --- | --- | --- | --- |
| One advertiser, a day | 1 | 20 | 6,000 | 90 | 90 B |
| An agency, a day | 12 | 330 | 8,500 | 29,000 | 1.6 kB |
| One publisher, a day | 16 | 670 | 4,000,000 | 2,800 | 1.9 kB |
| The top publishers, an hour | 17 | 320 | 1,100,000 | 1,400,000 | 2.2 MB |

The counts include what cached results stood for. Layouts took as much of the stores' time as the scan threads did. There were four causes:

- A leg took its own slots' rows of each file, and that needs the key. So a projection without the key could not be read in any file that spans several stores.
- Every leg read each such file. Those are the files of late rows and thin hours.
- A layout without the key was named by the leg's slots. Each change of routing made another, and derived every file again.
- Each leg of an agency looked up all 35 keys, although 3 were its own.

## A projection's own key

| Question | Rejected | Chosen |
| --- | --- | --- |
| How do groups get from the table's slots to those of the second key? | Keeping them on the heap until the build ends, which a month does not fit | Each pass stages drafts, and a second sweep adds them up. Drafts are a layer that is never committed, so erasure and the reaper needed no new rule. |
| How many files has a layer? | One for each slot, which is 1.2 million for 400 days | About one for each 34,000 groups |
| How do legs share a file? | By a filter on the second key's slot, which every scan would need beside the first | One leg reads it whole. |
| Whom does a router ask? | Every store, of which most find nothing | It runs the stores' own choice of rollups, and asks the slots that have something to read. |

Two traps were seen before the code was written, and each is now a deliberate break that the simulation must notice. A query on one advertiser must not choose such a layer, since it asks other stores than the layer's.
And a store that reads one no longer has its advertisers' groups whole, so it must not cut a top list short.

Two tables on five stores held the same 96 hours of 25,000 rows. Each got four batches of 300 queries in turn, for one publisher by hour. The machine was busy, and nodes had only the quick compiler. All 2,400 answers were right.

| | Stores | Files | Rows read | Median ms |
| --- | --- | --- | --- | --- |
| Without `clusterBy` | 5 | 7 | 222,302 | 14.4, 8.5, 6.3, 6.1 |
| With it | 1 | 1 | 68 to 79 | 2.9, 2.7, 2.1, 1.6 |

**We expected this to cure `wide`, and it did not.** Its windows end now, and late rows and replaces keep most of its hours from being quiet. So stored rollups answer little there.

## Whole files

If a query needs no key, one leg now reads each file whole, by its projection. Layouts are then of whole files too, so one serves whatever slots a store is asked for.
Their summaries follow the slots that it is usually asked for, and a leg that lacks some of those goes without.

The first version was wrong in two ways, and slow in a third.

- A store may read its loaded segments in place of a stored rollup. It read them whole, while others read the rollup by rows. `StoredRollupsTest` found counts that were too high and too low.
- A cached result was named by its file, although one question may read all of a file at one commit and a part at another. Reading the code found that.
- Summaries were made and never read, since they too lack the key. Only a test that counts reads showed it.

## Fresh rows

Both ways were built. The first asks every store. The second is commit `98bbbf82`: stores roll up the chunks of each epoch by the second key, and send them to one place, which answers with no leg.
That place was the router and not a store, since only routers can ask all stores. With few routers that is the cheaper form. A window that starts within a minute still goes to the stores.

Merges can take rows away within one epoch, so the chunks had to be kept as they arrived. After a replace, the whole hour must be gathered again, with up to 300,000 groups from each store.

| 8 stores, one run each | Ask every store | Gather chunks |
| --- | --- | --- |
| In one process on a busy machine, without replaces: cores | 2.3 | 2.0 |
| Its p50 and p99, ms | 2.3, 247 | 6.9, 680 |
| On 16 cores of their own, with replaces: p50 and p99, ms | 1.4, 11.4 | 453, and a fifth were refused or failed |

We kept the first. The last run was cut off before its answers were checked, and we did not trace its collapse. In two other runs of the second way, all 43,000 answers were right.
A tuned version would probably use less CPU than asking every store. But it falls back on that after each replace, which is over 1% of the time, and then finds the stores' caches cold. So it cannot lower the p99.

## Shared answers

An earlier prototype shared answers whatever the window's end, and gave 70 wrong ones under overload, where a query waits until there are rows after its end.
Now each store bounds the times of its rows in the last bucket, and both ends must lie after every bound. With that check patched out, 10 of 200 seeds of the simulation fail. [One more case](bugs/N850.md) was found by reading.

A query waits for a running one only if the same question's last answer could be shared. So a heavy report, or a table with events from the future, costs nobody a second wait.
It never waits beyond its own deadline, and runs by itself if the other fails or is cancelled.

## What each change gains

The paired figures come from one run of 8 stores in one process, in which each query drew one of seven variants by its id. They are the stores' processor time for a query, from 110 to 230 queries each. Variants that changed nothing differed by up to 12%.

| Change | Gain by itself | How it was measured |
| --- | --- | --- |
| Own keys, projections in files that lie within a leg, and shared answers | Refused or failed queries fell from 33% to 6%. These three were not timed apart. | Full size, one run each. Others' changes to widths came between. |
| Shared answers | 4.6 legs in place of 7.9, for a top list that is asked 11 times a second | Counted, against those with ragged starts |
| A leg looks up only its own keys | An agency: 2.8 to 1.7 ms | Paired |
| Files are not costed before they are prefetched | One publisher: 2.8 to about 2.45 ms, which is near the noise | Paired |
| Whole files, with the row above and no hourly rollup of young files | p99 24.4 to 11.4 ms. Stores 4.8 to 3.2 cores. Layouts' samples fell by 57%. | 8 stores on 16 cores, 150,000 events and 600 queries a second, one run each |
| A list goes to few stores; only the copy that is read derives | Not measured by themselves | |

Three more were built, gained nothing in the paired run, and were dropped:

| Guess | With, and without |
| --- | --- |
| An index of the tail's blocks by publisher | 2.34 and 2.51 ms for a day, but 2.92 and 2.74 for an hour. The tails had only 170,000 rows. |
| Prefetching each key of a short list | 1.69 and 1.64 ms |
| No cached results of the tail for a list | 1.69 and 1.77 ms. With no result cache at all it was 1.58. |

Pairing stores would halve the legs. It was not tried, since a lost store's whole load would fall on one partner.

## At full size

Each row is one run on 32 idle cores, at 2,000 queries a second. No answer was wrong.

| Build | Refused or failed | p50 and p99, ms | Cores | Legs a second |
| --- | --- | --- | --- | --- |
| `228d70bb`, before | 33% | | 27.9 | 11,024 |
| `e7cefd3b`: own keys and shared answers | 6% | | 28.2 | 8,780 |
| `86691d97`: lists of keys too, and [steadier widths](steady-widths.md) | None | 1.7, 10 | 9.3 | 3,861 |
| `07f97eb1`: whole files too | None | 1.8, 10 | 9.2 | |

The last build also held 5,000 queries a second for 30 s, at a p99 of 14 ms. Only 8 of its 16 stores had work, and whole files gained nothing there.

Most of the third row's gain is probably that of widths. The table had gone to a width of 32, and now stayed at 4. Queries on all keys get dearer with each store, so widening for their sake had fed itself.
Our smaller runs pinned the full width, which a table of real size would have.

## What is left

- A query on all keys still costs a leg on every store, and about 30 files in each, because the live hour has several runs of a file for each slot.
- The top publishers send 5,000 groups from each store, and the router merges them on one thread. Each store could send its first few hundred with a bound on the rest.
- The goals were met at a width of 4. A table that needs all 16 stores has not been run at full size since the second row.
- New stores are still compiling in the first 15 s of load, which have a p99 of 3 to 7 s.
