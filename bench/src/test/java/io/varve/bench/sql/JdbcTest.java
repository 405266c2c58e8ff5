package io.varve.bench.sql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.known.KnownBug;
import java.math.BigDecimal;
import java.nio.file.Path;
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
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.calcite.avatica.AvaticaConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Apache Avatica's own driver against a real router. */
class JdbcTest extends OnEventsCluster {
  private static final String PATH = "/druid/v2/sql/avatica";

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
                new BigDecimal("1.5"),
                true,
                null);
      }
    }
  }

  @Test
  void aTimeAsTextHasItsMilliseconds() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      assertThat(
              column(
                  statement.executeQuery("SELECT TIMESTAMP '2027-01-05 10:00:00.250' AS t"), "t"))
          .containsExactly("2027-01-05 10:00:00.250");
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
  void aProductOutgrowsALongWithoutLosingADigit() throws SQLException {
    BigDecimal amount = new BigDecimal("9007199254740993.10");
    try (Connection connection = connect();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT SUM(CAST(? AS DECIMAL(18,2))) * ? / COUNT(*) > 0, MAX(? * ?), ROUND(1.0 / 0) FROM events")) {
      for (String digits : List.of("1.5", "1.123456789", "1.150000000000000000000000000001")) {
        BigDecimal rate = new BigDecimal(digits);
        for (int i = 1; i <= 4; i++) {
          statement.setBigDecimal(i, i % 2 == 1 ? amount : rate);
        }
        ResultSet result = statement.executeQuery();
        assertThat(result.next()).isTrue();
        assertThat(result.getBoolean(1)).isTrue();
        assertThat(result.getMetaData().getColumnType(2)).isEqualTo(Types.DECIMAL);
        assertThat(result.getBigDecimal(2)).isEqualTo(amount.multiply(rate));
        assertThat(result.getDouble(3)).isInfinite();
      }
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

  private static void restartRouter() {
    String router = cluster.nodes("router").getFirst().name();
    cluster.kill(router);
    cluster.start(router);
    Processes.await(
        "the router", Duration.ofMinutes(1), () -> client.sql("SELECT 1", Map.of()).ok());
  }

  private static Object cell(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      return rows(statement.executeQuery()).getFirst().getFirst();
    }
  }

  @Test
  void aResultCutOffByARestartFailsAndTheConnectionRecovers() throws SQLException {
    try (Connection connection = connect();
        Statement statement = connection.createStatement()) {
      ResultSet unfinished = statement.executeQuery("SELECT id FROM events");
      restartRouter();

      assertThatThrownBy(() -> rows(unfinished))
          .hasMessageContaining("no longer has the rest of this result");
      assertThat(rows(statement.executeQuery("SELECT COUNT(*) FROM events")))
          .containsExactly(List.of((long) ROWS.size()));
    }
  }

  @Test
  void statementsFromBeforeARestartAreNotTakenForLaterOnes() throws SQLException {
    restartRouter();
    try (Connection connection = connect()) {
      PreparedStatement prepared = connection.prepareStatement("SELECT 1");
      ResultSet unfinished = connection.createStatement().executeQuery("SELECT id FROM events");
      restartRouter();
      PreparedStatement later = connection.prepareStatement("SELECT 2");
      ResultSet other = connection.createStatement().executeQuery("SELECT -id FROM events");

      assertThatThrownBy(prepared::executeQuery).hasMessageContaining("prepare it again");
      assertThatThrownBy(() -> rows(unfinished)).hasMessageContaining("no longer has the rest");
      prepared.close();
      assertThat(rows(later.executeQuery())).containsExactly(List.of(2L));
      assertThat(rows(other)).hasSameSizeAs(ROWS);
    }
  }

  @Test
  void settingsInTheUrlHoldBeforeAndAfterARestart() throws SQLException {
    String url = "jdbc:avatica:remote:url=" + client.base() + "/v1/jdbc;sqlTimeZone=Asia/Tokyo";
    String midnight = "SELECT TIMESTAMP_TO_MILLIS(TIMESTAMP '1970-01-02 00:00:00')";
    try (Connection connection =
        DriverManager.getConnection(url + ";transparent_reconnection=true")) {
      assertThat(column(connection.getMetaData().getCatalogs(), "TABLE_CAT")).hasSize(1);
      assertThat(cell(connection, midnight)).isEqualTo(Duration.ofHours(15).toMillis());
      restartRouter();
      assertThat(rows(connection.createStatement().executeQuery(midnight)))
          .containsExactly(List.of(Duration.ofHours(15).toMillis()));
    }
    try (Connection connection = DriverManager.getConnection(url)) {
      for (int tries = 0; tries < 2; tries++) {
        assertThatThrownBy(() -> cell(connection, midnight))
            .hasStackTraceContaining("transparent_reconnection=true");
      }
    }
  }

  @Test
  @KnownBug(id = "W15", failsWith = "but was: 86400000L")
  void settingsInTheUrlHoldAtDruidsPath() throws SQLException {
    String url = "jdbc:avatica:remote:url=" + client.base() + PATH + ";sqlTimeZone=Asia/Tokyo";
    try (Connection connection = DriverManager.getConnection(url)) {
      assertThat(cell(connection, "SELECT TIMESTAMP_TO_MILLIS(TIMESTAMP '1970-01-02 00:00:00')"))
          .isEqualTo(Duration.ofHours(15).toMillis());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"100.00", "100", "1E+2"})
  void aWholeDecimalDividesAsADecimal(String digits) throws SQLException {
    BigDecimal hundred = new BigDecimal(digits);
    try (Connection connection = connect();
        PreparedStatement statement = connection.prepareStatement("SELECT 75 / ?")) {
      statement.setBigDecimal(1, hundred);
      assertThat(rows(statement.executeQuery())).containsExactly(List.of(0.75));
      assertThat(cell(connection, "SELECT 75 / ?", hundred)).isEqualTo(0.75);
      assertThat(cell(connection, "SELECT 75 / ?", 100)).isEqualTo(0L);
    }
  }

  @Test
  void aWholeDecimalStillNamesOneLargeId() throws SQLException {
    String sql =
        "SELECT COUNT(*) FROM (SELECT id + 9007199254740992 AS big FROM events) WHERE big = ?";
    try (Connection connection = connect()) {
      assertThat(cell(connection, sql, new BigDecimal("9007199254740997"))).isEqualTo(1L);
      assertThat(cell(connection, "SELECT CAST(? AS VARCHAR)", new BigDecimal("9007199254740993")))
          .isEqualTo("9007199254740993");
      assertThat(
              cell(
                  connection,
                  "SELECT id FROM events ORDER BY id LIMIT ? OFFSET ?",
                  BigDecimal.ONE,
                  BigDecimal.TEN))
          .isEqualTo(10L);
    }
  }

  @Test
  void aSmallWholeDecimalIsExactBesideALargeId() throws SQLException {
    BigDecimal two = new BigDecimal("2.00");
    try (Connection connection = connect()) {
      assertThat(cell(connection, "SELECT CONCAT('n', ?)", two)).isEqualTo("n2");
      assertThat(cell(connection, "SELECT MOD(9007199254740993, ?) = 1", two)).isEqualTo(true);
      assertThat(cell(connection, "SELECT 9007199254740993 + ?", two))
          .isEqualTo(new BigDecimal("9007199254740995"));
      assertThat(cell(connection, "SELECT COALESCE(9007199254740993, ?)", two))
          .isEqualTo(new BigDecimal("9007199254740993"));
    }
  }

  @Test
  void aLongListOfParametersFitsARequest() throws SQLException {
    Object[] ids = IntStream.range(0, 30_000).mapToObj(i -> 2L - i).toArray();
    String sql = "SELECT COUNT(*) FROM events WHERE id IN (?" + ",?".repeat(ids.length - 1) + ")";
    try (Connection connection = connect()) {
      assertThat(cell(connection, sql, ids)).isEqualTo(3L);
    }
  }

  /** As each thread does that shares it, and was told that it is missing. */
  @Test
  void aConnectionThatIsReopenedKeepsItsStatements() throws SQLException {
    String url =
        "jdbc:avatica:remote:url=" + client.base() + "/v1/jdbc;transparent_reconnection=true";
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement statement = connection.prepareStatement("SELECT 1")) {
      ResultSet unfinished = connection.createStatement().executeQuery("SELECT id FROM events");

      connection.unwrap(AvaticaConnection.class).openConnection();

      assertThat(rows(statement.executeQuery())).containsExactly(List.of(1L));
      assertThat(rows(unfinished)).hasSameSizeAs(ROWS);
    }
  }

  @Test
  void anInfinityIsReadAndANaNIsRefusedByName() throws SQLException {
    String ratio = "SELECT CAST(? AS DOUBLE) / CAST(0 AS DOUBLE) AS ratio";
    try (Connection connection = connect()) {
      assertThat(cell(connection, ratio, 5)).isEqualTo(Double.POSITIVE_INFINITY);
      assertThat(cell(connection, ratio, -5)).isEqualTo(Double.NEGATIVE_INFINITY);
      assertThatThrownBy(() -> cell(connection, ratio, 0))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("ratio holds a NaN");
      assertThatThrownBy(() -> cell(connection, ratio, Double.NaN)).hasMessageContaining("NaN");
    }
  }

  @Test
  @KnownBug(id = "B11", failsWith = "Expected size: 2 but was: 10")
  void aPreparedStatementKeepsToItsMaxRows() throws SQLException {
    try (Connection connection = connect();
        PreparedStatement statement =
            connection.prepareStatement("SELECT id FROM events LIMIT 10")) {
      statement.setMaxRows(2);
      assertThat(rows(statement.executeQuery())).hasSize(2);
    }
  }

  @Test
  void aTimeInARepeatedHourIsExactOrRefused() throws SQLException {
    long first = Instant.parse("2027-11-07T05:30:00Z").toEpochMilli();
    try (Connection connection = connect()) {
      assertThatThrownBy(() -> cell(connection, "SELECT MILLIS_TO_TIMESTAMP(?)", first))
          .hasMessageContaining("io.varve.jdbc.Driver");
    }
  }

  @Test
  void anObjectOfAnUnknownClassIsNotTakenForNull() throws SQLException {
    try (Connection connection = connect()) {
      assertThatThrownBy(() -> cell(connection, "SELECT ?", new UUID(1, 2)))
          .hasMessageContaining("not supported");
    }
  }

  private static String hoursOff(String jvmZone, String zone, String urlEnd) throws Exception {
    Process clocks =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Duser.timezone=" + jvmZone,
                "-cp",
                System.getProperty("java.class.path"),
                JdbcClocks.class.getName(),
                "jdbc:avatica:remote:url=" + client.base() + "/druid/v2/sql/avatica/" + urlEnd,
                zone)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String printed = new String(clocks.getInputStream().readAllBytes(), UTF_8);
    assertThat(clocks.waitFor()).isZero();
    return printed;
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/New_York", "Australia/Sydney"})
  void timesAreExactInAJvmOfTheirZone(String zone) throws Exception {
    assertThat(hoursOff(zone, zone, "")).isEmpty();
  }

  @Test
  @KnownBug(id = "W25", failsWith = "an hour off: 2027-03-14")
  void timesAreExactInAJvmOfAnotherZone() throws Exception {
    assertThat(hoursOff("UTC", "America/New_York", ";timeZone=America/New_York")).isEmpty();
  }

  @Test
  void wideRowsComeAFewAtATimeAndOneThatIsTooWideIsRefused() throws SQLException {
    String wide = "SELECT REPEAT('x', 60000) FROM events LIMIT 5000";
    String open = "{\"request\": \"openConnection\", \"connectionId\": \"wide\"}";
    client.send("POST", PATH, open).orThrow();
    String statement =
        client
            .send("POST", PATH, open.replace("openConnection", "createStatement"))
            .json()
            .path("statementId")
            .asString();
    String execute =
        "{\"request\": \"prepareAndExecute\", \"connectionId\": \"wide\", \"maxRowsTotal\": -1, \"statementId\": %s, \"sql\": \"%s\"}"
            .formatted(statement, wide);

    assertThat(client.send("POST", PATH, execute).orThrow().body().length()).isLessThan(2 << 20);
    try (Connection connection = connect();
        Statement plain = connection.createStatement()) {
      assertThat(
              column(
                  plain.executeQuery(
                      "SELECT id, REPEAT('x', 60000) FROM events ORDER BY id LIMIT 100"),
                  "id"))
          .containsExactlyElementsOf(IntStream.range(0, 100).mapToObj(Integer::toString).toList());
      String cells = "s" + ", s".repeat(999);
      assertThatThrownBy(() ->
              plain.executeQuery(
                  "SELECT " + cells + " FROM (SELECT REPEAT('" + (char) 1 + "', 65000) AS s)"))
          .hasMessageContaining("TOO_LARGE");
    }
  }

  @Test
  void aRequestIsBoundedAndMustBeUtf8() {
    String open =
        "{\"request\": \"openConnection\", \"connectionId\": \"%s\", \"info\": {\"%s\": \"%s\"}}";
    String much = "x".repeat(100_000);

    assertThat(client.send("POST", PATH, open.formatted("a", "sqlQueryId", much)).body())
        .contains("TOO_LARGE");
    assertThat(client.send("POST", PATH, open.formatted(much, "live", "true")).body())
        .contains("TOO_LARGE");
    assertThat(client.send("POST", PATH, open.formatted("a", "other", much.repeat(50))).body())
        .contains("4 MiB");
    byte[] latin = open.formatted("Zürich", "live", "true").getBytes(ISO_8859_1);
    assertThat(client.send("POST", PATH, VarveClient.JSON, latin).body()).contains("not UTF-8");
  }
}
