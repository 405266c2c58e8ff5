# N4443: `executeQuery` stores an `INSERT`'s rows, and then throws

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** The row was there after the exception, so a retry doubles it. The tester also saw a read-only connection write, which no test shows.

**Cause.** The router runs whatever it is sent, and the driver misses a result only afterwards.

**Still open.** No fix has been tried.

**Test.** `JdbcDriverTest.anInsertThatIsSentAsAQueryIsRefusedBeforeItWrites`
