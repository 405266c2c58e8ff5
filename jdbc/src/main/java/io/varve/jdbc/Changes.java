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

  static String newId() {
    return "jdbc-" + UUID.randomUUID();
  }

  static void requireAutoCommit(Connection connection) throws SQLException {
    if (!connection.getAutoCommit()) {
      throw new SQLFeatureNotSupportedException(
          "A change cannot be rolled back, so it needs auto-commit to be on", "0A000");
    }
  }
}
