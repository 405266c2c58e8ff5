# L35: a backfill that was repeated in another order discarded late rows

**Found by** an independent tester, which was a model. It backfilled two files, appended a row, and named the same files the other way round. No `--again` was asked for.

**Cause.** The record of a finished backfill was named after the ordered list of its paths. A moved or copied file escaped it too.

**Fix.** `EarlierBackfills` names a record after the sorted digests of the files' bytes. The record by paths stays beside it. Dropping that was the first plan, but it is all that 0.4.0 left, and it also knows files that were compressed again, whose bytes differ.

**Left.** A backfill by URI is still known by its URI, and its files' number and size. The router does not read the files.

**Test.** `RerunsTest.aRepeatedBackfillIsKnownWithItsFilesInAnotherOrderOrPlace`. **Cost.** The command reads each file once more, for its SHA-256.

**Still open (L35),** as an independent tester of the fix found. The record by paths still depends on their order, and only it knows files that were saved again, or that 0.4.0 backfilled. `RerunsTest` has a case that is expected to fail.
