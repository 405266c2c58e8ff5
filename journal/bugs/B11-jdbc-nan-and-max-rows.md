# B11: JDBC could not read a NaN or an infinity, and ignored `setMaxRows`

**Found by** an independent tester, which was a model. A zero divisor made `getDouble` throw `ClassCastException`.

**Cause.** JSON wrote these doubles as strings, and the driver casts the cell to a number.

**Fix.** An infinity is sent as `1E+999`, which the driver's `getDouble` and `getObject` give as an infinity. No JSON number reads as a NaN, and a
null would be another value. So a result with one fails before its first row, and names the column and the cure.

**Not fixed.** The driver neither sends a prepared statement's `setMaxRows` nor applies it. Its request has only the fetch size.

**Tests.** `JdbcTest.anInfinityIsReadAndANaNIsRefusedByName`. `aPreparedStatementKeepsToItsMaxRows` is expected to fail.

**Cost.** `getString` of an infinity is `1E+999`, and cannot read a NaN without a cast.
