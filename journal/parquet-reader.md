# Who decodes Parquet

**Problem.** Two kinds of sound file were misread without a word. A dictionary with 32-bit indexes gave its first value in every row, and
small LZ4 pages in Hadoop's framing gave other numbers. Both faults lay in the internal decoders of Hardwood 1.0.1, which Varve called
because Hardwood's public readers start threads and hold memory that nobody can bound. Every test file had come from DuckDB or pyarrow, and neither writes such pages.

**Upgrading was no way out.** Hardwood 1.1.0 mends the mask but not LZ4, and it has removed the page decoder that Varve called. Its history since 1.0.1
also names more faults of this kind: values decoded past a page's end from a reused buffer, levels above the column's highest, and levels in the old `BIT_PACKED` encoding.

## The trial

- **Real files:** 996 from parquet-java 1.17.1, pyarrow 25, DuckDB 1.5.1, Polars 1.44 and fastparquet 2025.12, compared cell by cell with what pyarrow reads. They vary the codec,
  the encodings, the page version and size, the share of nulls, the numbers' widths and the nesting. `writers.py` makes all but parquet-java's, for `ParquetWritersTest`.
  DuckDB was the other reader for 14 files that pyarrow refuses, nine from DuckDB and five of its own. Those came later, so Hardwood was not given them. Four more were left out, since both refuse them.
- **Made pages:** the 37 cases of `ParquetEncodingsTest`. They cover indexes of 0 to 32 bits and deltas of 0 to 64 under eight codecs and framings, six unusual pages and twelve damaged ones.
- **Speed:** CPU nanoseconds a row on one thread, for 1.5 million rows of 11 columns with skewed keys, from the file to finished batches. Each figure is the best of five passes. The designs
  ran in turn, three times, on a busy machine.

| Design | Real files | Made pages that fail | pyarrow, dictionaries | pyarrow, plain | Deltas, Zstandard | DuckDB |
| --- | --- | --- | --- | --- | --- | --- |
| Hardwood, as in 0.5.0 | 35 wrong and 77 refused, of 982 | 20 | 338, 315, 279 | 587, 481, 461 | 785, 719, 713 | 247, 236, 246 |
| Hardwood, mended from outside (59e4a2ad) | All right | 10, of which 7 are read without a word | 369, 258, 259 | 558, 527, 494 | 783, 708, 889 | 301, 236, 350 |
| parquet-java's readers for everything (3a188227) | All right | 4 | 436, 397, 511 | 793, 625, 849 | 757, 705, 879 | 396, 367, 479 |
| **parquet-java, with runs and plain values read in bulk** | All right | 0 | 323, 246, 295 | 538, 473, 607 | 782, 668, 831 | 297, 216, 292 |

The mended design needs reflection into a private field, and still takes a page that is too short for a whole one.

**A wrong guess:** that the reference implementation would be safe as it is. Its reader of runs takes an empty run for an endless one, so it gave 10, 10, 10 for 20, 20, 20.
It fills a run that is cut short with zeros. And it allocates what a run's header claims, so five bytes exhausted a heap of 512 MiB, which would end a worker.
A check that walks the runs first would be most of a decoder. So `ParquetRuns` walks them, and leaves the unpacking to the library. That and plain values were changed together,
and the columns above tell them apart only roughly: the files with dictionaries gain mostly from the runs, and the plain one from the plain values.

**Chosen:** the last. parquet-java parses the footer and the page headers, unpacks bits, and decodes the three delta encodings, split streams and old levels. It needs no Hadoop.

**Cost.** None of our code went: Parquet's classes grew by about 600 lines, since the schema's tree, the codecs and the pages' layout were Hardwood's. parquet-java has those only in
its module for Hadoop, which takes 50 MB with Hadoop's client. The jars grew from 0.7 to 5.1 MB.

**LZ4 needs no trial and error.** A bare block must begin with a literal, so its first four bits are never 0. Those of a frame under 256 MiB always are.

**Against the goal** of 5 million rows a second, a file with dictionaries takes about 1.5 cores and one with deltas 3.5. About half of that is fitting values to columns, which this change left alone.

## Several files in one heap

`load` reads up to four files at once, and each reserved what its footer's sizes suggested. Those leave out the prefixes that `DELTA_BYTE_ARRAY` repeats, and each file could then grow to the whole heap.
Four files of 3 KB that each spell 150 MB exhausted a heap of 1 GiB, and one alone exhausted 500 MiB.

A reservation now grows with each page. When the shared third of the heap is taken, one file at a time may go past it, and the others wait. Reserving for the worst case
instead would have made all of parquet-java's files of version 2 take turns, however small their pages.

That alone changed nothing. The reservation ended with the cutting, while the slices still held the pages, and a slice took 4,096 rows however long they were. It now lasts until the slices
are read, and a slice ends at 48 MiB of text. The four files then passed `load --check` in 500 MiB. A real load of them still exhausted that heap, until [the requests in flight were bounded too](input-tested.md).
