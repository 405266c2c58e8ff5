# N1525: a woken worker left a draft in a finished export

**Found by** an independent tester, which was a model.

**Cause.** A worker that helped with an export never discarded its drafts when the lock had ended. Release 0.4.0 left the draft too, but its backfills passed over it.

**Fix.** Once the lock has ended and its pieces have settled, a helper discards that lock's drafts. A helper that is killed between its late draft and that step still leaves it.

**Test.** `LakeJobsTest.aHelperThatWakesAfterTheExportLeavesNoDraft`. **Cost.** Each helper lists the drafts once for each export.
