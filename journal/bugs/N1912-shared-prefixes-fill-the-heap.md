# N1912: a Parquet file of 1,538 bytes killed every worker

**Found by** a tester, which was a model, while it checked the fix of C27.

**How it showed.** The file had 4,000 strings of 250 KB with one prefix, in `DELTA_BYTE_ARRAY`. A backfill ran both workers out of memory. In `PLAIN` it was refused.

**Cause.** A page was charged for its inflated size and its number of values. In this encoding, that leaves out the bytes that each string takes from the one before it.
The library then made all of the page's strings at once, here 1 GB. A dictionary also repeats strings, but its pages are kept as indexes.

**Fix.** `ParquetPrefixes` adds up the prefixes' lengths, with which the page's values begin. The page is charged for them before any string is made. The tester's file is now refused, and no node dies.

**Options.** The worst case, which is the page's size for each value, would refuse ordinary files. Making the strings a few at a time would accept more files, but needs a second decoder of pages.

**Test.** `SharedPrefixesTest`, for both versions of pages, with nulls and in lists. Its six refusals failed without the fix.

**Cost.** Such a page is inflated twice. One that spells more than a worker's thread has is refused, even if the heap happened to hold it before.
So are 8,000 strings of 50 KB on a worker of 768 MiB, as they are in `PLAIN`.

**Not done.** `load` lets files take turns by the sizes in their footers, which lack the prefixes. Several such files together can still fill the command's own heap.
