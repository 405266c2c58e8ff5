# A column's id is its position

## Problem

A column could never be renamed, dropped or widened. Segments, rollups, totals, plans and caches knew it by position. Keys, projections, `expr`, tenants' filters, jobs' SQL, input and exports knew it by name.

## Ids

| Option | Verdict |
| --- | --- |
| A separate id, and a map from ids to positions in each segment | A new segment format, and a lookup wherever a block is read. Not built. |
| The position, with a gap for a dropped column | Chosen. No stored segment changes, and neither does any scan. A gap counts towards the 1,000 columns, and takes about 60 bytes in each new segment. |
| Ids in place of names in `clusterBy` and projections | Two stored forms until the upgrade is finalized, for names that live in the same record as the columns. Not built: one method renames both together. |

A segment's layout digest was of names. A rename would have had the whole table rewritten, and a swap would have passed old sort orders as current. It now takes each column's first name, which leaves old digests as they were.

## Names that come from outside

| Who holds a name | What was chosen, and why |
| --- | --- |
| A tenant's filter, in a file that the catalog never sees | Nothing dates it. Failing after every rename would lock all tenants out, so it follows the only column that ever had the name. Once two have, it fails until it gives a generation. A named snapshot is checked against the present table too. |
| A job that waits | Its input has the names of the commit that queued it. With that patched out, a `DELETE` after a swap removed the wrong row. |
| `expr` and `where` | The router rewrites their text by the parser's positions, and compares the bound expressions before and after. |
| An export | Its mark gains a digest of generations, and a stale one is refused. Mapping its names instead would be wrong for a query's aliases. |
| A retried request | A `requestId`. Without one, only a name that was never given up may be changed, which no repeat can meet. |

The first plan was for a rename to set `path`. But CSV prefers names to paths, so a swap would have swapped the producers' columns. Hence `field`.

## Widening

Only changes that keep the stored bits are allowed. A long to a double, or a greater scale, would need a cast in every reader of blocks, rollups and totals. The manual gives the steps with a second column, which ran on a cluster.

## What went wrong

- The router first had streams hand over, and then sent the change. A repeat, or a change that the catalog refused, would have left them paused for 5 s. It now hands over only after `NOT_READY`.
- That came to light through seed 1125934266581039, where a live row took over a second in calm weather. The simulated user had held the stream paused for 520 and 350 ms in turn, as no router does.
  It now waits for the flush in calm weather, and keeps its random delay in all other.
- Producers go on sending a dropped `user_ip`, which the readers took for a slip of `user_id`. A gap now remembers its field.

## Figures

Thread CPU time, the best of 80 passes over 50,000 skewed rows of 8 columns, in three alternating runs on four busy cores. The differences are within the noise. Whole queries were not timed.

| ns a row | 0.5.0 | Now | Now, after a rename and a drop |
| --- | --- | --- | --- |
| Parsing NDJSON | 585, 530, 576 | 539, 616, 541 | 539, 676, 545 |
| Writing a segment | 180, 205, 227 | 182, 224, 179 | 161, 212, 186 |

Under a Kafka stream, on a cluster just upgraded from 0.5.0, a swap took 0.2 s, a drop or a widening 0.3 s, and one with the writer dead 3.6 s.
With a last column's id given out again, the simulation's new check failed in all three kinds of seed.
