# Wide scans against DuckDB

The goal was ClickBench's 43 queries with a geometric mean no slower than DuckDB on the same cores. **It is missed:** 1.37 times DuckDB's
time on one thread, down from 2.52, and 2.26 on four, down from 3.82. All 43 run, and give DuckDB's answers.

## Method

`HitsBench` makes 5 million rows in 31 daily segments and a DuckDB file (1.1 GB and 0.7 GB). The engines take turns in one process, and
the best of two tries after a checked one counts. We used 6 or 8 cores of a 32-core virtual machine whose other cores were busy.
DuckDB's own times moved by up to twice between runs, so only large changes mean anything. Two runs of nearly the final code gave 1.37
and 1.37 on one thread, and 2.37 and 2.26 on four. With ClickBench's 10 ms added to each time, the means fell from 2.22 to 1.26, and from 3.17 to 1.96.

These are not a cluster's figures, and cannot be set beside the 8 times that was reported for the release on other rows. A store also
pays for the network and the router's merge, and by default gives heavy scans a quarter of its cores. We did not measure that.

## Changes

Times are milliseconds on one thread, before all the changes and after all of them. The changes were not timed one by one; each row
names the queries that should depend on it most.

| Change | Query, from 0 | Before | After | DuckDB |
| --- | --- | --- | --- | --- |
| `LIKE` is a filter on dictionary codes. It looks for the pattern's longest plain run in UTF-8, by its first and last byte, eight places at once. | 20, a count | 2,175 | 321 | 269 |
| So is `<>`, and other columns are read only for rows that pass. | 22, two `LIKE`s and a `<>` | 4,784 | 293 | 492 |
| A top N's cutoff is a filter whose range narrows. | 23, `SELECT *`, which also has a `LIKE` | 336 | 18 | 297 |
| Group slots carry spare hash bits, and a batch's slots and tuples are fetched together. | 15, by user | 271 | 143 | 165 |
| Rows that tie on the first sort key are compared with the last winner, instead of all being sorted. | 32, 5 million groups that all count 1 | 2,986 | 1,023 | 1,168 |
| `COUNT(DISTINCT)` takes strings as bytes. | 5 | 531 | 270 | 75 |
| Large dictionaries get a whole memo, and their strings are fetched together. | 33, by URL | 1,722 | 1,409 | 613 |
| Addition and single-group sums are written for vector instructions. | 29, 90 sums | 413 | 325 | 23 |

The limit of 2,000,000 groups is gone. Groups were already charged to the query's memory, which still bounds them.

The dashboards' mix did not slow. `DensityBenchmark` at 5,000 rows a second gave a mean of 126 and 144 microseconds before, and 90 and 115
after, in the order before, after, after, before. Queries that touch little of the changed code moved as much, so we claim no gain.

## Wrong guesses

- We expected searching the bytes to be the cost of `LIKE`. It was 0.7% of a profile of 20 queries. Copying strings out of
  dictionaries was 25%, as each copy waited for two cache misses in turn. Hence the prefetch, and a sweep in order once many rows use a dictionary.
- We took query 32 for a hash table's problem alone. But every group counts 1, so the cutoff turned nothing away, and all 5 million were sorted.
- Sizing a merge's buffer at once saves copying, but the gain was within the noise.
- `LENGTH` gained nothing that we could measure: 1,487 ms before, and 1,103 and 1,607 after.

## What is left, by size

[many-groups.md](many-groups.md) tells what was done about these next.

1. **Large groupings do not scale with threads.** Query 32 takes 1,023 ms on one and 1,111 on four, where DuckDB goes from 1,168 to 235.
   Each lane builds its own table, and the last merge hashes half of the groups again on one thread. Lanes should divide their groups by
   hash, and each merge one part. This is most of the gap on four threads.
2. A function of a string decodes, hashes and pools each distinct value (query 27, 8 times DuckDB's time). It could run on dictionary entries, as `LIKE` does.
3. A top N by a string decodes every row's (query 25, 4 times), although stored dictionaries are sorted.
4. `SUM(x + c)` is computed row by row (query 29, 14 times). It equals `SUM(x) + c * COUNT(x)`, except in which rows overflow.
