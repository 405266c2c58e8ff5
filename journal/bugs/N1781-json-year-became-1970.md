# N1781: a year in JSON became a time in 1970

**Found by** an independent tester, which was a model, across an upgrade.

**How it showed.** A column with `JSON_VALUE(j, '$.y' RETURNING DATE)` held 2027-01-01 for the number 2027 under release 0.4.0, and 1970-01-01 after it.

**Cause.** [N1080](N1080-json-value-casts-as-text.md) made every number epoch milliseconds, on the guess that they had all given null. Four digits had parsed as a year.

**Fix.** A number is milliseconds only if its text is no time. So only nulls have changed since 0.4.0.

**Test.** `NestedSqlTest.returningCastsAsTheValuesOwnTypeWould`, whose row for 2026 had demanded 1970.

**Cost.** The milliseconds from 1000 to 9999 cannot be read that way, as in 0.4.0.
