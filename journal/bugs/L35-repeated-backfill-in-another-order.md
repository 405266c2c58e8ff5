# L35: a backfill that was repeated in another order discarded late rows

**Found by** an independent tester, which was a model. It backfilled two files, appended a row, and named the same files the other way round. No `--again` was asked for.

**Cause.** The record of a finished backfill was named after the ordered list of its paths. A moved or copied file escaped it too.

**Fix.** `EarlierBackfills` names a record after the sorted digests of the files' bytes. The record by paths stays beside it. Dropping that was the first plan, but it is all that 0.4.0 left, and it also knows files that were compressed again, whose bytes differ.

**Left.** A backfill by URI is still known by its URI, and its files' number and size. The router does not read the files.

**Test.** `BackfillRerunsTest.aRepeatedBackfillIsKnownWithItsFilesInAnotherOrderOrPlace`. **Cost.** The command reads each file once more, for its SHA-256.

**What the first fix missed,** as an independent tester found. The record by paths still depended on their order, and only it knew files that were compressed again, or that 0.4.0 had backfilled.
Sorting the paths would not have been enough, since a file that is saved with other line ends has another size.

A backfill now leaves three records, and any of them finds it: by the files' bytes, by a sum of hashes of their rows (`RowsSum`), and by their sorted paths, rows and size.
A record of 0.4.0 is found by its rows and size, and confirmed by trying each order of the paths. Going by rows and size alone would refuse another day's files of fixed width.
Over eight files have too many orders, so there such a chance costs an `--again`.

The tests are `BackfillRerunsTest.aRepeatedBackfillIsKnownWithItsFilesSavedAgainInAnotherOrder` and `EarlierBackfillsTest`. The command hashes each value once, while it checks the files.
