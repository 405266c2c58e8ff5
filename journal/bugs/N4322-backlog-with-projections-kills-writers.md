# N4322: a backlog with many projections killed its writer, again after each restart

**Found by** an independent tester (a model), on 0.6.0. A table had 16 projections of 20 measures, and its stream began 400,000 records behind. One file had 418 MB for 183,600 rows.

**Cause.** A backlog was encoded with its rollups under no budget, and all its files were then copied into one object. A replay of rejected records did the same.

**Fix.** `BoundedUpload` encodes within the task's own share of memory, and halves rows that do not fit, as workers do. It stores an object whenever the waiting files have filled that share.
Leaving the rollups out would have been simpler, but a backlog's large files are not merged again, so they would have lacked them for good.

**Cost.** While it commits a backlog, a task can take up to twice its share beside its rows. Smaller segments shrink less in their projections.

**Test.** `BacklogFilesTest.projectionsThatOutgrowTheHeapAreWrittenInPieces`.
