# A query over many young files and blocks

## The problem

On 12 stores at 3,000,000 events and 15,000 queries a second, a scan read about 100 files. With a zone lost and merges behind it read 160, beside tails of about 300 MB a store.
These are the shares of one ordinary store's Java samples while the zone was lost:

| Work | Share |
| --- | --- |
| All of scanning | 77% |
| Prefetching: 10% for the reads themselves, and 3% for choosing rollups | 15% |
| Planning, of which 3.3% opens loose files | 12% |
| The tail's blocks | 10% |
| Seeking keys and second sort columns | 4% |

The profile is flat, and its top lines are loads that miss the processor's cache. Touching a key's directory entry took about 0.8 µs a file, so those misses can hardly have overlapped.
The store of the hottest key differs: about a quarter of its time sifts and gathers raw rows, we think for the query that no projection covers. Nothing here helps that.

## How it was measured

Two or three builds ran in one process, each in its own class loader, and took turns at every query. Each had a `StoreRig` with paged files and 10,000 Zipf keys.
A figure is the thread's processor time from request to reply, as the mean of four shapes on one key: by minute, by hour, top campaigns and places.
Some megabytes were written between queries to cool the caches. Every answer was compared between the builds, and none differed.
The machine had a load of 100 to 300, so compare figures only within a row. A round is 2,400 to 6,000 queries, and the first, which compiles, is left out.

| Rig | Sources | Changes |
| --- | --- | --- |
| Still | 100 files and 40 blocks | None, but no kept result is ever hit |
| Steady | 20 files in the live hour, 56 late ones, 20 blocks | Every 375 queries, two blocks, one live file and a late one are replaced |
| Behind | 80, 56 and 80 | The same |

A source costs about 2 µs here and about 10 on the machines, whose files are denser and colder. **None of this was timed on machines, or in a whole cluster.**

## Options

| Option | Rig | Before, µs | After | Verdict |
| --- | --- | --- | --- | --- |
| List the places to prefetch, then read them in a bare loop. Touch the columns that will be read, in place of one. | Still | 273, 277, 277 | 252, 257, 256 | Kept |
| The same, with 64 MB written between queries | Still | 462, 407, 411 | 442, 385, 393 | |
| A table of a block's keys with each range beside its key, which can be prefetched (`64843b6c`) | Still | 354, 312, 347 | 352, 315, 351 | Removed |
| Touch all the segments' and rollups' objects before choosing among them | Still | 352, 315, 351 | 334, 298, 331 | Kept |
| Cache all young sources in runs of about 19 (`ffb16890`) | Behind | 484, 324, 346 | 422, 309, 318 | |
| | Steady | 203, 177, 158, 167 | 219, 185, 163, 175 | Removed |
| The same in runs of about 9 | Behind | 484, 324, 346 | 426, 304, 289 | |
| | Steady | 203, 177, 158, 167 | 242, 189, 171, 176 | Removed |
| Runs of about 11, only where one bucket has 32 loose files, or the tail 32 final blocks | Behind | 381, 331, 335, 316 | 339, 308, 294, 284 | Kept |
| The same in runs of about 17 | Behind | 381, 331, 335, 316 | 338, 308, 300, 286 | No better |

A window's result dies with any of its sources, which is several times a second. A run dies only with its own, so it pays where sources wait long for their merge.
Late hours have a few files each, which are merged again within seconds. Runs across them were recorded about as often as they were used.

A run is named by all its sources, exactly, and has none that the window cuts. So it is the same for every window, and no change to the table can make it wrong.

| All that was kept | Before, µs | After |
| --- | --- | --- |
| Behind | 276, 316, 276 | 218, 256, 236 |
| Steady | 170, 175, 163, 172 | 168, 171, 161, 169 |

So a store whose merges are behind saves 14 to 21% of a one-key scan, and a steady one only 1 to 2%. Runs add entries to the cache of results, and sightings to its table of recent misses, which then forgets sooner. Neither cost was measured by itself.

## Wrong guesses

| Guess | Result |
| --- | --- |
| Sparing half of the files would spare half of the time. | Reading 46 files for 82 saved 6 to 16%. Hits go to the busy keys, whose rows are in the processor's cache anyway. |
| The data's misses are the cost. | The objects in front of the data cost about as much. |
| Colder caches would show a larger gain from the bare loop. | It was smaller, 4 to 5% for 7%. Every other part slows as well. |
| Pages of files lack huge pages. | They have them. |

## What stands in the way

After the first option, a third of the still rig's scan was prefetching, a third reading, and a sixth planning, and no line had over 8%. Each source still takes a dozen objects and two passes over its rollups.
A key that is asked for less than twice in a run's life gains nothing from any cache. For such keys only fewer sources would help much: one directory from key to rows for all of a bucket's young files, which was not tried.
