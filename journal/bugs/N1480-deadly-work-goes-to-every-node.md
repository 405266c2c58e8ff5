# N1480: work that had killed a node was handed to every other

**Found by** independent testers, which were models, as the second half of [C26](C26-one-query-kills-every-store.md) and [C27](C27-rows-outgrow-their-records.md).

**Cause.** Nothing told a death by some work from any other crash.

**Fix.** [Nodes note their suspects](../suspects.md). That entry has the options and the costs.

**Tests.** `SuspectsTest`, `DeathNoteTest`, `SuspectQueriesTest`, `SuspectRecordsTest` and `LakeJobsTest.norOneThatIsBlamedForAWorkersDeath`.
The whole path needs an uncharged allocation, so it was tried only on a patched build.
For routine work: `SuspicionTest`, `MergesTest.onlyTheSegmentsOfADeadlyMergeWait`, and the tests of blame in `SealSchedulerTest`, `StoredRollupsTest`, `AppenderTest` and `PartStagerTest`.
The first of `MergesTest`'s, which was marked as a known bug, could never have passed: its merges took no time, so no look could find them.

**Still open.** A stream's commit and a store's loading are not watched, and `SuspectRecordsTest.aCommitCanBeBlamedForItsWritersDeath` is marked.
