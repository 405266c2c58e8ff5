# L38: a parameter with a misspelled field is null

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `UPDATE t SET spend = spend * ?` with `{"type": "BIGINT", "Value": 2}` made every spend null.

**Cause.** A parameter ignored unknown fields, and a missing value means null.

**Fix.** It refuses them, in queries too.

**Test.** `StrictWritesTest.aParameterWithAMisspelledFieldIsNotTakenForNull`.

**Cost.** None.
