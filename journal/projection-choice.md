# Choosing projections by cuts in time

## Problem

A third of dashboard windows start at an arbitrary millisecond, and days in Asia/Kolkata start on
the half hour. An hourly projection is exact for most of such a query and wrong at a few instants.

## Options (reasoned, not measured)

1. Use a projection only if the window and the floor are aligned to it. Simple, but the queries
   above would read raw rows for all 720 hours.
2. Split the window once for the query, at the floor's boundaries. It cannot use a segment's real
   first and last times, and `PT1S` over 30 days makes 2.6 million pieces.
3. Decide in each segment, bucket by bucket. A *cut* is an end of the window, a boundary of any
   floor, or a constant that time is compared with. A projection's bucket is exact unless a cut
   falls among the times that the segment has in it. Otherwise it goes to the next finer projection.

We took 3 (`SegmentCover`, `TimeCuts`). Its work is bounded by the buckets of the finest projection.
It knows nothing of zones: it only asks a floor for its next boundary, so daylight saving needs no
case of its own. That does require periods to tile time, which `TimeBucketsTest` checks through Lord
Howe's half-hour changes. Whether a shape of projection has the needed columns is decided once for
each plan, and found again by identity.

One trap: a bucket can start before a cut although all the segment's rows in it come after. The
bucket is then exact, but its own start time would floor into the wrong period, so the reader raises
it to the span's first time.

## Evidence

`FastPathsTest` compares 150 random stages a seed with a plain scan that has no projection, pruning
or shortcut. It passed 30 seeds. The plain scan shares the expression kernels and accumulators, so
those have direct tests too. `ReadsLittleTest` counts the rows that are read.

We planted three faults. The random test caught an ignored ragged start (9 seeds of 10) and a
misplaced cut (1 of 10). It missed the removal of the raise described above, which now has a test of
its own.
