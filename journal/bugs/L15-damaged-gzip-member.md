# L15: damage to a later gzip member dropped the rest

**Found by** an independent tester, which was a model. With one bit flipped in the header of a second member, a push, a load and a backfill
all succeeded with the first member's rows alone. Varve's own `.gz` exports have a member for each page.

**Cause.** The JDK's `GZIPInputStream` takes any failure to read a later header for the end of the data.

**Fix.** Pushes, parts and files go through Commons Compress, which refuses any byte that belongs to no member. That includes zeros at the end,
which `gzip` forgives, since a crash leaves those in place of a lost tail. A check that the JDK's reader had used up its input would not do: it
uses up a header that is cut short.

**Other decoders.** NDJSON, CSV and Parquet strings already refused bytes that are not UTF-8. Column batches and URLs replaced them with U+FFFD, and
now refuse them. A Parquet export had no checksum, so a flipped bit read back as another value. Its pages now carry a CRC, which `load` checks.

**Tests.** `DamagedInputTest`, `HttpServerTest.routesAndDecodesOnOneConnection` and `ParquetExportTest.aFlippedBitInAnExportsValuesIsNoticed`.

**Cost.** One more library, and one more pass over the dictionaries of a column batch.
