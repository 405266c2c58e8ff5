package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.Processes;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;

/** Apache Avatica's own driver against a real router. */
class JdbcTest extends OnEventsCluster {
  private static Connection connect() throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("sqlTimeZone", "America/New_York");
    return DriverManager.getConnection(
        "jdbc:avatica:remote:url="
            + client.base()
            + "/druid/v2/sql/avatica/;timeZone=America/New_York;transparent_reconnection=true",
        settings);
  }

  private static List<List<Object>> rows(ResultSet result) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    while (result.next()) {
      List<Object> row = new ArrayList<>();
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        Object cell = result.getObject(column);
        row.add(cell instanceof Timestamp time ? time.toInstant().toEpochMilli() : cell);
      }
      rows.add(row);
    }
    return rows;
  }

  private static List<String> column(ResultSet result, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (result.next()) {
      values.add(result.getString(name));
    }
    return values;
  }

  @Test
  void readsEveryTypeAcrossFrames() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      assertThat(
              rows(statement.executeQuery("SELECT id, k, n, x, s, u, b FROM events ORDER BY id")))
          .isEqualTo(ROWS.stream().map(row -> row.subList(1, row.size())).toList());
      statement.setMaxRows(3);
      assertThat(rows(statement.executeQuery("SELECT id FROM events"))).hasSize(3);
      assertThatThrownBy(() -> statement.executeQuery("SELECT nope FROM events"))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("Column nope not found");
    }
  }

  @Test
  void bindsParameters() throws SQLException {
    Instant time = Instant.parse("2027-01-05T03:30:00.250Z");
    try (Connection connection = connect();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT id, TIME_FLOOR(?, ?), TIMESTAMP_TO_MILLIS(?), ?, ?, ? FROM events WHERE id = ?")) {
      statement.setTimestamp(1, Timestamp.from(time));
      statement.setString(2, "P1D");
      statement.setString(3, "2027-01-04 22:30:00.250");
      statement.setBigDecimal(4, new BigDecimal("1.5"));
      statement.setBoolean(5, true);
      statement.setNull(6, Types.BIGINT);
      for (long id = 1; id <= 2; id++) {
        statement.setLong(7, id);
        assertThat(rows(statement.executeQuery()).getFirst())
            .containsExactly(
                id,
                Instant.parse("2027-01-04T05:00:00Z").toEpochMilli(),
                time.toEpochMilli(),
                1.5,
                true,
                null);
      }
    }
  }

  @Test
  void keepsEveryDigitOfADecimal() throws SQLException {
    BigDecimal amount = new BigDecimal("9007199254740993.10");
    try (Connection connection = connect();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT CAST(? AS DECIMAL(18,2)) + id FROM events WHERE id = (SELECT MIN(id) + 1 FROM events)")) {
      statement.setBigDecimal(1, amount);
      ResultSet result = statement.executeQuery();
      assertThat(result.getMetaData().getColumnType(1)).isEqualTo(Types.DECIMAL);
      assertThat(rows(result)).containsExactly(List.of(amount.add(BigDecimal.ONE)));
    }
  }

  @Test
  void describesTheCatalog() throws SQLException {
    try (Connection connection = connect()) {
      DatabaseMetaData meta = connection.getMetaData();
      assertThat(column(meta.getCatalogs(), "TABLE_CAT")).containsExactly("druid");
      assertThat(column(meta.getSchemas(), "TABLE_SCHEM"))
          .containsExactly("INFORMATION_SCHEMA", "druid", "sys");
      assertThat(column(meta.getTableTypes(), "TABLE_TYPE"))
          .containsExactly("SYSTEM_TABLE", "TABLE");
      assertThat(column(meta.getTables(null, null, "%", new String[] {"TABLE"}), "TABLE_NAME"))
          .containsExactly("events");
      assertThat(column(meta.getColumns(null, "druid", "events", "\\_%"), "TYPE_NAME"))
          .containsExactly("TIMESTAMP");
      assertThat(rows(meta.getPrimaryKeys(null, "druid", "events"))).isEmpty();
      assertThat(meta.getSQLKeywords()).isNotNull();
      try (PreparedStatement prepared =
          connection.prepareStatement("SELECT x FROM events WHERE k = ?")) {
        assertThat(prepared.getMetaData().getColumnType(1)).isEqualTo(Types.DOUBLE);
      }
    }
  }

  @Test
  void aResultCutOffByARestartFailsAndTheConnectionRecovers() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      ResultSet unfinished = statement.executeQuery("SELECT id FROM events");
      String router = cluster.nodes("router").getFirst().name();
      cluster.kill(router);
      cluster.start(router);
      Processes.await(
          "the router", Duration.ofMinutes(1), () -> client.sql("SELECT 1", Map.of()).ok());

      assertThatThrownBy(() -> rows(unfinished))
          .hasMessageContaining("no longer has the rest of this result");
      assertThat(rows(statement.executeQuery("SELECT COUNT(*) FROM events")))
          .containsExactly(List.of((long) ROWS.size()));
    }
  }
}
