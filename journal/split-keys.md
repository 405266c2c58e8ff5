# Placement by weight, and keys that several stores share

It replaces the dealing of slots by the numbers in stores' names, which [placement.md](placement.md) describes.

## Problem

Each store worked placement out for itself, and counted slots. With keys that follow Zipf's law the largest slot has about 11% of the rows.
Among twelve stores its two holders had 1.64 times the mean load, by the leader's later weighing on 32 machines. Above 17 stores that slot alone
is more than a store's share, so no dealing of whole slots can be even.

## Where the weights live

| Option | Verdict |
| --- | --- |
| Weights in the catalog, and each store packs slots by the same function | Reasoned only. Any change of a weight or a member deals most slots again. |
| The assignment in the catalog, changed in small steps by the leader | Built. Stores lose their own logic for grace and hand-over, about 100 lines. |

An assignment goes by name and outlives a session, which answers the old objection that a restarted store would not find its disk's slots.
The catalog holds both what a store is to have and what it follows meanwhile, so a new leader can finish a move.

## How to split a key

A stripe is a group of origins. A stream's origins go by task, so one key's live rows of one partition are in one store, and a one-key query over
several stores needs no common cut and no second round trip. Other origins go by their object's name, because stores load a merge's output
before its commit has minted the origin.

| Option | Verdict |
| --- | --- |
| One replica for each table, and a filter on stripes in every scan | Reasoned only. A tail block with a hidden origin cannot answer from its rollups, and every summary over several files would need a copy for each set of stripes. |
| One replica and image for each run of stripes that a store holds | Built. No scan, cache or rollup knows of stripes. The price is that a request must name exactly a run that the store holds, so runs are halves of halves, which can always be tiled. |
| Stripes by a hash of the row | Reasoned only. Every file would have to be written once for each stripe. |

## What failed

**Moves alone do not balance.** Moving the best part off the busiest store, and halving it when stuck, left the busiest at 1.33 times the mean with
32 stores and 1.36 with 100 (`PlannerTest`, Zipf 1.0). It ended with three parts of 0.44 each, and no store had room for one. Swapping a heavy part for a
light one brought every size from 3 to 100 under 1.25.

**The first version marked answers partial during moves.** Simulation seeds from 2^40 split and move slots at random. No answer was wrong,
but 8 seeds of 1,500 had a partial answer where none is allowed. Since a query no longer polls writers, each miss now shows; the
release hid them behind a slow ad hoc read. There were three causes.

| Cause | Fix | Seeds that still failed |
| --- | --- | --- |
| A store that followed a half and gained the other half became one whole range, and stopped serving the half. | It keeps both while the move lasts. | |
| A store's status gave only its newest shards, while routers planned on a commit from before the change. | The status says from which commit it holds what, and what it held before. | 4 of 1,500, with the first |
| A store dropped shards by publishing a commit again, and routers hear only of new commits. | A known commit may only gain shards. | 0 of 3,000 |

The same fixes ended a failure of `QueryRacesTest.r01` in 6 of 80 seeds, in which a store merely joins.

**The leader chased noise.** It first moved shards whenever that took a tenth of the mean off the busiest store. On 32 machines it then moved seven
times in the 25 s in which the load began, and each move made stores take in their fresh rows again. The guess that half a minute's memory would smooth the weights was wrong:
when a load begins, that memory holds one second. It now wants a fifth, for 15 reports in a row. The next run had one move, from 1.31 to 1.02.
