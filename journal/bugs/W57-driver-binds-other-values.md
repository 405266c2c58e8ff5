# W57: the JDBC driver binds other values than it was given

**Found by** an independent tester, which was a model, on real processes.

**How it showed.** `setCharacterStream` kept the parameter's old value, a `UUID` became null, and a `Timestamp` as `JAVA_OBJECT` moved by the JVM's offset.
`getFloat` of 1e300 gave an infinity, an infinity read as 1E+999, and the setting `refusestale` was ignored.

**Cause.** The driver overrode the methods of Avatica that were known to be wrong, and inherited the rest. The router took any text of the type `OBJECT` for a null, and did not count `refuseStale` among the settings that can be misspelled.

**Fix.** All of Avatica's setters pass through one method, which now refuses. The driver lists the setters and classes that it supports, and a setter that fails leaves the parameter unset.
The getters of numbers, booleans and text convert one value of the cell. The router takes only five names of types for a null, which also protects older drivers.

**Test.** `JdbcDriverTest` calls every setter and getter by reflection, and binds objects under every JDBC type.

**What the first fix missed,** as another tester found. `setObject` with a `JDBCType` is a default method of the interface, which throws without reaching the driver, so the old value stayed.
The test had excused default methods. Both forms now bind. And `setFloat(0.1f)` bound 0.10000000149011612, while `setObject` bound 0.1. The router now reads a float by its digits, as ingestion does,
so with either driver it finds the rows that were loaded from that float. The driver also ignored Avatica's setting `timeZone`, so days were cut in UTC. It now refuses one that differs from `sqlTimeZone`.

**Cost.** Streams and large objects are refused, and not read.
