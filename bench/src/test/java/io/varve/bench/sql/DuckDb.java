package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.fail;

import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** DuckDB's answers about some {@link Events}. A time is given as its epoch milliseconds. */
final class DuckDb implements AutoCloseable {
  private final Connection connection;

  DuckDb(List<List<Object>> rows) throws SQLException {
    connection = DriverManager.getConnection("jdbc:duckdb:");
    try (Statement statement = connection.createStatement()) {
      statement.execute("SET autoinstall_known_extensions = false; SET threads = 1");
      statement.execute(
          """
          CREATE MACRO druid_substring
            (s, i) AS CASE WHEN i <= length(s) THEN substring(s, i) END,
            (s, i, n) AS CASE WHEN i <= length(s) THEN substring(s, i, n) END;
          CREATE MACRO druid_repeat(s, n) AS CASE WHEN n > 0 THEN repeat(s, n) END;
          CREATE MACRO druid_lpad(s, n, p) AS CASE WHEN n > 0 THEN lpad(s, n, p) END;
          CREATE MACRO druid_rpad(s, n, p) AS CASE WHEN n > 0 THEN rpad(s, n, p) END;
          CREATE MACRO druid_replace(s, a, b) AS CASE WHEN a <> '' THEN replace(s, a, b)
            WHEN a = '' THEN b || regexp_replace(s, '(.)', '\\1' || replace(b, '\\', '\\\\'), 'g') END
          """);
      statement.execute(
          "CREATE TABLE events (__time TIMESTAMP, id BIGINT, k BIGINT, n BIGINT, x DOUBLE, s VARCHAR, u VARCHAR, b BOOLEAN)");
    }
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO events VALUES (epoch_ms(?::BIGINT), ?, ?, ?, ?, ?, ?, ?)")) {
      for (List<Object> row : rows) {
        for (int column = 0; column < row.size(); column++) {
          insert.setObject(column + 1, row.get(column));
        }
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  /** What a query must give. */
  record Expected(RandomQuery query, List<List<Object>> rows) {
    void check(String layout, List<List<Object>> actual) {
      for (int i = 0; i < Math.max(rows.size(), actual.size()); i++) {
        List<Object> wanted = i < rows.size() ? rows.get(i) : List.of();
        List<Object> got = i < actual.size() ? actual.get(i) : List.of();
        if (wanted.size() != got.size()
            || !IntStream.range(0, got.size()).allMatch(c -> same(wanted.get(c), got.get(c)))) {
          fail("Row %d is %s, but DuckDB gives %s. Rows are %s. %s", i, got, wanted, layout, query);
        }
      }
    }

    private static boolean same(Object wanted, Object got) {
      return (wanted instanceof Double a && got instanceof Double b)
          ? Math.abs(a - b) <= 1e-12 * Math.max(1, Math.abs(a))
          : Objects.equals(wanted, got);
    }
  }

  Expected answer(RandomQuery query) {
    try {
      return new Expected(query, rows(query.sql().duck()));
    } catch (SQLException e) {
      throw new AssertionError("DuckDB refuses " + query, e);
    }
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  List<List<Object>> rows(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<Object>> rows = new ArrayList<>();
      int columns = result.getMetaData().getColumnCount();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= columns; column++) {
          row.add(cell(result, column));
        }
        rows.add(row);
      }
      return rows;
    }
  }

  private static Object cell(ResultSet result, int column) throws SQLException {
    return switch (result.getObject(column)) {
      case Timestamp _, LocalDateTime _ ->
          result.getObject(column, LocalDateTime.class).toInstant(ZoneOffset.UTC).toEpochMilli();
      case BigInteger whole -> whole.longValueExact();
      case Integer whole -> whole.longValue();
      case null -> null;
      case Object other -> other;
    };
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
