# N1882: each lost part of the rows that are set aside needs its own reset

**Found by** a tester, which was a model.

**How it showed.** An hour of a unique table lost its file, and then the files of two parts of its rows that were set aside. After the reset that the warning asks for,
the warning came back for the second part. Each reset reads the whole backlog again.

**Cause.** A seal reads only a bucket's first part (`SealPlan.mended`), so only that part's loss is on record at the reset. `AsideRules.noteReset` gives up only the losses on record.
The next one is found afterwards, and `noteLoss` asks for every partition again, although the reset has gone back behind that part too.

**Not fixed,** for lack of time, and no fix was tried. A part could remember the partitions that were reset to its first offsets or before. Or the sealer could check every part's files
before it reports a loss. The test would then have to move to the sealer.

**Test.** `InboxRulesTest.oneResetMakesUpForEveryPartThatWasLostBeforeIt`, which is expected to fail.
