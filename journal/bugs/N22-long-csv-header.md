# N22: a CSV header is cut at 64 KiB

**Found by** an independent tester, which was a model, by reading.

**How it showed.** If the cut fell inside the last name, that column was null in every row.

**Cause.** The header was sought in the text's first 64 KiB, as if they were all of it.

**Fix.** Only whole lines are searched, and a longer header gets 400.

**Test.** `CsvTest.aHeaderThatIsTooLongToSeeWholeIsRefused`.

**Cost.** None.
