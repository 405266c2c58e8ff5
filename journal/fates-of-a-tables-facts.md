# The fates of a table's facts

## The problem

Since 0.6.0 a table's name and its id can part. Each fact about a table followed one of them, as someone had chosen by hand in a rename, a swap, a drop and its undo.
A review listed nine facts, of which five went astray on some path, and testers showed all five on real clusters.

## One record

| Option | Why not, or why |
| --- | --- |
| Store all facts in one record, by id | It is the cleanest, but every rule that reads the catalog would change, and the rules of six released versions must stay as they are. |
| Give a revived table its old id | Stores and routers take an id that has left the timeline for gone, and an origin must never return. |
| **Gather the facts into `TableFacts` for each of the four steps** | Chosen. The stored form stays. `TableFatesTest` walks the fields of the state, the table and its book, and fails for one that has no fate. |

## Files in a swap

The first idea was to leave files with the name, as producers are. But a file that the schedule took between the copy and the swap is not in the copy, and would then be skipped for good.
To give a copy the files when it is filled would make a filtered or summed table skip files that it never had. So the copy notes the commit that it read, and the swap gives it the files up to there.
A table that was filled in an unknown way gets them all, since a skipped file can still be appended with `again`, while a doubled one takes a backfill.

## Producers in a swap

To refuse every difference would have refused the manual's own example, and a corrected `expr`, which is a main reason to swap. To have `CREATE TABLE AS` copy fields would surprise whoever makes a copy for another purpose.
So the swap itself gives a copy its original's fields and paths, and refuses what would still silently store null or skip a filter. Another time field is not refused, since its batches get 400.

A producer without a name left no trace, so at first any table with rows of its own was taken to have some. The generated test of DDL then had a swap refused between tables that only `INSERT` had filled.
So the catalog now notes whether a name has been sent events or files, and guesses only for tables from before the upgrade.

## Corrections in a swap

The same note tells whether the original was corrected after it was read. The catalog cannot tell whether the copy got the same correction, so any correction of the copy lets the swap pass.
A copy is also refused the place of an original that has the only stream, since answers would silently stop growing. To move the stream would skip what it had read since the copy.
A swap back is not checked, since to go back is what it is for. Rows that were appended after the copy are not checked either, or no table with a producer could be swapped.
