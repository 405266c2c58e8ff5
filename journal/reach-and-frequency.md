# Reach, frequency and overlap

## The problem

A frequency histogram, an exact reach by advertiser and an overlap all got 413, because a subquery's groups were a result of at most a million rows. Sketches ignored their size, had no set operations, and read raw rows.

## Groups of groups

The outer grouping now runs inside the inner one's scan. Whoever completes a group hands it on: a store if it has all the group's rows, and otherwise the router, a part at a time on several threads.
A shuffle between stores would keep a striped key's groups off the router too. It was not built, since it needs a new kind of message and of failure.

These are the best of several runs on four cores of a busy machine, with one store and 12 million rows. DuckDB had the same cores and gave the same answers.

| Query | Inner groups | Varve | DuckDB |
| --- | --- | --- | --- |
| The largest advertiser's histogram | 5.0 million | 290 ms | 121 ms |
| The second's | 1.7 million | 104 ms | 53 ms |
| Reach by advertiser | 11.7 million | 735 ms | 166 ms |

**The goal of DuckDB's speed is missed by two to four times.** The goal's own case, about 44 million users in one real hour, was not run, and would need several times a query's default memory.

## Sketches in projections

| Option | Cost |
| --- | --- |
| A serialized sketch for each group | Rollups hold only longs, so their format, merging and range reads would all need a second kind of column. One column would serve one kind of sketch. |
| The values that decide the sketch, as rows | One more dimension. The 4,097 values with the least hashes give the same theta sketch, and the value that fills each register the same HyperLogLog. |

The second was taken. Its rows are ordinary ones, so late appends, edits, undo and erasure need nothing new. Two wrong guesses showed only on a real cluster:

- **Thinning after grouping is too late.** A key with five million users outgrew the heap first, so just the large advertisers got no sketch. A sieve now drops values as they are read.
- **The same registers did not give the same estimate.** The library's usual estimator counts the updates that it saw, and gave 47,467 for five million users. The test had compared the other estimator, which depends on the registers alone. Queries now use that one, so their answers no longer depend on the order of rows either.

On the same data, reach took 16 ms with the projection and 79 ms from raw rows. An overlap took 14 ms and 207 ms. Both ways gave the very same numbers. The nodes were not warmed up.

An independent tester, which was a model, found two silent errors before any release. Sketches of a `long` and of a `string` had no overlap (N1007), and a sketch that a job had stored as text counted as one value (N1008). Both statements are now refused.

The goal of 50 ms over 30 days of `month` was not measured, because that benchmark repeats one hour's users.

## Filters on join keys

The smaller side of a join is read before `WHERE` is bound. So the binder now looks ahead for comparisons of a key with literals, and gives them to both sides. It does the same for `ON` and for a side's own filter, unless the join keeps the other side's unmatched rows. `ReachTest` compares 360 such joins with DuckDB.
