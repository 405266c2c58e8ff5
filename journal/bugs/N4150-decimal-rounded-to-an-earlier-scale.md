# N4150: pgjdbc rounded a decimal to an earlier run's scale

**Found by.** An independent tester (a model).

**How it showed.** `SUM(clicks) * ?` gave 0 for 3 × 0.15 after six runs with the rate 1.

**Cause.** A computed decimal was described with a scale that followed from the parameter's value. pgjdbc keeps a description from the fifth run on, and rounds to it. Our check of that description compared types, but not scales.

**Fix.** A statement with parameters describes its computed decimals without digits. A changed scale of any other column gives the error on which pgjdbc prepares again.

**Cost.** Such a column's metadata has no scale, as in Postgres.

**Test.** `PostgresTest.aDescriptionDoesNotDependOnAValue`
