# B22: a failed export looked finished, and one cut reply failed an export

**Found by** an independent tester, which was a model. S3 refused the manifest, and the failed job left its parts and `_SUCCESS`. An export that was cancelled while it published went on to the end. The cut reply is [C25](C25-cut-listing-kills-a-node.md).

**Cause.** An attempt takes nothing back once a marker may be there, because the next attempt may take the folder for finished. Nobody cleaned up if there was no next attempt.

**Fix.** An attempt checks its lock before it publishes each file. `FailedExports` remembers the folders that its worker has written to, and empties one when the timeline shows that its job has failed for good. It deletes the markers first, and keeps trying for an hour.

**Not taken.** Cleaning up before the last attempt gives up. It may have lost its lock unawares, and would then delete files that its successor has just confirmed. It would also miss a job that is cancelled between two attempts.

**What the first fix got wrong.** It decided once that the markers were its own. A second tester delayed a delete for 6 s, emptied the folder and exported again, and the retry deleted the new manifest. Each try now first looks for the failed job's parts (`aSlowCleanUpSparesTheMarkersOfTheNextExport`).

**A lost worker** left its files too, since no other node had the job's request once the job had ended. Every worker now reads the request of a running export, and cleans up once the job has failed and its worker's session is gone (`norOneWhoseWorkerIsLostBeforeItHasCleanedUp`). That costs each worker one small read for each export.

**A delete that arrives late.** A tester's proxy delivered a `DELETE` of `_SUCCESS` 3 s late, after the job's next attempt had written that again. So a marker is now deleted only where it cannot stay.
An attempt that finds `_SUCCESS` of its own commit keeps the files, counts their rows from their footers, and adds the manifest (`aLaterAttemptAddsTheManifestAndDeletesNothing`).
A clean-up deletes only the markers that it sees (`aCleanUpDeletesNoMarkerThatItsExportDidNotWrite`). Keeping `_SUCCESS` while the files were written again would have shown readers an incomplete export.

**Left.** An export that fails or meets an erasure after it wrote `_SUCCESS` must still delete that. If the request or the worker is held up, it can delete the marker of a later export or attempt. A conditional delete cannot close that gap: every `_SUCCESS` has the same tag, and a directory has no such call. If all workers are lost together, the files stay, and `aCancelledExportLeavesNothingThoughAllWorkersWereLost` is marked.

**Tests.** `LakeJobsTest.anExportWhoseManifestIsRefusedLeavesNothing`, `norDoesOneThatIsCancelled` and `norOneThatIsCancelledBetweenItsAttempts`.
