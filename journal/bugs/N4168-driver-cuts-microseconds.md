# N4168: Varve's driver cuts a time parameter to milliseconds

**Found by.** An independent tester (a model).

**How it showed.** `__time < ?` with an `Instant` of 10:00:00.000500 lacks the row of 10:00:00.

**Cause.** Avatica's messages carry a time as milliseconds.

**Still open.** The driver needs another form, which only a new router would read. Sending text would change the type of every `Instant.now()`.

**Test.** `JdbcDriverTest.aTimeKeepsItsMicroseconds`
