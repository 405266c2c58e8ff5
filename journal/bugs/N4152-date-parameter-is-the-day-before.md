# N4152: a date parameter landed on the day before

**Found by.** An independent tester (a model).

**How it showed.** `2027-01-05 +01` selected or stored 4 January, or matched no row.

**Cause.** As in N4151, the value stayed text. Varve read that as an instant, while Postgres drops the offset of a date.

**Fix.** [The planner types parameters](../typing-parameters.md). Text that is cast is read by Postgres's rules for that type too.

**Cost.** None.

**Test.** `PostgresTest.aParameterWithoutATypeTakesThatOfItsPlace`
