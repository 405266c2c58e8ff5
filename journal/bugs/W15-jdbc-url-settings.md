# W15: settings in a JDBC URL were dropped until a reconnection

**Found by** an independent tester, which was a model. One connection cut a day at two different midnights.

**Cause.** It is the driver's. In Avatica 1.28, `Driver.connect` sends only the `Properties` object, and `AvaticaConnection.openConnection`, which
reconnects, sends those and the URL's settings.

**Fix.** The manual's URL has the path `/v1/jdbc`. There the router reports a new connection missing at its first statement, so the driver
reopens it with all its settings before any query runs. Without `transparent_reconnection=true` the statement fails and says so. Asking any
earlier throws a `NullPointerException` in the driver, so the catalog's listings do not wait for it.

**Not fixed** at Druid's path. The router cannot tell whether a driver will reconnect, so asking there would break every client that does not.
Nor can it tell which of a reopening's settings came from the URL. The manual says to use properties there.

**Tests.** `JdbcTest.settingsInTheUrlHoldBeforeAndAfterARestart`. `settingsInTheUrlHoldAtDruidsPath` is expected to fail.

**Cost.** Two or three more requests for each connection.
