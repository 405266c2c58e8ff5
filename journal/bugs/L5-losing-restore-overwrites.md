# L5: a restore that loses overwrites the winner's start

**Found by** an independent tester, which was a model.

**How it showed.** One `restore --force` was suspended, another finished, and the first woke and failed. At the next restart 500 of 1,000 rows were gone.

**Cause.** A restore was a seal, three plain puts and a reopening. Both wrote `meta/incarnations/N`, and only then learnt who had won.

**Fix.** There is no seal. A restore stores its beginning under a name that it draws, and one `putIfAbsent` of a mark that carries the name ends the old
incarnation and begins the new. Every later mark carries it on. What the restore relies on is checked after the last mark is read, and the put
succeeds only if that mark is still the last. So a paused restore also fails once its backup is gone, and a killed one stops no cluster.

**Tests.** `RestoreModelTest` kills, pauses and overtakes restores before each of their writes. The tester's script waited for the seal and for the
backup to be stored again, so it was replaced by one that suspends the command at its first write. That one fails on 0.2.0 too.

**Not taken.** A digest of the beginning in the mark would have noticed the overwrite, and lost the state all the same.

**Cost.** Witness marks are in format `VVWM` 2, and a beginning has a longer name.
