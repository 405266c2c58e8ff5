package io.varve.bench.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.Processes;
import io.varve.known.KnownBug;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Varve's own driver against a real router. */
class JdbcDriverTest extends OnEventsCluster {
  private static Connection connect(String zone) throws SQLException {
    return DriverManager.getConnection("jdbc:varve:" + client.base() + ";sqlTimeZone=" + zone);
  }

  private static ResultSet firstRow(Connection connection, String sql, Object... parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
    ResultSet result = statement.executeQuery();
    assertThat(result.next()).isTrue();
    return result;
  }

  private static int count(ResultSet result) throws SQLException {
    int rows = 0;
    while (result.next()) {
      rows++;
    }
    return rows;
  }

  @Test
  void settingsInTheUrlHoldFromTheStartAndAfterARestart() throws SQLException {
    String midnight = "SELECT TIMESTAMP_TO_MILLIS(TIMESTAMP '1970-01-02 00:00:00')";
    try (Connection connection = connect("Asia/Tokyo");
        Connection unused = connect("UTC")) {
      assertThat(firstRow(connection, midnight).getLong(1))
          .isEqualTo(Duration.ofHours(15).toMillis());

      String router = cluster.nodes("router").getFirst().name();
      cluster.kill(router);
      cluster.start(router);
      Processes.await(
          "the router", Duration.ofMinutes(1), () -> client.sql("SELECT 1", Map.of()).ok());

      assertThat(firstRow(connection, midnight).getLong(1))
          .isEqualTo(Duration.ofHours(15).toMillis());
      assertThat(count(unused.getMetaData().getCatalogs())).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"America/New_York", "Australia/Lord_Howe"})
  void everyTimeAroundAChangeOfClocksComesBack(String name) throws SQLException {
    ZoneId zone = ZoneId.of(name);
    try (Connection connection = connect(name);
        PreparedStatement echo =
            connection.prepareStatement(
                "SELECT MILLIS_TO_TIMESTAMP(?) AS t, TIMESTAMP_TO_MILLIS(?)")) {
      Instant change = Instant.parse("2027-01-01T00:00:00Z");
      for (int changes = 0; changes < 2; changes++) {
        change = zone.getRules().nextTransition(change).getInstant();
        for (int step = -24; step < 24; step++) {
          Instant time = change.plus(Duration.ofMinutes(20L * step));
          echo.setLong(1, time.toEpochMilli());
          echo.setTimestamp(2, Timestamp.from(time));
          ResultSet row = echo.executeQuery();
          assertThat(row.next()).isTrue();
          assertThat(row.getTimestamp("t").toInstant()).isEqualTo(time);
          assertThat(row.getObject("t")).isEqualTo(Timestamp.from(time));
          assertThat(row.getObject(1, OffsetDateTime.class).toString())
              .isEqualTo(OffsetDateTime.ofInstant(time, zone).toString());
          assertThat(row.getLong(2)).isEqualTo(time.toEpochMilli());
        }
      }
    }
  }

  @Test
  void daysAndTextAreThoseOfTheConnectionsZone() throws SQLException {
    Instant midnight = Instant.parse("2027-01-04T15:00:00Z");
    LocalDate day = LocalDate.parse("2027-01-05");
    try (Connection connection = connect("Asia/Tokyo")) {
      for (Object same :
          List.of(
              midnight,
              day,
              Date.valueOf(day),
              LocalDateTime.parse("2027-01-05T00:00"),
              OffsetDateTime.parse("2027-01-04T10:00-05:00"))) {
        ResultSet row = firstRow(connection, "SELECT CAST(? AS TIMESTAMP) AS t", same);
        assertThat(row.getObject("t", Instant.class)).as("%s", same).isEqualTo(midnight);
        assertThat(row.getString("t")).isEqualTo("2027-01-05 00:00:00.000");
        assertThat(row.getDate("t").toLocalDate()).isEqualTo(day);
        assertThat(row.getTime(1)).hasToString("00:00:00");
        assertThat(row.getDate(1, Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo"))))
            .hasTime(midnight.toEpochMilli());
      }
      ResultSet none = firstRow(connection, "SELECT CAST(NULL AS TIMESTAMP)");
      assertThat(none.getTimestamp(1)).isNull();
      assertThat(none.getString(1)).isNull();
      assertThat(none.wasNull()).isTrue();
    }
  }

  @Test
  @KnownBug(id = "N4168", failsWith = "before the bound")
  void aTimeKeepsItsMicroseconds() throws SQLException {
    try (Connection connection = connect("UTC")) {
      String sql = "SELECT t < ? FROM (VALUES (TIMESTAMP '2027-01-05')) v(t)";
      Instant bound = Instant.parse("2027-01-05T00:00:00.0005Z");
      assertThat(firstRow(connection, sql, bound).getBoolean(1)).as("before the bound").isTrue();
    }
  }

  @Test
  void aDateMovesByDaysOfTheCalendar() throws SQLException {
    LocalDate day = LocalDate.parse("2026-03-30");
    try (Connection connection = connect("Europe/Berlin")) {
      for (Object same : List.of(day, Date.valueOf(day))) {
        assertThat(firstRow(connection, "SELECT ? - INTERVAL '1' DAY", same).getString(1))
            .isEqualTo("2026-03-29 00:00:00.000");
      }
    }
  }

  @Test
  void noNumberWrapsAroundOrTakesABinaryFraction() throws SQLException {
    try (Connection connection = connect("UTC");
        PreparedStatement statement =
            connection.prepareStatement("SELECT ROUND(10.10 * ?, 2), 5000000000 AS n, 5e19")) {
      statement.setObject(1, 1.15, Types.DECIMAL);
      ResultSet row = statement.executeQuery();
      assertThat(row.next()).isTrue();
      assertThat(row.getBigDecimal(1)).isEqualByComparingTo("11.62");
      assertThat(row.getInt(1)).isEqualTo(11);
      assertThat(row.getLong("n")).isEqualTo(5_000_000_000L);
      assertThatThrownBy(() -> row.getInt("n")).hasMessageContaining("does not fit");
      assertThatThrownBy(() -> row.getLong(3)).hasMessageContaining("does not fit");
      assertThatThrownBy(() -> statement.setObject(1, 5_000_000_000L, Types.INTEGER))
          .hasMessageContaining("does not fit");
    }
  }

  @Test
  void aPreparedStatementKeepsToItsMaxRows() throws SQLException {
    try (Connection connection = connect("UTC");
        PreparedStatement statement = connection.prepareStatement("SELECT id FROM events")) {
      statement.setMaxRows(2);
      assertThat(count(statement.executeQuery())).isEqualTo(2);
      statement.setMaxRows(0);
      assertThat(count(statement.executeQuery())).isEqualTo(ROWS.size());
    }
  }

  @Test
  void aNullKeepsItsType() throws SQLException {
    try (Connection connection = connect("UTC");
        PreparedStatement statement = connection.prepareStatement("SELECT 3 / COALESCE(?, 4)")) {
      statement.setNull(1, Types.DOUBLE);
      ResultSet row = statement.executeQuery();
      assertThat(row.next()).isTrue();
      assertThat(row.getDouble(1)).isEqualTo(0.75);
    }
  }

  @Test
  void otherValuesAreReadAsTheClassThatIsAskedFor() throws SQLException {
    BigDecimal amount = new BigDecimal("9007199254740993.10");
    try (Connection connection = connect("UTC")) {
      ResultSet row =
          firstRow(
              connection,
              "SELECT CAST(? AS DECIMAL(18,2)) AS amount, 7 AS n, CAST(NULL AS BIGINT), 'a'",
              amount);
      assertThat(row.getObject("amount", BigDecimal.class)).isEqualTo(amount);
      assertThat(row.getObject("n", Long.class)).isEqualTo(7L);
      assertThat(row.getObject("n", Integer.class)).isEqualTo(7);
      assertThat(row.getObject("n", String.class)).isEqualTo("7");
      assertThat(row.getObject(3, Long.class)).isNull();
      assertThat(row.getObject(4)).isEqualTo("a");
      assertThat(connection.getMetaData().getDatabaseProductName()).isEqualTo("Varve");
    }
  }

  @Test
  void everySetterBindsItsValueOrThrowsAndKeepsNoOldOne() throws Exception {
    Map<Class<?>, Object> sevens =
        Map.of(
            boolean.class,
            true,
            byte.class,
            (byte) 7,
            short.class,
            (short) 7,
            int.class,
            7,
            long.class,
            7L,
            float.class,
            7f,
            double.class,
            7d,
            BigDecimal.class,
            BigDecimal.valueOf(7),
            String.class,
            "7",
            Reader.class,
            new StringReader("7"));
    int bound = 0;
    try (Connection connection = connect("UTC");
        PreparedStatement echo = connection.prepareStatement("SELECT ?")) {
      for (Method setter : PreparedStatement.class.getDeclaredMethods()) {
        if (setter.getName().startsWith("set")) {
          Object[] arguments = Stream.of(setter.getParameterTypes()).map(sevens::get).toArray();
          arguments[0] = 1;
          echo.setString(1, "old");
          if (!(outcome(setter, echo, arguments) instanceof SQLException)) {
            boolean isNull = arguments[1] == null || setter.getName().equals("setNull");
            assertThat(echoed(echo)).as("%s", setter).matches(isNull ? "null" : "7|7.0|true");
            bound++;
          } else {
            assertThatThrownBy(echo::executeQuery, "%s", setter).isInstanceOf(SQLException.class);
          }
        }
      }
    }
    assertThat(bound).isEqualTo(19);
  }

  @Test
  void aTypeMayBeGivenAsAJdbcType() throws SQLException {
    try (Connection connection = connect("UTC");
        PreparedStatement echo = connection.prepareStatement("SELECT ?")) {
      echo.setObject(1, "new", JDBCType.VARCHAR);
      assertThat(echoed(echo)).isEqualTo("new");
      echo.setObject(1, 1.255, JDBCType.DECIMAL, 2);
      assertThat(echoed(echo)).isEqualTo("1.26");
    }
  }

  @Test
  void aFloatIsBoundByItsDigitsWhicheverSetterTakesIt() throws SQLException {
    try (Connection connection = connect("UTC");
        PreparedStatement echo = connection.prepareStatement("SELECT ?")) {
      echo.setFloat(1, 0.1f);
      assertThat(echoed(echo)).isEqualTo("0.1");
      echo.setObject(1, 0.1f);
      assertThat(echoed(echo)).isEqualTo("0.1");
      echo.setObject(1, 0x1p40f, Types.BIGINT);
      assertThat(echoed(echo)).isEqualTo("1099511627776");
    }
  }

  @Test
  void anObjectIsBoundAsItselfOrRefusedUnderEveryType() throws Exception {
    UUID id = new UUID(1, 2);
    Map<Object, String> spellings =
        Map.of(
            id,
            id.toString(),
            5,
            "5|5.0|true",
            0.5,
            "0.5|0|true",
            1L << 32,
            "4294967296|4.294967296E9|true",
            "x",
            "x",
            Timestamp.from(Instant.parse("2027-01-04T15:00:00Z")),
            "2027-01-05 00:00:00.000",
            Instant.MAX,
            "",
            DayOfWeek.MONDAY,
            "",
            URI.create("DOUBLE"),
            "");
    try (Connection connection = connect("Asia/Tokyo");
        PreparedStatement echo = connection.prepareStatement("SELECT ?")) {
      for (Map.Entry<Object, String> value : spellings.entrySet()) {
        for (JDBCType type : JDBCType.values()) {
          try {
            echo.setObject(1, value.getKey(), type.getVendorTypeNumber());
            assertThat(echoed(echo)).as("%s as %s", value, type).matches(value.getValue());
          } catch (SQLException refused) {
            assertThat(type != JDBCType.JAVA_OBJECT || value.getValue().isEmpty())
                .as("%s", refused)
                .isTrue();
          }
        }
      }
    }
  }

  /** Each row gives a value, and all that getters may make of it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          0.5; 0|0.50?|true
          4294967296; 4294967296(.00)?|4.294967(3|296)E9|true
          POWER(2, 60); 1152921504606846976|1.15292150*(4606847)?E\\+?18|1152921504606847000.00|true
          1e300; 1.0E\\+?300|10{300}.00|true
          POWER(10, 400); Infinity
          ROUND(1.0 / 0, 2); Infinity
          TRUE; true|1(.00?)?
          'yes'; yes
          CAST(NULL AS TIMESTAMP); null|false|0|0.0
          """)
  void everyGetterGivesTheValueOrThrows(String value, String spellings) throws Exception {
    try (Connection connection = connect("UTC")) {
      ResultSet row = firstRow(connection, "SELECT " + value + " AS v");
      for (Method getter : ResultSet.class.getDeclaredMethods()) {
        Class<?>[] types = getter.getParameterTypes();
        if (getter.getName().startsWith("get") && types.length > 0) {
          Map<Class<?>, Object> others = Map.of(int.class, 2, Class.class, Long.class);
          Object[] arguments = Stream.of(types).map(others::get).toArray();
          arguments[0] = types[0] == int.class ? (Object) 1 : "v";
          Object got = outcome(getter, row, arguments);
          if (!(got instanceof SQLException)) {
            assertThat(spelled(got)).as("%s", getter).matches(spellings);
          }
        }
      }
      assertThat(String.valueOf(row.getString(1))).matches(spellings);
    }
  }

  private static String spelled(Object value) throws IOException {
    return switch (value) {
      case Reader text -> text.readAllAsString();
      case InputStream bytes -> spelled(bytes.readAllBytes());
      case byte[] bytes -> new String(bytes, StandardCharsets.UTF_8);
      case null, default -> String.valueOf(value);
    };
  }

  /** What a method returns, or the SQLException that it throws. */
  private static Object outcome(Method method, Object target, Object[] arguments)
      throws IllegalAccessException {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException failure) {
      assertThat(failure.getCause()).as("%s", method).isInstanceOf(SQLException.class);
      return failure.getCause();
    }
  }

  private static String echoed(PreparedStatement echo) throws SQLException {
    ResultSet row = echo.executeQuery();
    assertThat(row.next()).isTrue();
    return String.valueOf(row.getString(1));
  }

  @Test
  void aMisspelledRefuseStaleIsNamed() {
    assertThatThrownBy(() -> connect("UTC;refusestale=true"))
        .hasMessageContaining("did you mean 'refuseStale'");
  }

  @Test
  void avaticasTimeZoneIsNotIgnored() throws SQLException {
    String url = "jdbc:varve:" + client.base() + ";timeZone=Asia/Tokyo";
    assertThatThrownBy(() -> DriverManager.getConnection(url)).hasMessageContaining("sqlTimeZone");
    DriverManager.getConnection(url + ";sqlTimeZone=Asia/Tokyo").close();
  }

  @Test
  void aBadUrlOrSettingIsNamed() {
    assertThatThrownBy(() -> DriverManager.getConnection("jdbc:varve:127.0.0.1:8400"))
        .hasMessageContaining("jdbc:varve:http://HOST:PORT");
    assertThatThrownBy(() -> DriverManager.getConnection("jdbc:varve:" + client.base() + "?a=b"))
        .hasMessageContaining(";NAME=VALUE");
    assertThatThrownBy(() -> connect("Mars/Olympus"))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining("Mars/Olympus");
    assertThatThrownBy(
            () -> DriverManager.getConnection("jdbc:varve:" + client.base() + ";sqlTimeZome=UTC"))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining("did you mean 'sqlTimeZone'");
  }

  @Test
  void aReadOnlyConnectionWritesNothing() throws SQLException {
    String insert = "INSERT INTO guarded VALUES ('2027-01-05', 1)";
    try (Connection connection = connect("UTC");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE guarded (__time TIMESTAMP, n BIGINT)");
      try (PreparedStatement prepared = connection.prepareStatement(insert)) {
        connection.setReadOnly(true);
        assertThatThrownBy(() -> statement.executeUpdate(insert)).hasMessageContaining("read-only");
        assertThatThrownBy(() -> statement.execute("DROP TABLE guarded"))
            .hasMessageContaining("read-only");
        assertThatThrownBy(prepared::executeUpdate).hasMessageContaining("read-only");

        assertThat(count(statement.executeQuery("SELECT n FROM guarded"))).isZero();
      } finally {
        connection.setReadOnly(false);
        statement.execute("DROP TABLE guarded");
      }
    }
  }

  @Test
  void anInsertThatIsSentAsAQueryIsRefusedBeforeItWrites() throws SQLException {
    try (Connection connection = connect("UTC");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE mistaken (__time TIMESTAMP, n BIGINT)");
      try {
        assertThatThrownBy(
                () -> statement.executeQuery("INSERT INTO mistaken VALUES ('2027-01-05', 1)"))
            .isInstanceOf(SQLException.class);

        assertThat(count(statement.executeQuery("SELECT n FROM mistaken")))
            .as("the rows of a statement that threw")
            .isZero();
      } finally {
        statement.execute("DROP TABLE mistaken");
      }
    }
  }
}
