# N1422: `a | b` kept a space after each text

**Found by** an independent tester, which was a model.

**Cause.** Only a space after the separator was known as padding.

**Fix.** If the header has spaces on both sides of every separator, unquoted cells lose all spaces at their ends.

**Test.** `CsvTest.readsLikeTheCleanFile`. **Cost.** Such a file must quote a text to keep those spaces.

**What the fix broke,** as an independent tester found. Such a log that 0.4.0 had loaded now gave other rows, and counted twice once it was rotated. `load` now looks for its first row without those spaces (`RotatedLogsTest.anAlignedLogIsKnownThoughRelease040KeptItsSpaces`).
