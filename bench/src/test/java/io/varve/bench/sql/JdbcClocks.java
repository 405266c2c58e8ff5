package io.varve.bench.sql;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.Properties;

/**
 * Sends each hour around a zone's changes of clocks to a router and back, and prints those that
 * differ. The driver reads the JVM's zone once, so this runs in a JVM of its own.
 */
final class JdbcClocks {
  private JdbcClocks() {}

  /** Takes a URL and a zone. */
  public static void main(String[] args) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("sqlTimeZone", args[1]);
    ZoneId zone = ZoneId.of(args[1]);
    try (Connection connection = DriverManager.getConnection(args[0], settings);
        PreparedStatement echo =
            connection.prepareStatement("SELECT MILLIS_TO_TIMESTAMP(?), TIMESTAMP_TO_MILLIS(?)")) {
      Instant change = Instant.parse("2027-01-01T00:00:00Z");
      for (int changes = 0; changes < 2; changes++) {
        change = zone.getRules().nextTransition(change).getInstant();
        for (int hour = -12; hour < 12; hour++) {
          Instant time = change.plus(Duration.ofHours(hour).plusMinutes(30));
          ZoneOffsetTransition repeated =
              zone.getRules().getTransition(time.atZone(zone).toLocalDateTime());
          if (repeated == null && !comesBack(time, echo)) {
            System.out.println("an hour off: " + time);
          }
        }
      }
    }
  }

  private static boolean comesBack(Instant time, PreparedStatement echo) throws SQLException {
    echo.setLong(1, time.toEpochMilli());
    echo.setTimestamp(2, Timestamp.from(time));
    try (ResultSet row = echo.executeQuery()) {
      return row.next()
          && row.getTimestamp(1).toInstant().equals(time)
          && row.getLong(2) == time.toEpochMilli();
    }
  }
}
