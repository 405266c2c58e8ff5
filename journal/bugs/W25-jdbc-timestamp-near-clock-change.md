# W25: `getTimestamp` was an hour off near a change of clocks

**Found by** an independent tester, which was a model, with the manual's set-up and a JVM in UTC.

**Cause.** It is the driver's. `DateTimeUtils.unixTimestampToSqlTimestamp` reads the wall clock in the JVM's zone, and looks up the offset of
`timeZone` at that instant, which is the wrong one unless the two zones are the same.

**Fix.** The manual says to run the JVM in `sqlTimeZone`, and no longer offers `timeZone`. That set-up is exact but for the repeated hour.

**No answer of the router cures the other set-up.** A proxy between the real driver and a router tried each, for 2027-03-14T09:30Z in New York. Both users have the
set-up of 0.2.0's manual, and their requests are the same but for random ids.

| The router sends | JVM in UTC | JVM in New York |
| --- | --- | --- |
| The wall clock, 05:30 | `getTimestamp` is 10:30Z | Right |
| 04:30 | `getTimestamp` is right, and `getString` says 04:30 | Both are an hour off |
| The type as a `java.sql.Timestamp`, which JSON cannot carry | Every read fails | Every read fails |
| `TIMESTAMP WITH TIME ZONE` | `getTimestamp` fails | `getTimestamp` fails |

Refusing only results with a doubtful time was rejected too. Those are the hours around a change, as many as the JVM's zone is away, which the router does not know. To cover
every JVM it must refuse a midnight at each change, and so every daily report of a year, also for those who get it right today.

**Tests.** `JdbcTest.timesAreExactInAJvmOfTheirZone`, which needed no change to the router. `timesAreExactInAJvmOfAnotherZone` is expected to fail.

**What mends it** is [Varve's own driver](../jdbc-driver.md), which the manual now names. `JdbcDriverTest.everyTimeAroundAChangeOfClocksComesBack` shows it. Avatica's driver keeps the fault, and its marked test.

**A later attempt** refuses what is wrong in every set-up: a result in the first pass of a repeated hour, and a parameter in either pass. The message names Varve's driver
(`JdbcTest.aTimeInARepeatedHourIsExactOrRefused`). Refusing more on connections with `timeZone` gains nothing: wherever that setting reaches the router, it is already refused as a slip for `sqlTimeZone`.
What remains is a JVM in another zone, and `timeZone` in the URL at Druid's path. No request shows either.
