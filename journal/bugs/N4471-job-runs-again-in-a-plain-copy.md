# N4471: a job runs again after a restore of a plain copy

Found by an independent tester (a model), after the fix of N4290.

**How it showed.** A `REPLACE` was queued when object storage was copied. It succeeded, and 100 events of its hour came afterwards. The copy was restored, and the job ran again and replaced those events.

**Cause.** A copy that lags has a whole log, so a restore takes its last commit for the original's last.

**Fix.** The command tells the restore when storage may be a copy, which then cancels jobs as in N4470.

**Cost.** A cluster whose replicas all have new addresses looks the same, and has lost nothing. Its queued corrections are cancelled too, and the report names them.

**Test.** `LostWindowTest.aRestoreOfAPlainCopyCancelsAJobWithoutACut`.
