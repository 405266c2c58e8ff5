# B21: a restore passes a damaged segment without `--accept-loss`

**Found by** an independent tester, which was a model.

**How it showed.** After one bit of a segment was changed, `restore --to` exited with 0, and the copy answered `DAMAGED`. Another tester found that `--accept-loss` could not pass an object that gives read errors.

**Cause.** Restores compared only sizes. A resumed copy skipped any file of the right size, and a copy passed over only objects that were missing.

**Fix.** A restore reads the source's files first. A copy then reads its own, and copies the faulty ones again. It passes over an unreadable object, which the first check has reported.

**Tests.** `RecoveryTest.noRestorePassesADamagedFileInSilence`, `aResumedCopyReplacesWhatWasCopiedDamaged` and `aCopyCanGiveUpAFileThatCannotBeRead`.

**Cost.** A restore in place and a dry run now read all the data, where they read none. A copy reads it three times, where it did once. A restore in place with `--accept-loss` still compares sizes, since no finding could stop it.
