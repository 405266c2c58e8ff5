package io.varve.jdbc;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.UUID;
import java.util.regex.Pattern;

/** Gives each change an id, by which the router knows it again if Avatica sends it twice. */
final class Changes {
  private static final Pattern CHANGE =
      Pattern.compile(
          "(?>\\s++|--[^\\n\\r]*+|/\\*.*?\\*/)*+(?:CREATE|ALTER|DROP|INSERT)\\b",
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private Changes() {}

  static boolean isOne(String sql) {
    return CHANGE.matcher(sql).lookingAt();
  }

  static SQLException givesNoRows() {
    return new SQLException("A change gives no rows: use executeUpdate", "07005");
  }

  static String newId() {
    return "jdbc-" + UUID.randomUUID();
  }

  static void requireAllowed(Connection connection) throws SQLException {
    if (connection.isReadOnly()) {
      throw new SQLException("The connection is read-only, so it takes no change", "25006");
    }
    if (!connection.getAutoCommit()) {
      throw new SQLFeatureNotSupportedException(
          "A change cannot be rolled back, so it needs auto-commit to be on", "0A000");
    }
  }
}
