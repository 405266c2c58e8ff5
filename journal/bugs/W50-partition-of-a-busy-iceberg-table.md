# W50: a partition of a busy Iceberg table was read with its replaced files

**Found by** an independent tester, which was a model. With 400 commits the backfill was refused. With 500 it read a file and its compacted copy.

**Cause.** Only the first 1,000 names in `metadata/` were looked at, and `vN.metadata.json` sorts after every manifest.

**Fix.** The listing is read to its end. Past 100,000 names, which is what a router holds of any folder, the backfill is refused, since a log cannot be ruled out. A gzipped metadata file counts too.

**Test.** `DataFilesTest.aLogIsNotMissedBehindOtherFiles`. **Cost.** Up to 100 pages of a listing, only where a large `metadata/` lies above the files.
