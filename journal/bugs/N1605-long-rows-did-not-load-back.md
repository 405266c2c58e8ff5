# N1605: the export of a long row did not load back

**Found by** two independent testers, which were models.

**How it showed.** A row that was appended within the limit of 4 MiB was exported, and `load` refused that file as too long.

**Cause.** An export adds nulls, names, escapes, derived values and its mark. CSV's limit also counts characters, where that of NDJSON and Parquet counts bytes.

**Fix.** A file of stored rows may have 16 MiB in a line or a cell, which its slices already had room for. The limit on a row's characters bounds what is stored.

**Then JSON.** The longest row takes 48 MiB as JSON. Raising the limit for every slice would have multiplied the heap by the slices in flight. So `load` and `backfill` read a line of up to 64 MiB,
and a slice that holds a long one is read alone. Requests keep 4 MiB, since a writer does not count those buffers. Refusing the export was rejected, since other programs can read it.

**Tests.** `ProvenanceTest.theLongestRowsComeBackFromTheirExport` and `aRowThatJsonMakesFarLongerComesBackFromItsExport`.

**Open.** A line is held about five times: while its mark is sought, twice as a slice, and twice by its parser. A worker's thread has 128 MiB for that, so the lake keeps 16 MiB.
It needs a parser that streams a line. If that line is the first, its mark is not found, and the error names the limit of 4 MiB. `LongLinesTest` has the marked case.
