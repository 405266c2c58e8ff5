# Scans of long strings, and many scans at once, killed stores

**Found by** an independent tester, which was a model, as two leads beside C1: a store died of `ORDER BY body LIMIT 1` over strings of 100 KB,
and of eight queries at once over strings of 3 MB. The sweep then killed one with eight unions of 120 branches.

**Causes.** None of them was a layout.

- A scan decoded the strings of 1,024 rows before any check, and `LIKE` and the segment writer copied 32 and 64 at a time.
- A top-N kept 1,024 rows beyond its limit, whatever their size.
- A scan could be suspended in its check before it had paid, and 256 could be suspended on any heap.
- Nothing was charged for strings that only passed through, for the batch arrays of a wide scan, or for the reply.

**Fix.** Rows with long strings are read in pieces of a MiB, each charged first. The other loops stop at a MiB too. A top-N trims when it holds
that much. A scan pays before its check, for all three of those things, and a store suspends one scan for each 8 MiB of its heap.

That was not enough with 16 cores on 512 MiB: 32 queries at once still killed both stores, on a wide table and on distinct strings. So wide rows are
read in pieces too, merging two scans is charged first, and a store runs one scan thread for each 64 MiB of its heap. That case was rerun
by hand, and the sweep in CI has four cores.

**Test.** `RowsAndLimitsTest.longStringsAreReadAndDroppedAFewAtATime`, and `MemorySweepTest`.

**Cost.** The first scan of a dictionary reads its offsets, to learn its longest string. A result counts twice while a store encodes it, so on
a small heap large queries get 429 or 413 sooner.
