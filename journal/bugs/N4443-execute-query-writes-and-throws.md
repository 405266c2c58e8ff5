# N4443: `executeQuery` stores an `INSERT`'s rows, and then throws

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** The row was there after the exception, so a retry doubles it.

**Cause.** The router runs whatever it is sent, and the driver misses a result only afterwards.

**Fix.** The driver refuses a change in `executeQuery` before it sends it, as it did for prepared statements.

**Test.** `JdbcDriverTest.anInsertThatIsSentAsAQueryIsRefusedBeforeItWrites`
