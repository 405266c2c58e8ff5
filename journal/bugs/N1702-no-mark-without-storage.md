# N1702: without object storage, answers stand still with no mark

**Found by** a tester, which was a model, and which moved the objects' folder away under a running stream.

**Cause.** A task's lag reaches routers by a logged command, and nothing commits without storage. The leader still confirms its last commit, so answers are not stale either.

**Not fixed,** for lack of time, and no fix was tried. Routers could keep [asking writers](N1801-no-lagging-mark-until-finalized.md) whenever commits stand still.
The task would also have to count the rows that it has published past the logged cut.

**Test.** `LaggingTest.answersAreMarkedWhileNothingCommitsForWantOfStorage`, which is expected to fail.

**Fixed in 0.6.0** by [the watermark](../watermark.md).
