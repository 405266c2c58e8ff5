# N1480: work that had killed a node was handed to every other

**Found by** independent testers, which were models, as the second half of [C26](C26-one-query-kills-every-store.md) and [C27](C27-rows-outgrow-their-records.md).

**Cause.** Nothing told a death by some work from any other crash.

**Fix.** [Nodes note their suspects](../suspects.md). That entry has the options and the costs.

**Tests.** `SuspectsTest`, `DeathNoteTest`, `SuspectQueriesTest`, `SuspectRecordsTest` and `LakeJobsTest.norOneThatIsBlamedForAWorkersDeath`.
The whole path needs an uncharged allocation, so it was tried only on a patched build.
Merges are not watched, and `MergesTest.aMergeCanBeBlamedForItsWorkersDeath` is marked.
