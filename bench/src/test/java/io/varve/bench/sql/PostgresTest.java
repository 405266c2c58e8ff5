package io.varve.bench.sql;

import static io.varve.bench.sql.PostgresWire.message;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.cli.admin.SecretsCommand;
import io.varve.cluster.node.Secrets;
import io.varve.known.KnownBug;
import io.varve.transport.ClusterKey;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.sql.Array;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import tools.jackson.databind.JsonNode;

/** psql, pgjdbc and raw messages, on a cluster with tokens. */
final class PostgresTest {
  private static final String ADMIN = "token-of-the-operator";
  private static final String ACME = "token-of-the-tenant-acme";
  private static final int ROWS = 20_000;
  private static final Instant START = Instant.parse("2027-01-05T00:00:00Z");
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final short NONE = 0;

  private static Path dir;
  private static LocalCluster cluster;
  private static VarveClient http;
  private static int port;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    dir = folder;
    SecretsCommand.create(dir.resolve("secrets"));
    grantAcme("advertiser = 1");
    cluster = up("cluster", "secrets");
    http = cluster.client().withToken(ADMIN);
    port = http.base().getPort() + 2;
    http.putTable(
        "clicks",
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [
          {"name": "id", "type": "long"}, {"name": "advertiser", "type": "long"},
          {"name": "word", "type": "string"}, {"name": "price", "type": "decimal(12,2)"},
          {"name": "ratio", "type": "double"}, {"name": "ok", "type": "boolean"},
          {"name": "tags", "type": "string[]"}]}\
        """);
    http.append(
        "clicks",
        IntStream.range(0, ROWS).mapToObj(PostgresTest::event).collect(Collectors.joining("\n")));
    try (Connection admin = connect(ADMIN)) {
      run(admin, "CREATE TABLE hidden (__time TIMESTAMP, secret BIGINT)");
      run(admin, "CREATE VIEW public.words AS SELECT advertiser, word FROM public.clicks");
    }
  }

  private static LocalCluster up(String name, String secrets) {
    var shape = new LocalCluster.Shape(1, 1, 1, 1, 0);
    List<String> options = List.of("--secrets=" + dir.resolve(secrets));
    return LocalCluster.up(
        dir.resolve(name), Processes.freePorts(shape.ports()), shape, options, _ -> {});
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String event(int id) {
    return """
    {"ts":%d,"id":%d,"advertiser":%d,"word":%s,"price":%s,"ratio":%s,"ok":%b,"tags":["a b","%d"]}\
    """
        .formatted(
            START.toEpochMilli() + id * 7_001L,
            id,
            id % 5,
            id % 7 == 0 ? "null" : "\"café " + id % 3 + "\"",
            BigDecimal.valueOf(id * 37L - 500, 2),
            id / 3e5,
            id % 2 == 0,
            id);
  }

  private static void grantAcme(@Nullable String filter) throws IOException {
    Map<String, Object> acme =
        Map.of(
            "name",
            "acme",
            "tokens",
            List.of(ACME),
            "tables",
            Map.of("clicks", "" + filter, "words", "advertiser = 1"));
    Path draft = dir.resolve("tokens.json");
    Mappers.JSON.writeValue(
        draft,
        Map.of("admin", List.of(ADMIN), "named", filter == null ? List.of() : List.of(acme)));
    Files.move(draft, dir.resolve("secrets/tokens.json"), StandardCopyOption.ATOMIC_MOVE);
  }

  private static Connection connect(String token) throws SQLException {
    return connect(port, token, "");
  }

  private static Connection connect(int at, String token, String options) throws SQLException {
    Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + at + "/varve?" + options, "me", token);
    run(connection, "SET TIME ZONE 'UTC'");
    return connection;
  }

  /** Cells have spaces between them, and rows semicolons. */
  private static String run(Connection connection, String sql, Object... values)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < values.length; i++) {
        statement.setObject(i + 1, values[i]);
      }
      return statement.execute() ? text(statement.getResultSet()) : "" + statement.getUpdateCount();
    }
  }

  private static String text(ResultSet rows, String... columns) throws SQLException {
    var all = new StringJoiner("; ");
    while (rows.next()) {
      var row = new StringJoiner(" ");
      for (int i = 0;
          i < (columns.length == 0 ? rows.getMetaData().getColumnCount() : columns.length);
          i++) {
        row.add(columns.length == 0 ? rows.getString(i + 1) : rows.getString(columns[i]));
      }
      all.add(row.toString());
    }
    return all.toString();
  }

  private static void assertFails(String state, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SQLException.class,
            it -> assertThat(it.getSQLState()).as(it.getMessage()).isEqualTo(state));
  }

  private static String psql(String token, String... commands) throws IOException {
    List<String> line =
        new ArrayList<>(
            List.of("psql", "-XAtw", "-h127.0.0.1", "-p" + port, "-Ume", "-vON_ERROR_STOP=1"));
    Stream.of(commands).forEach(command -> line.add("-c" + command));
    var psql = new ProcessBuilder(line);
    psql.environment()
        .putAll(Map.of("PGPASSWORD", token, "PGCLIENTENCODING", "UTF8", "PGTZ", "UTC"));
    Path log = Files.createTempFile(dir, "psql", ".log");
    Processes.run(psql, log, PATIENCE);
    return Files.readString(log).strip();
  }

  @Test
  void psqlListsTablesAndGetsTheFiguresOfHttp() throws Exception {
    assertThat(psql(ADMIN, "\\dt")).contains("public|clicks|table|me", "public|hidden|table|me");
    assertThat(psql(ADMIN, "\\d clicks"))
        .startsWith("__time|timestamp with time zone||not null|\nid|bigint|||")
        .contains("price|numeric(12,2)|||", "tags|text[]|||");
    assertThat(psql(ADMIN, "\\d+ words", "\\l", "\\dn", "\\du", "\\df", "\\sv words"))
        .contains("SELECT advertiser, word");
    JsonNode sums = http.rows("SELECT COUNT(*) AS n, SUM(price) AS p FROM clicks").get(0);
    assertThat(psql(ADMIN, "SELECT count(*), sum(Price) FROM CLICKS"))
        .isEqualTo(ROWS + "|" + sums.path("p").asDecimal().setScale(2));
    assertThat(psql(ADMIN, "SET timezone = 'Asia/Kolkata'; SELECT * FROM clicks WHERE id = 1"))
        .endsWith(
            "2027-01-05 05:30:07.001+05:30|1|1|café 1|-4.63|3.3333333333333333e-06|f|{\"a b\",1}");
  }

  /** A threshold of -1 makes the driver describe statements and take binary values at once. */
  @ParameterizedTest
  @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1", "preferQueryMode=simple"})
  void everyValueIsThatOfHttp(String options) throws Exception {
    JsonNode expected = http.rows("SELECT * FROM clicks ORDER BY id");
    try (Connection connection = connect(port, ADMIN, options);
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT * FROM clicks WHERE __time >= ? AND price > ? ORDER BY id")) {
      connection.setAutoCommit(false);
      statement.setFetchSize(7_000);
      statement.setTimestamp(1, Timestamp.from(START));
      statement.setBigDecimal(2, new BigDecimal("-5.001"));
      ResultSet rows = statement.executeQuery();
      for (JsonNode row : expected) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getTimestamp("__time").toInstant())
            .isEqualTo(Instant.parse(row.path("__time").asString()));
        assertThat(rows.getObject("id")).isEqualTo(row.path("id").asLong());
        assertThat(rows.getObject("word")).isEqualTo(row.path("word").stringValue());
        assertThat(rows.getObject("price")).isEqualTo(row.path("price").asDecimal().setScale(2));
        assertThat(rows.getObject("ratio")).isEqualTo(row.path("ratio").asDouble());
        assertThat(rows.getObject("ok")).isEqualTo(row.path("ok").asBoolean());
        assertThat(rows.getArray("tags").getArray())
            .isEqualTo(new String[] {"a b", row.path("id").asString()});
      }
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void parametersAndTheFormsThatToolsSend() throws Exception {
    try (Connection connection = connect(port, ADMIN, "prepareThreshold=-1")) {
      String count = "SELECT count(*) FROM clicks WHERE ";
      Array ids = connection.createArrayOf("int8", new Long[] {1L, 2L, -3L});
      assertThat(run(connection, count + "id = ANY(?)", ids)).isEqualTo("2");
      assertThat(
              run(
                  connection,
                  count + "id <> ALL(?)",
                  connection.createArrayOf("int8", new Long[0])))
          .isEqualTo("" + ROWS);
      assertThat(run(connection, count + "word = ANY('{}') OR id = ANY(ARRAY[4, 5])"))
          .isEqualTo("2");
      assertThat(
              run(
                  connection,
                  count + "__time < ?",
                  START.plusNanos(1_000).atOffset(ZoneOffset.UTC)))
          .isEqualTo("1");
      assertThat(
              run(connection, count + "__time < '2027-01-05T00:00:00.000001+00:00'::timestamptz"))
          .isEqualTo("1");
      assertThat(run(connection, count + "__time < ? AND ok = ?", LocalDate.of(2027, 1, 6), true))
          .isEqualTo("6171");
      assertThat(
              run(
                  connection,
                  "SELECT date_trunc(?, __time) AS day, count(*) AS count FROM clicks GROUP BY day ORDER BY count LIMIT ?::integer",
                  "day",
                  1))
          .isEqualTo("2027-01-06 00:00:00+00 7658");
      assertThat(run(connection, "SELECT extract(dow FROM DATE '2027-01-10')")).isEqualTo("0");
    }
  }

  /** The answers are those of PostgreSQL 15. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          'a_b' LIKE 'a\\_b', 'a%' ILIKE 'A' || '\\%', 'a\\b' LIKE 'a\\b' ESCAPE '' => t t t
          't'::boolean, CAST('off' AS bool), 1e300 < 'Infinity'::float, 'NaN'::float8 => t f t NaN
          '2027-01-01 10:00+00'::timestamptz AT TIME ZONE 'Asia/Tokyo' = '2027-01-01 19:00' => t
          timestamptz '2027-01-01 10:00' AT TIME ZONE '+02' = '2027-01-01 08:00' => t
          '2027-01-01 10:00+05'::timestamp = '2027-01-01 10:00' => t
          '2027-01-01 23:00-05'::date = '2027-01-01' => t
          """)
  void constantsMeanWhatTheyDoInPostgres(String items, String expected) throws Exception {
    try (Connection connection = connect(ADMIN)) {
      assertThat(run(connection, "SELECT " + items)).isEqualTo(expected);
    }
  }

  @Test
  void anExpressionInOrderByReadsTheColumnAndNotTheAlias() throws Exception {
    try (Connection connection = connect(ADMIN)) {
      assertThat(
              run(
                  connection,
                  "SELECT -id AS id FROM clicks WHERE id IN (1, 2) ORDER BY id + 0 LIMIT 1"))
          .isEqualTo("-1");
    }
  }

  @Test
  void textThatIsCastToNumericStaysExact() throws Exception {
    try (Connection connection = connect(ADMIN)) {
      assertThat(run(connection, "SELECT ROUND(s::numeric * 0.70, 2) FROM (VALUES ('1.15')) v(s)"))
          .isEqualTo("0.81");
    }
  }

  @Test
  void theEpochOfADateIsThatOfUtc() throws Exception {
    try (Connection connection = connect(ADMIN)) {
      run(connection, "SET TIME ZONE 'Europe/Berlin'");
      assertThat(run(connection, "SELECT EXTRACT(EPOCH FROM DATE '2027-01-05')"))
          .isEqualTo("1799107200");
    }
  }

  @Test
  void emptyTextIsNeverReplaced() throws Exception {
    try (Connection connection = connect(ADMIN)) {
      assertThat(run(connection, "SELECT REPLACE('ab', '', 'x')")).isEqualTo("ab");
    }
  }

  /** N4541. The answers are those of PostgreSQL in Berlin. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          x FROM (VALUES (1), (NULL)) v(x) ORDER BY x LIMIT 1 => 1
          SUM(x) / 100 > 1 FROM (VALUES (150::bigint)) v(x) => t
          CAST(x AS bigint) FROM (VALUES (1.7)) v(x) => 2
          CONCAT('a', NULL) => a
          CAST('abc' AS varchar(2)) => ab
          ROUND(2.5::float8) = 2 => t
          REGEXP_REPLACE('aa', 'a', 'b') => ba
          SUBSTRING('ab', 5) IS NULL => f
          EXTRACT(HOUR FROM TIMESTAMP '2027-01-05 10:00+05') => 10
          DATE_PART('dow', DATE '2027-01-10') => 0
          EXTRACT(HOUR FROM timestamptz '2027-03-27 12:00+01' + INTERVAL '1 day') => 12
          EXTRACT(HOUR FROM timestamptz '2027-03-27 12:00+01' + INTERVAL '1 day 2 hours') => 14
          EXTRACT(HOUR FROM TIMESTAMP '2027-03-28 00:00' + INTERVAL '5 hours') => 5
          SUM(CASE WHEN id < 3 THEN 1 ELSE 0 END) / 2 FROM clicks WHERE id < 9 => 1
          SUM(x) / 100 FROM (SELECT 150 AS x UNION ALL SELECT 1) v => 1
          ROUND(SUM(id) OVER () / 4, 2) FROM clicks WHERE id = 5 => 1.25
          ROUND(SUM(x / 2.0)) FROM (VALUES (2), (3)) v(x) => 3
          2.5::float8::bigint + ROUND(2.5::float8::numeric) => 5
          EXTRACT(EPOCH FROM timestamptz '1970-01-01 01:30+00') / 3600 => 1.5
          EXTRACT(SECOND FROM timestamptz '2027-01-05 10:00:01.25+00') = 1.25 => t
          timestamptz '2027-01-05 10:00:01.25+00'::text => 2027-01-05 11:00:01.25+01
          REGEXP_REPLACE('ab AB ab', '(a)(b)', '\\2\\1', 'gi') => ba BA ba
          """)
  void anExpressionGivesWhatItDoesInPostgres(String items, String expected) throws Exception {
    try (Connection connection = connect(ADMIN)) {
      run(connection, "SET TIME ZONE 'Europe/Berlin'");
      assertThat(run(connection, "SELECT " + items))
          .as("the answer of Postgres")
          .isEqualTo(expected);
    }
  }

  @Test
  @KnownBug(id = "N4800", failsWith = "the days in the window")
  void aWindowOfDaysFollowsTheCalendar() throws Exception {
    String sql =
        """
        SELECT COUNT(*) OVER (ORDER BY t RANGE INTERVAL '1 day' PRECEDING)
        FROM (VALUES (timestamptz '2026-10-25 00:00+02'), (timestamptz '2026-10-26 00:00+01')) v(t)
        ORDER BY t DESC LIMIT 1
        """;
    try (Connection connection = connect(ADMIN)) {
      run(connection, "SET TIME ZONE 'Europe/Berlin'");
      assertThat(run(connection, sql)).as("the days in the window").isEqualTo("2");
    }
  }

  /** The differences that the manual lists. */
  @ParameterizedTest
  @KnownBug(id = "N4541", failsWith = "in Postgres")
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          s FROM (VALUES ('Ａ'), ('😀')) v(s) ORDER BY s LIMIT 1 => Ａ
          LENGTH('😀') => 1
          x / 3.0 FROM (VALUES (1.0)) v(x) => 0.33333333333333333333
          REGEXP_REPLACE('abc', 'a|ab', '') => c
          ARRAY[1, 2]::text => {1,2}
          SUM(3000000001) / 2 > 1500000000 => t
          """)
  void soDoEmojiLongQuotientsAndAlternatives(String items, String expected) throws Exception {
    assertAsInPostgres(items, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SUM(id) / 0 FROM clicks => Division by zero
          price / (id - 1) FROM clicks WHERE id = 1 => Division by zero
          '1.7'::bigint => cannot be read
          DATE '2027-01-05' + INTERVAL '1 month' * 1.5 => fraction of a month
          REGEXP_REPLACE('a1', '[[:digit:]]', '') => not supported
          now() AT TIME ZONE z FROM (VALUES ('+05:30')) v(z) => a name such as
          '2027-01-05 10:00 GMT+3'::timestamptz => leave out GMT
          """)
  void whatWouldDifferIsAnError(String items, String cause) throws Exception {
    try (Connection connection = connect(ADMIN)) {
      assertThatThrownBy(() -> run(connection, "SELECT " + items)).hasMessageContaining(cause);
    }
  }

  @Test
  void viewsAndInsertsHaveTheFiguresThatAQueryShows() throws Exception {
    String query =
        "SELECT MIN(__time) AS __time, (SUM(id) / 4)::bigint AS n FROM clicks WHERE id < 4";
    try (Connection connection = connect(ADMIN)) {
      run(connection, "CREATE VIEW shares AS " + query);
      run(connection, "CREATE TABLE kept_shares (__time TIMESTAMP, n BIGINT)");
      try {
        run(connection, "INSERT INTO kept_shares " + query);

        assertThat(run(connection, "SELECT n FROM shares")).isEqualTo("2");
        assertThat(run(connection, "SELECT SUM(n) FROM kept_shares")).isEqualTo("2");
      } finally {
        run(connection, "DROP VIEW shares");
        run(connection, "DROP TABLE kept_shares");
      }
    }
  }

  private static void assertAsInPostgres(String items, String expected) throws SQLException {
    try (Connection connection = connect(ADMIN)) {
      assertThat(run(connection, "SELECT " + items)).as("in Postgres").isEqualTo(expected);
    }
  }

  /** N4491 */
  @Test
  void aNullZoneGivesNull() throws Exception {
    assertAsInPostgres("(now() AT TIME ZONE CAST(NULL AS text)) IS NULL", "t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          EXTRACT(HOUR FROM DATE '2027-01-05' AT TIME ZONE 'Asia/Tokyo') => 9
          EXTRACT(HOUR FROM timestamptz '2027-07-05 10:00+00' AT TIME ZONE 'CET') => 11
          localtimestamp AT TIME ZONE 'Asia/Tokyo' < now() => t
          """)
  void zonesAreReadAsInPostgres(String items, String expected) throws Exception {
    assertAsInPostgres(items, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          EXTRACT(YEAR FROM DATE_TRUNC('century', DATE '2027-01-05')) => 2001
          EXTRACT(YEAR FROM TO_DATE('69-01-05', 'YY-MM-DD')) => 2069
          EXTRACT(HOUR FROM timestamp '2027-01-05 00:00:00' + INTERVAL '1.5' DAY) => 0
          '2027-01-05 10:00:00.750'::timestamptz(0) = '2027-01-05 10:00:01' => t
          30000000::float8::text => 30000000
          GREATEST(true, false) => t
          """)
  void soAreRareUnitsAndCasts(String items, String expected) throws Exception {
    assertAsInPostgres(items, expected);
  }

  @Test
  void nowStandsStillInATransaction() throws Exception {
    try (Connection connection = connect(ADMIN)) {
      connection.setAutoCommit(false);
      String first = run(connection, "SELECT now()");
      Thread.sleep(5);

      assertThat(run(connection, "SELECT now()"))
          .as("the time later in the transaction")
          .isEqualTo(first);
    }
  }

  @Test
  @KnownBug(id = "N4439", failsWith = "the reader's answer")
  void aViewKeepsItsMakersMidnight() throws Exception {
    try (Connection maker = connect(ADMIN);
        Connection reader = connect(ADMIN)) {
      run(maker, "SET TIME ZONE 'Europe/Berlin'");
      run(
          maker,
          "CREATE VIEW berlins AS SELECT COUNT(*) AS n FROM clicks WHERE __time >= '2027-01-06'");
      try {
        assertThat(run(reader, "SELECT n FROM berlins"))
            .as("the reader's answer")
            .isEqualTo(run(maker, "SELECT n FROM berlins"));
      } finally {
        run(maker, "DROP VIEW berlins");
      }
    }
  }

  @Test
  @KnownBug(id = "N4439", failsWith = "but was: .timestamptz")
  void aClocksReadingIsNotDescribedAsAnInstant() throws Exception {
    try (Connection connection = connect(ADMIN);
        Statement statement = connection.createStatement()) {
      ResultSet rows = statement.executeQuery("SELECT now() AT TIME ZONE 'Asia/Tokyo'");

      assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("timestamp");
    }
  }

  @Test
  void quotedTextBesideADateIsADate() throws Exception {
    String sql = "SELECT COUNT(*) FROM clicks WHERE __time::date = '2027-01-06T00:00:00+01:00'";
    try (Connection connection = connect(ADMIN)) {
      assertThat(run(connection, sql)).isEqualTo("7658");
    }
  }

  @Test
  void aColumnKeepsItsNameThroughACast() throws Exception {
    try (Connection connection = connect(ADMIN);
        Statement statement = connection.createStatement()) {
      String sql = "SELECT CAST(id AS text), c.price::text FROM clicks c WHERE id = 1";
      assertThat(text(statement.executeQuery(sql), "id", "price")).isEqualTo("1 -4.63");
    }
  }

  @Test
  void aCancelHasEndedWhenItsConnectionCloses() throws Exception {
    try (Connection connection = connect(ADMIN)) {
      for (int i = 0; i < 300; i++) {
        connection.unwrap(PGConnection.class).cancelQuery();
        assertThat(run(connection, "SELECT COUNT(*) FROM clicks WHERE id < ?", i))
            .isEqualTo("" + i);
      }
    }
  }

  @Test
  void soDoParameters() throws Exception {
    try (Connection connection = connect(ADMIN)) {
      assertThat(run(connection, "SELECT COUNT(*) FROM clicks WHERE 'a_' || id LIKE ?", "a\\_1_"))
          .isEqualTo("10");
      String inTokyo = "SELECT EXTRACT(HOUR FROM ? AT TIME ZONE 'Asia/Tokyo')";
      LocalDateTime ten = LocalDateTime.of(2027, 1, 1, 10, 0);
      assertThat(run(connection, inTokyo, ten)).isEqualTo("1");
      assertThat(run(connection, inTokyo, ten.plusNanos(1_000).atOffset(ZoneOffset.UTC)))
          .isEqualTo("19");
      assertFails("0A000", () -> run(connection, "SELECT substring(word FROM 'c.') FROM clicks"));
    }
  }

  /**
   * The answers are those of PostgreSQL. The driver sends each value without a type, as
   * node-postgres does, and goes by a description from the fifth run on.
   */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT COUNT(DISTINCT id / ?) FROM clicks WHERE id < 20 => 10 => 2
          SELECT ROUND(price * ?, 2) FROM clicks WHERE id = 15 => 0.7 => 0.39
          SELECT SUM(FLOOR(price * ?)) FROM clicks WHERE id < 100 => 100 => 133150
          SELECT COUNT(*) FROM clicks WHERE __time::date = ? => 2027-01-06T00:00:00.000+01:00 => 7658
          SELECT COUNT(*) FROM clicks WHERE __time::date = CAST(? AS date) => 2027-01-06 +01 => 7658
          SELECT COUNT(*) FROM clicks WHERE __time::date = ANY(?) => {"2027-01-06 +01"} => 7658
          SELECT COUNT(*) FROM clicks WHERE __time < CAST(? AS timestamp) => 2027-01-05 00:00:00.0001+01 => 1
          SELECT COUNT(*) FROM "public"."clicks" WHERE ok = ? => t => 10000
          SELECT COUNT(*) FROM clicks WHERE ratio < ?::float8 => Infinity => 20000
          SELECT COUNT(*) FROM clicks WHERE __time > TIMESTAMP '2027-01-07' - ? * INTERVAL '1 day' => 1 => 7658
          SELECT COUNT(*) FROM pg_namespace WHERE oid = ? => 11 => 1
          """)
  void aParameterWithoutATypeTakesThatOfItsPlace(String sql, String value, String expected)
      throws Exception {
    try (Connection connection = connect(port, ADMIN, "stringtype=unspecified")) {
      for (int i = 0; i < 7; i++) {
        assertThat(run(connection, sql, value)).isEqualTo(expected);
      }
    }
  }

  @Test
  void aDescriptionDoesNotDependOnAValue() throws Exception {
    try (Connection connection = connect(ADMIN)) {
      for (String rate : "1 1 1 1 1 1 0.15 0.0004".split(" ", -1)) {
        try (PreparedStatement statement =
            connection.prepareStatement("SELECT id * ?, price FROM clicks WHERE id = 3")) {
          statement.setBigDecimal(1, new BigDecimal(rate));
          ResultSet rows = statement.executeQuery();
          assertThat(rows.next()).isTrue();
          assertThat(rows.getObject(1))
              .isEqualTo(new BigDecimal(rate).multiply(BigDecimal.valueOf(3)));
          assertThat(rows.getMetaData().getScale(2)).isEqualTo(2);
        }
      }
    }
  }

  @Test
  void anArrayThatIsComputedIsNotTakenForAList() throws Exception {
    try (Connection connection = connect(port, ADMIN, "stringtype=unspecified")) {
      assertThatThrownBy(() ->
              run(connection, "SELECT id FROM clicks WHERE id = ANY(?::bigint[] || 3)", "{1,2}"))
          .isInstanceOf(SQLException.class);
    }
  }

  @Test
  void aTenantFindsOnlyItsOwnTablesRowsAndQueries() throws Exception {
    try (Connection acme = connect(ACME)) {
      DatabaseMetaData catalog = acme.getMetaData();
      assertThat(text(catalog.getTables(null, "public", "%", null), "TABLE_NAME", "TABLE_TYPE"))
          .isEqualTo("clicks TABLE; words VIEW");
      assertThat(
              text(
                  catalog.getColumns(null, "public", "%", "pri%"),
                  "TYPE_NAME",
                  "COLUMN_SIZE",
                  "DECIMAL_DIGITS"))
          .isEqualTo("numeric 12 2");
      assertThat(
              text(catalog.getPrimaryKeys(null, "public", "clicks"))
                  + text(catalog.getIndexInfo(null, "public", "clicks", false, false)))
          .isEmpty();
      assertThat(catalog.getSQLKeywords()).contains("ilike");
      for (String relation :
          run(
                  acme,
                  "SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname <> 'public' UNION SELECT schemaname || '.' || viewname FROM pg_views WHERE schemaname NOT IN ('public', 'sys')")
              .split("; ", -1)) {
        assertThat(run(acme, "SELECT * FROM " + relation))
            .as(relation)
            .doesNotContain("hidden", "secret", "FROM", "segments");
      }
      assertThat(run(acme, "SELECT to_regclass('hidden'), pg_get_viewdef('words')"))
          .isEqualTo("null null");
      assertFails("42000", () -> run(acme, "SELECT * FROM hidden"));
      assertFails("42P01", () -> run(acme, "SELECT version() FROM hidden"));
      assertFails("42501", () -> run(acme, "DROP VIEW words"));
      assertThat(run(acme, "SELECT DISTINCT advertiser FROM words")).isEqualTo("1");
      assertThat(run(acme, "SELECT query FROM sys.queries"))
          .contains("FROM words", "to_regclass")
          .doesNotContain("CREATE");
    }
    assertThat(psql(ACME, "\\d")).isEqualTo("public|clicks|table|me\npublic|words|view|me");
    assertFails("28P01", () -> connect("not-a-token-of-this-cluster"));
  }

  @Test
  void aChangedTokenReachesOpenConnectionsAndCursors() throws Exception {
    try (Connection acme = connect(ACME)) {
      run(acme, "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM clicks ORDER BY 1");
      assertThat(run(acme, "FETCH 2 FROM c")).isEqualTo("1; 6");
      awaitGrant("advertiser = 2", "\"a\":2");
      assertFails("42501", () -> run(acme, "FETCH 2 FROM c"));
      assertThat(run(acme, "SELECT MIN(id) FROM clicks")).isEqualTo("2");
      awaitGrant(null, "UNAUTHENTICATED");
      assertFails("28P01", () -> run(acme, "SELECT MIN(id) FROM clicks"));
    } finally {
      awaitGrant("advertiser = 1", "\"a\":1");
    }
  }

  private static void awaitGrant(@Nullable String filter, String answer) throws IOException {
    grantAcme(filter);
    Processes.await(
        "the new tokens",
        PATIENCE,
        () ->
            http.withToken(ACME)
                .sql("SELECT MIN(advertiser) AS a FROM clicks", Map.of())
                .body()
                .contains(answer));
  }

  private static void repeatReads(Connection connection) throws SQLException {
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
  }

  @Test
  void aPlainTransactionReadsTheLatestCommit() throws Exception {
    try (Connection writer = connect(ADMIN);
        Connection reader = connect(ADMIN)) {
      run(writer, "CREATE TABLE tolls (__time TIMESTAMPTZ, n INT8)");
      reader.setAutoCommit(false);
      assertThat(run(reader, "SELECT COUNT(*) FROM tolls")).isEqualTo("0");
      run(writer, "INSERT INTO tolls VALUES (TIMESTAMP '2027-01-05', 5)");
      assertThat(run(reader, "SELECT COUNT(*) FROM tolls")).isEqualTo("1");
    }
  }

  @Test
  void aHeldCommitGrowsOlderWithEachQuery() throws Exception {
    try (Connection reader = connect(ADMIN)) {
      repeatReads(reader);
      run(reader, "SELECT COUNT(*) FROM clicks");
      Thread.sleep(300);
      run(reader, "SELECT COUNT(*) FROM clicks");
      long age = Long.parseLong(run(reader, "SHOW varve.age"));
      Thread.sleep(300);
      run(reader, "SET varve.maxAgeMillis = " + (age + 200));
      assertFails("40001", () -> run(reader, "SELECT COUNT(*) FROM clicks"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"preferQueryMode=simple", "preferQueryMode=extended"})
  void aMessageThatFailsIsRolledBackWhole(String options) throws Exception {
    try (Connection connection = connect(port, ADMIN, options);
        Statement statement = connection.createStatement()) {
      String changes =
          "SET TIME ZONE 'Asia/Tokyo'; DECLARE c CURSOR WITH HOLD FOR SELECT id FROM clicks; ";
      assertFails("42000", () -> statement.execute(changes + "SELECT nope FROM clicks"));
      assertThat(run(connection, "SHOW timezone")).isEqualTo("UTC");
      assertFails("34000", () -> run(connection, "FETCH c"));
      statement.execute(changes + "BEGIN; ROLLBACK");
      assertThat(run(connection, "SHOW timezone")).isEqualTo("UTC");
      assertFails("42000", () -> statement.execute(changes + "COMMIT; SELECT nope FROM clicks"));
      assertThat(run(connection, "SHOW timezone")).isEqualTo("Asia/Tokyo");
      assertThat(run(connection, "FETCH c")).isNotEmpty();
    }
  }

  @Test
  void aWriteMayBeClosedOrFlushedButIsNeverSaidToBeRolledBack() throws Exception {
    try (Connection connection = connect(ADMIN);
        var wire = PostgresWire.admitted(port, ADMIN)) {
      run(connection, "CREATE TABLE dues (__time TIMESTAMP, n BIGINT)");
      byte[] bind = message('B', "", "insert", NONE, (short) 1, 1, '9', NONE);
      byte[] execute = message('E', "", 0);
      wire.send(
          message('P', "insert", "INSERT INTO dues VALUES ('2027-01-05', $1)", NONE),
          bind,
          execute,
          message('C', 'P', ""),
          message('S'));
      assertThat(wire.replies()).isEqualTo("12C3Z");
      wire.send(bind, execute, message('H'), message('E', "nope", 0), message('S'));
      assertThat(wire.replies()).isEqualTo("2CE(40003)Z");
      assertThat(run(connection, "SELECT SUM(n) FROM dues")).isEqualTo("18");
    }
  }

  @Test
  void aFailedParseLeavesNoEarlierStatementToRun() throws Exception {
    try (var wire = PostgresWire.admitted(port, ADMIN)) {
      wire.send(
          message('P', "", "SELECT 1", NONE), message('P', "", "SELECT '", NONE), message('S'));
      assertThat(wire.replies()).isEqualTo("1E(42601)Z");
      wire.send(message('B', "", "", NONE, NONE, NONE), message('S'));
      assertThat(wire.replies()).isEqualTo("E(26000)Z");
    }
  }

  @Test
  void aCursorWhoseFetchFailedGivesNoMoreRows() throws Exception {
    try (var wire = PostgresWire.admitted(port, ADMIN)) {
      String wide = String.join(", ", Collections.nCopies(300, "w"));
      wire.send(
          message(
              'Q',
              "DECLARE c CURSOR WITH HOLD FOR SELECT "
                  + wide
                  + " FROM (SELECT id, REPEAT('x', 60000 * id) AS w FROM clicks WHERE id < 2) ORDER BY id"));
      assertThat(wire.replies()).isEqualTo("CZ");
      wire.send(message('Q', "FETCH 2 FROM c"));
      assertThat(wire.replies()).endsWith("E(54000)Z");
      wire.send(message('Q', "MOVE 1 FROM c"));
      assertThat(wire.replies()).isEqualTo("E(55000)Z");
    }
  }

  @Test
  void aTransactionKeepsTheNamesOfItsCommit() throws Exception {
    try (Connection writer = connect(ADMIN);
        Connection reader = connect(ADMIN)) {
      run(writer, "CREATE TABLE fees (__time TIMESTAMP, n BIGINT)");
      run(writer, "INSERT INTO fees VALUES (TIMESTAMP '2027-01-05', 5)");
      repeatReads(reader);
      assertThat(run(reader, "SELECT COUNT(*) FROM fees")).isEqualTo("1");
      run(writer, "ALTER TABLE fees RENAME n TO m");
      assertThat(run(reader, "SELECT SUM(n) FROM fees")).isEqualTo("5");
      run(writer, "DROP TABLE fees");
      assertThat(run(reader, "SELECT MAX(n) FROM fees")).isEqualTo("5");
      assertThat(run(reader, "SHOW TABLES")).contains("fees");
      assertThat(run(reader, "SELECT COUNT(*) FROM pg_tables WHERE tablename = 'fees'"))
          .isEqualTo("1");
      assertThat(run(reader, "SELECT SUM(num_rows) FROM sys.segments WHERE datasource = 'fees'"))
          .isEqualTo("1");
    }
  }

  @Test
  void aTransactionReadsOneCommitOrFails() throws Exception {
    String insert = "INSERT INTO bills VALUES (TIMESTAMP '2027-01-05', 5)";
    try (Connection writer = connect(ADMIN);
        Connection reader = connect(ADMIN);
        Connection settled = connect(ADMIN)) {
      run(writer, "CREATE TABLE bills (__time TIMESTAMP, n BIGINT)");
      run(writer, "CREATE TABLE labels (k VARCHAR PRIMARY KEY, v VARCHAR)");
      run(writer, "CREATE VIEW billed AS SELECT COUNT(*) AS n FROM bills");
      repeatReads(reader);
      repeatReads(settled);
      assertThat(run(settled, "SELECT COUNT(*) FROM words")).isEqualTo("" + ROWS);
      run(writer, "INSERT INTO labels VALUES ('a', 'new')");
      assertThat(run(reader, "SELECT 1")).isEqualTo("1");
      assertThat(run(writer, insert)).isEqualTo("1");
      assertThat(run(reader, "SELECT n FROM billed")).isEqualTo("1");
      run(writer, insert);
      assertThat(run(reader, "SELECT SUM(n) FROM bills")).isEqualTo("5");
      assertThat(run(reader, "SELECT COUNT(*) FROM clicks JOIN bills ON id = n")).isEqualTo("1");
      assertFails(
          "40001",
          () -> {
            for (long end = System.nanoTime() + PATIENCE.toNanos();
                System.nanoTime() < end;
                Thread.sleep(200)) {
              assertThat(run(reader, "SELECT n FROM billed")).isEqualTo("1");
            }
          });
      assertFails("25P02", () -> run(reader, "SELECT 1"));
      assertThat(run(settled, "SELECT COUNT(*) FROM words")).isEqualTo("" + ROWS);
      for (String query :
          List.of(
              "SELECT n FROM billed",
              "SELECT LOOKUP('a', 'la' || 'bels')",
              "SELECT * FROM sys.segments")) {
        run(settled, "SAVEPOINT s");
        assertFails("40001", () -> run(settled, query));
        run(settled, "ROLLBACK TO s");
      }
      reader.rollback();
      reader.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(run(reader, "SELECT n FROM billed")).isEqualTo("2");
      run(writer, insert);
      assertThat(run(reader, "SELECT n FROM billed")).isEqualTo("3");
    }
  }

  @Test
  void aWriteThatAClientCouldTakeForRolledBackIsRefused() throws Exception {
    String insert = "INSERT INTO hidden VALUES (TIMESTAMP '2027-01-05', 1)";
    try (Connection connection = connect(ADMIN);
        Statement batch = connection.createStatement()) {
      batch.addBatch(insert);
      batch.addBatch(insert);
      assertFails("25001", batch::executeBatch);
      assertThatThrownBy(() -> psql(ADMIN, insert + "; SELECT nope"))
          .hasMessageContaining("by itself");
      connection.setAutoCommit(false);
      assertFails("25001", () -> run(connection, insert));
      connection.rollback();
      assertThat(run(connection, "SELECT COUNT(*) FROM hidden")).isEqualTo("0");
    }
  }

  /** N4205. */
  @Test
  void aCastOfTextThatIsNoNumberFails() throws SQLException {
    String total = "SELECT SUM(%s(id || ',5' AS BIGINT)) FROM clicks";
    try (Connection connection = connect(port, ADMIN, "")) {
      assertThatThrownBy(() -> run(connection, total.formatted("CAST")))
          .hasMessageContaining("cannot be read as a BIGINT");
      assertThat(run(connection, total.formatted("TRY_CAST"))).isEqualTo("null");
    }
  }

  @Test
  void aPreparedStatementFollowsAChangeOfColumns() throws Exception {
    try (Connection connection = connect(port, ADMIN, "prepareThreshold=1")) {
      run(connection, "CREATE VIEW shifting AS SELECT MAX(id) AS x FROM clicks");
      for (int i = 0; i < 3; i++) {
        assertThat(run(connection, "SELECT x FROM shifting")).isEqualTo("19999");
      }
      run(connection, "CREATE OR REPLACE VIEW shifting AS SELECT MAX(price) AS x FROM clicks");
      assertThat(run(connection, "SELECT x FROM shifting")).isEqualTo("7394.63");
    }
  }

  @Test
  void aQueryCanBeCancelled() throws Exception {
    try (Connection connection = connect(port, ADMIN, "options=-c%20varve.minCommit=999999999");
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.executeQuery("SELECT COUNT(*) FROM clicks"))
          .hasMessageContaining("cancelled");
      run(connection, "SET varve.minCommit = 0");
      assertThat(run(connection, "SELECT COUNT(*) FROM clicks")).isEqualTo("" + ROWS);
    }
  }

  @Test
  void hugeAndMalformedMessagesGetAnErrorAndHoldNothing() throws Exception {
    try (var wire = new PostgresWire(port)) {
      wire.send("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(wire.replies()).isEqualTo("E(08P01).");
    }
    try (var wire = PostgresWire.admitted(port, ADMIN)) {
      byte[] huge = message('Q', " ".repeat(5 << 20));
      wire.send(Arrays.copyOf(huge, 5));
      assertThat(wire.replies()).isEqualTo("E(54000)Z");
      wire.send(Arrays.copyOfRange(huge, 5, huge.length), message('Q', "SELECT 1; SELECT 2"));
      assertThat(wire.replies()).isEqualTo("TDCTDCZ");
      wire.send(message('Q', "SELECT * FROM clicks; SELECT * FROM clicks; SELECT * FROM clicks"));
    }
    var random = new Random(57);
    try (var wire = PostgresWire.admitted(port, ACME)) {
      for (int round = 0; round < 2_000; round++) {
        byte[][] messages = {
          message('P', "", "SELECT id FROM clicks WHERE id < $1", (short) 1, 20),
          message('D', 'S', ""),
          message('B', "", "", (short) 1, NONE, (short) 1, 1, '9', NONE),
          message('D', 'P', ""),
          message('E', "", 1),
          message('C', 'P', ""),
          message('S')
        };
        byte[] victim = messages[random.nextInt(messages.length - 1)];
        victim[5 + random.nextInt(victim.length - 5)] =
            (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
        wire.send(messages);
        assertThat(wire.replies()).endsWith("Z").doesNotContain("XX000");
      }
      wire.send(message('?'));
      assertThat(wire.replies()).isEqualTo("E(08P01).");
    }
    Processes.await(
        "nothing to be held",
        PATIENCE,
        () -> http.metrics().getOrDefault("varve_postgres_held_bytes", -1L) == 0);
  }

  @Test
  void aCertificateMakesTlsRequiredAndAStaleAnswerIsMarked() throws Exception {
    Path secrets = dir.resolve("tls");
    String token = SecretsCommand.create(secrets).admin().getFirst();
    char[] password = ClusterKey.STORE_PASSWORD.toCharArray();
    KeyStore pair = KeyStore.getInstance(secrets.resolve(Secrets.CLUSTER_KEY).toFile(), password);
    writePem(
        secrets.resolve(Secrets.HTTPS_CERTIFICATE),
        "CERTIFICATE",
        pair.getCertificate("cluster").getEncoded());
    writePem(
        secrets.resolve(Secrets.HTTPS_KEY),
        "PRIVATE KEY",
        pair.getKey("cluster", password).getEncoded());
    try (LocalCluster secure = up("secure", "tls")) {
      int at = secure.node("router-1").http().getPort() + 2;
      assertThatThrownBy(() -> connect(at, token, "sslmode=disable"))
          .hasMessageContaining("needs TLS");
      try (Connection connection = connect(at, token, "sslmode=require");
          Statement statement = connection.createStatement()) {
        run(connection, "CREATE TABLE t (__time TIMESTAMP, n BIGINT)");
        secure.kill("meta-1");
        Processes.await("a warning", PATIENCE, () -> warningOf(statement).contains("stale"));
        run(connection, "SET varve.refuse_marked = on");
        assertFails("58000", () -> run(connection, "SELECT COUNT(*) FROM t"));
      }
    }
  }

  private static String warningOf(Statement statement) {
    try {
      assertThat(text(statement.executeQuery("SELECT COUNT(*) FROM t"))).isEqualTo("0");
      return String.valueOf(statement.getWarnings());
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static void writePem(Path file, String kind, byte[] bytes) throws IOException {
    Files.writeString(
        file,
        "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n"
            .formatted(kind, Base64.getMimeEncoder().encodeToString(bytes)));
  }
}
