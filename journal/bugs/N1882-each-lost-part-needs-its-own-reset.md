# N1882: each lost part of the rows that are set aside needs its own reset

**Found by** a tester, which was a model.

**How it showed.** An hour of a unique table lost its file, and then the files of two parts of its rows that were set aside. After the reset that the warning asks for,
the warning came back for the second part. Each reset reads the whole backlog again.

**Cause.** A seal reads only a bucket's first part (`SealPlan.mended`), so only that part's loss is on record at the reset. `AsideRules.noteReset` gives up only the losses on record.
The next one is found afterwards, and `noteLoss` asks for every partition again, although the reset has gone back behind that part too.

**Fix.** A partition remembers the commit of its latest reset, if that went back to the sealed offset or before (`Past.rewoundIn`). A later stop, or a reset forwards, clears it.
A lost entry that is older than that commit needs no further reset of that partition, and is given up at once if it needs none at all.

**Options that were only reasoned about.** The sealer could check every part's files before it reports a loss. But there may be 10,000 parts, damage shows only on reading, and a user could still
reset between two reports. The entry could also stay until the stream has read past it again. That would keep a chance to put the file back if Kafka has expired those records, but the
warning would ask for a reset during all that reading, and each reset starts it again.

**What remains.** If those offsets have expired, a second lost file may be given up just before the stream stops and says so. A reset to `"earliest"` does not count, since nothing shows whether it reaches back far enough.

**Tests.** `InboxRulesTest.butNotOneThatReadsThemNoMore`, and `oneResetMakesUpForEveryPartThatWasLostBeforeIt`, which failed before.

**The marked test** of what is left is `InboxRulesTest.aLostPartIsKeptIfItsOffsetsTurnOutToHaveExpired`.
