# L38: a parameter with a misspelled field is null

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `UPDATE t SET spend = spend * ?` with `{"type": "BIGINT", "Value": 2}` made every spend null.

**Cause.** A parameter ignored unknown fields, and a missing value means null.

**Fix.** It refuses them, in queries too. Another tester found that `{}` still bound a null, so a parameter now needs its `type` even then.
One with a type and no `value` stays a null, since many JSON libraries leave nulls out.

**Test.** `StrictWritesTest.aParameterWithAMisspelledFieldIsNotTakenForNull` and `anEmptyParameterIsNotTakenForNull`.

**Cost.** None.
