# The segment format

## Problem

A 30-day query on one key visits 720 segments and wants a row or two from each. Its cost is cache
misses, not decoding. The same files must also scan fast, and hold a dense hour in under 24 bytes a row.

## Options

These were reasoned, and only the chosen ones were built.

- **LZ4 or Zstandard blocks** are smaller, but reading one row means inflating a block, 720 times.
- **Bit-packed pages** give any row in two dependent reads: the page's entry, then its bits. Raw rows
  use them. For a projection, that is still two misses for each column read.
- **Fixed-stride lanes with one frame for the whole projection** need no page entry, and can be
  interleaved so that a key's dimensions, count and sum share a cache line. Projections use them.
  Minimums, maximums and undeclared measures lie apart, so that they don't slow an all-keys scan.
- **Binary search on the key** costs a miss for most of its steps. A hash directory costs about one.

## Which projections to keep

The obvious rule, "keep it if it halves the rows", is wrong for skewed data. In an hour of 250,000
clicks, the projection by campaign, country and device has 157,211 rows, so that rule drops it. But
most of those rows belong to rare keys, and queries ask for the big ones. So each key's shrink is
weighted by its size. The price is thin hours: 37.4 bytes a row, against 18.5 for a dense one.

A sum that overflows drops only its measure, not the projection. Otherwise one column of random ids
would cost a table its projection by key.

## Measured

`StorageBenchmark`, one thread, on a busy machine: 0.32 µs a segment to find a key and read two
aggregates, and 1.0 ns to decode a value.

The first sort was a lowest-digit-first radix sort, and was the largest item in a merge's profile
(16%). Most of its passes only reproduced the key order that the rows already had. The sort now goes
highest digit first, and skips ranges that are in order. Together with one pass fewer over string
columns, merging 48 small segments went from 316 to 262 ns a row. The second figure also had huge
pages, and the machine's load differed, so the gain can't be assigned to one change.
