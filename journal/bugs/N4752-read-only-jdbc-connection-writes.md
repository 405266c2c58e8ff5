# N4752: a read-only JDBC connection writes

**Found by** an independent tester (a model). After `setReadOnly(true)`, an `INSERT` stored its rows.

**Cause.** Neither the driver nor the router looked at the flag.

**Fix.** Varve's driver keeps the flag, and refuses each change with 25006, also that of a statement which was prepared earlier. Avatica's driver can send no change at all.

**Test.** `JdbcDriverTest.aReadOnlyConnectionWritesNothing`.
