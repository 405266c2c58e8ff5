# N1605: the export of a long row did not load back

**Found by** two independent testers, which were models.

**How it showed.** A row that was appended within the limit of 4 MiB was exported, and `load` refused that file as too long.

**Cause.** An export adds nulls, names, escapes, derived values and its mark. CSV's limit also counts characters, where that of NDJSON and Parquet counts bytes.

**Fix.** A file of stored rows may have 16 MiB in a line or a cell, which its slices already had room for. The limit on a row's characters bounds what is stored.

**Left.** A row whose text takes over 16 MiB as JSON must be exported as CSV or Parquet. Requests keep 4 MiB, since a writer does not count those buffers.

**Test.** `ProvenanceTest.theLongestRowsComeBackFromTheirExport`.

**Open.** The longest row takes 48 MiB as JSON, so each slice in flight would need three times its memory. That was not tried, and neither was a refusal of the export, which other programs can read.
If it is the first row, its mark is not found, and the error names the limit of 4 MiB. `ProvenanceTest.aRowThatJsonMakesFarLongerComesBackFromItsExport` is marked.
