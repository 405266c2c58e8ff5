# N1785: a table with an old `where` could not change its retention

**Found by** an independent tester, which was a model, across an upgrade.

**How it showed.** Release 0.4.0 took `f IN (0,1,2)` as a `where`. After the upgrade, every `PUT` of that table got 400, whatever it changed.

**Cause.** A `PUT` states the whole definition, and all its SQL was checked as new for [L32](L32-unquoted-date.md).

**Fix.** The `where` and each `expr` are checked by themselves. One that fails passes if the table already has that text in that place.

**Test.** `SlipsTest.aDefinitionKeepsTheSlipsThatAnEarlierReleaseTookAndGainsNone`. A table that 0.4.0 had made was also changed on real processes.
