# N1460: a DATE parameter keeps its time of day

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** With `{"type": "DATE", "value": "2027-01-05T02:30"}`, `CAST(__time AS DATE) = ?` matched no row. So did a midnight of UTC, as milliseconds, in a query of another zone.

**Cause.** The value was labelled as a date without a look at it.

**Fix.** It gets 400 unless it is the first instant of a day in the query's zone. Cutting the time off was rejected: a midnight of UTC would become the day before in New York, and a `DELETE` would take more rows than it used to.
A literal such as `DATE '2027-01-05 02:30'` still means the time that it spells out.

**Test.** `StrictWritesTest.aDateParameterHasNoTimeOfDay`.

**Cost.** A program that sends instants under the type `DATE` must say `TIMESTAMP`.
