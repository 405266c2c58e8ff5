# The new serving layer on 32 machines

The machines are those of [docs/scale.md](../docs/operations/scale.md). Each figure is from one run, on a cluster that had just started.

## Problem

Placement by weight was meant to lift the limit that the largest key set. It did even the stores out, and the cluster was then worse than the release.

| Build | 1,200,000 events and 4,000 queries a second: p99 | Refused | Timed out |
| --- | --- | --- | --- |
| The release | 90 ms | 0 | 0 |
| 5a3d750: credits, epochs, layouts, weights | 10 s | 1,944 | 5,148 |
| fd92484: summaries merged in order | 4.2 s | 0 | 0, and 3,462 in all |
| The same, and another store's slots in a leg of their own (not kept) | 3.5 s | 51 | 192 |
| cd430b7: the four fixes below | 152 ms | 23 | 0 |
| cb3b306, but 13 machines had a class cache of 75a8d56, which the JVM used with the new jars | 219 ms | 49 | 0 |

Nothing on one machine had shown this, since with two stores a query on all keys has one leg.

## How we knew

The failures were 4.4% of the queries, and queries on all keys are 4%. One-key queries had a p99 of 50 to 60 ms beside them. Every store used about 3 cores,
against 1.1 to 2.2 in the release. One store listed nine layouts for that one query.

It fed itself. Compiling made a backlog at the start. Busy stores looked silent or late, so routers gave their slots to others. Each new set of slots was a new key for
cached results and for layouts, so the legs got dearer. Light queries kept the least delay low, so credits never fell and the backlog grew to the timeout.

| Fix | Where |
| --- | --- |
| A flow's backlog is bounded by its own pace | [admission.md](admission.md) |
| A busy store keeps its share of wide queries | The same |
| One layout serves whichever slots a store is asked for | [chosen-layouts.md](chosen-layouts.md) |
| A whole window's result is cached again beside summaries | The same |

They went in together, so we cannot say what each gave. Keeping a store's own slots in a leg apart gave little by itself, and was dropped once layouts no longer depended on the slots.

## What is left

A store's scans at that load, before the four fixes, by samples: young files 30%, tail blocks 21%, and within those 15% in testing each row's slot. Marking the visible chunks took 8%.
A store holds two copies' worth of slots and is asked for half, so half of what it reads there is thrown away.

| Option | Verdict |
| --- | --- |
| Pair stores, so that a leg takes all of a store's slots | Reasoned only. It halves the reading and the requests, but a lost store's whole load then falls on one partner. |
| Sort tail blocks and young files by slot first | Reasoned only. It changes the order that segments are stored in. |
| Keep a running rollup by key of each task's committed prefix | Not tried. It is the only option that breaks the product of the two rates. |

## Above capacity

At 2,000,000 events and 6,000 queries a second, 6149cc8 collapsed: the median was the timeout, 91,537 queries got no answer and 8,251 got 429. Streams never slowed, and tails reached 880 MB.
At eec7416, where streams wait for late stores and queries do not, the median was 42 ms, 16% were refused and 1.9% timed out. Streams slowed by only 7%, so ingestion still takes more than its share.

## Wrong guesses

- That balance was the limit. The release's stores used 1.1 to 2.2 cores and today's 1.5 to 1.9, but the mean is the same, and the mean is what runs out.
- That a layout cannot make a query slower. Its key included something that changes under load.
