# N4821: a copy that `INSERT` fills under its original's name does not know its files

**Found by** an independent tester (a model), on real processes.

**How it showed.** A table was renamed, and a new one got its name and, by `INSERT ... SELECT`, its rows. The next lake append doubled them.

**Cause.** `HeirRules` sees only jobs. An `INSERT` reaches the catalog as a push, which does not say what it read.

**Still open.** The push would have to name its sources. `SwapRulesTest.aCopyThatIsInsertedUnderItsOriginalsNameKnowsItsFiles` shows it.
