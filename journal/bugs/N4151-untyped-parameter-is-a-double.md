# N4151: a parameter without a type made money a double

**Found by.** An independent tester (a model).

**How it showed.** node-postgres got 818 cents for 821, and `n / $1` made no buckets.

**Cause.** Types were worked out only for a client that asked for a description. Otherwise the value stayed text, which arithmetic reads as a double.

**Fix.** [The planner types parameters](../typing-parameters.md).

**Cost.** A value that does not fit its type is refused, as in Postgres.

**Test.** `PostgresTest.aParameterWithoutATypeTakesThatOfItsPlace`
