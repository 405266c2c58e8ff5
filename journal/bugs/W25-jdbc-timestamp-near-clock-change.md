# W25: `getTimestamp` was an hour off near a change of clocks

**Found by** an independent tester, which was a model, with the manual's set-up and a JVM in UTC.

**Cause.** It is the driver's. `DateTimeUtils.unixTimestampToSqlTimestamp` reads the wall clock in the JVM's zone, and looks up the offset of
`timeZone` at that instant, which is the wrong one unless the two zones are the same.

**Fix.** The manual says to run the JVM in `sqlTimeZone`, and no longer offers `timeZone`. That set-up is exact but for the repeated hour.

**No answer of the router cures the other set-up.** The driver sends neither zone. A shifted number would suit one JVM zone and spoil the others,
and `getString` in all. The types that the driver does not convert need objects that JSON cannot carry, or have no `getTimestamp`.

**Tests.** `JdbcTest.timesAreExactInAJvmOfTheirZone`, which needed no change to the router. `timesAreExactInAJvmOfAnotherZone` is expected to fail.
