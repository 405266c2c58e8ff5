# L37: nodes on an unfinished copy found an empty cluster

**Found by** an independent tester, which was a model.

**How it showed.** `restore --to` was killed, and nodes were started on its target. They made a healthy cluster without tables. A second run of the command then said that the copy might be complete.

**Cause.** Founding never looked for `meta/copy-of`, and the command took any mark for its own.

**Fix.** Replicas refuse storage without marks that has `meta/copy-of` or anything in `data/`, which covers a half-done move too. The command tells a founded cluster from a copy by its incarnation.
At first even a replica with a log made that check, which hid the advice for lost marks. A tester noticed, and now only one that knows no cluster makes it.

**Test.** `RecoveryTest.noClusterIsFoundedOnAnUnfinishedCopyOrMove` tests the new check, and so could not fail before. `WholeClusterTest.aNodeOnOtherStorageRefusesToJoinAndSaysWhy` fails if a replica does not make that check.

**Cost.** A listing when a new replica starts.

A second tester found that a folder with `data/` and no `meta/` at all was still exempt, since such a folder takes no requests. It is now looked at directly, and `noClusterIsFoundedOnAFolderThatHasOnlyData` tests that.
