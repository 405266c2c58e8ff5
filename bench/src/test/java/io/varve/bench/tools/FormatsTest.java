package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.known.KnownBug;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files in and out, judged by DuckDB, and what {@code sql} prints. */
final class FormatsTest extends OnToolsCluster {
  private static final String AWKWARD =
      """
      CREATE TABLE t AS SELECT
        make_timestamp((1799143200000 + i * 61001) * 1000) AS ts,
        CASE i WHEN 0 THEN 9223372036854775807 WHEN 1 THEN NULL ELSE i - 100 END::BIGINT AS id,
        [0.1, 1e300, NULL, -2.5e-9][i % 4 + 1]::DOUBLE AS price,
        ['', NULL, 'a,"b"', E'two\\r\\nlines', ' Zoë 🙂 ', 'back\\', 'NULL'][i % 7 + 1] AS name,
        [true, false, NULL][i % 3 + 1] AS ok,
        CASE WHEN i % 5 > 0 THEN TIMESTAMP '1965-03-04 05:06:07.089' END AS seen
      FROM range(3000) AS r(i)\
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "seconds csv",
        "millis ndjson.gz",
        "micros parquet.gz",
        "nanos ndjson",
        "iso csv.gz"
      })
  void awkwardValuesSurviveEveryFormat(String formats) throws Exception {
    String table = formats.substring(0, formats.indexOf(' '));
    String file = formats.replace(' ', '.');
    createTable(table, table);
    duck(AWKWARD, "COPY t TO '@in.parquet'");

    varve("load", table, "in.parquet").succeeded();
    varve("export", table, file).succeeded();
    varve("backfill", table, file, "--interval=2027-01-05/P5D", "--overwrite").succeeded();
    varve("export", table, "out.parquet").succeeded();

    assertThat(
            duck(
                AWKWARD,
                "SET TimeZone = 'UTC'",
                "CREATE TABLE o AS SELECT * REPLACE (ts::TIMESTAMP AS ts, seen::TIMESTAMP AS seen) FROM '@out.parquet'",
                "SELECT (SELECT COUNT(*) FROM o) || ' ' || COUNT(*) FROM (FROM t EXCEPT ALL FROM o)"))
        .isEqualTo("3000 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "gzip", "lz4_raw"})
  void otherParquetTypesAreConverted(String codec) throws Exception {
    createTable(codec, "millis");
    duck(
        "COPY (SELECT [1] AS unused, 0.1::FLOAT AS \"Price\", 4000000000::UINTEGER AS id, DATE '2027-01-05' AS \"TS\","
            + " 12.50::DECIMAL(9, 2) AS name, 1::TINYINT AS ok, TIMESTAMP_NS '2027-01-01 01:02:03.456789' AS seen)"
            + " TO '@types.parquet' (COMPRESSION "
            + codec
            + ")");

    varve("load", codec, "types.parquet").succeeded();

    assertThat(row("SELECT * FROM " + codec))
        .isEqualTo("2027-01-05T00:00:00.000Z,4000000000,0.1,12.50,true,2027-01-01T01:02:03.456Z");
  }

  @Test
  void decimalsSurviveEveryFormat() throws Exception {
    client.putTable(
        "money",
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "price", "type": "decimal(18,4)"}]}
        """);
    String prices =
        "CREATE TABLE t AS SELECT "
            + HOUR
            + " AS ts, unnest([-0.0001, 7, 99999999999999.9999, NULL])::DECIMAL(18, 4) AS price";
    duck(prices, "COPY t TO '@money.parquet'");

    varve("load", "money", "money.parquet").succeeded();
    for (String file : List.of("money.csv", "money.ndjson")) {
      varve("export", "money", file).succeeded();
      varve("backfill", "money", file, "--interval=" + INTERVAL, "--overwrite").succeeded();
    }
    varve("export", "money", "kept.parquet").succeeded();

    assertThat(
            duck(
                "SELECT string_agg(COALESCE(price::VARCHAR, 'null'), ' ' ORDER BY price) FROM '@kept.parquet'"))
        .isEqualTo("-0.0001 7.0000 99999999999999.9999 null");
  }

  @Test
  void nestedRowsAreExportedAsTheyAreRead() throws Exception {
    client.putTable(
        "nested",
        """
        {"time": {"field": "ts", "format": "millis", "path": "$.meta.at"}, "columns": [
          {"name": "id", "type": "long", "path": "$.items[1].id", "required": true},
          {"name": "city", "type": "string", "path": "$.meta['geo.city']"}, {"name": "n", "type": "long"}]}\
        """);
    String row =
        "{\"meta\":{\"at\":"
            + HOUR
            + ",\"geo.city\":\"Oslo\"},\"items\":[null,{\"id\":7}],\"n\":null}\n";
    Files.writeString(dir.resolve("nested.ndjson"), row);
    Files.writeString(dir.resolve("flat.csv"), "ts,city\n" + HOUR + ",Rome\n");

    varve("load", "nested", "nested.ndjson").succeeded();
    varve("export", "nested", "back.ndjson").succeeded();

    assertThat(dir.resolve("back.ndjson"))
        .hasContent(row.replace("}\n", ",\"__varve_export\":\"table:nested 025c2d9d\"}\n"));
    assertThat(varve("load", "nested", "flat.csv").failed()).contains("line 2", "'id'", "required");
  }

  @Test
  void secondsInAColumnOfMillisecondsAreRefused() throws Exception {
    createTable("units", "millis");
    Files.writeString(dir.resolve("seconds.csv"), "ts,id\n" + HOUR / 1000 + ",1\n");
    String whereTheyWouldLand = "--interval=1970-01-01T00:00Z/P31D";

    assertThat(varve("load", "units", "seconds.csv").failed()).contains("looks like", "seconds");
    assertThat(varve("backfill", "units", "seconds.csv", whereTheyWouldLand).failed())
        .contains("looks like", "seconds");
    assertThat(row("SELECT COUNT(*) FROM units")).isEqualTo("0");
  }

  @Test
  void doubtfulParquetIsRefused() throws Exception {
    createTable("doubt", "millis");
    duck(
        "COPY (SELECT now() AS ts, [1, 1e17][i + 1]::DOUBLE AS id FROM range(2) r(i)) TO '@wide.parquet'",
        "COPY (SELECT now() AS ts, [1] AS id) TO '@list.parquet'");
    Files.write(
        dir.resolve("cut.parquet"),
        Arrays.copyOf(Files.readAllBytes(dir.resolve("wide.parquet")), 100));

    assertThat(varve("load", "doubt", "wide.parquet").failed())
        .contains("row number 2", "lost digits");
    assertThat(varve("load", "doubt", "list.parquet").failed()).contains("'id'", "a list");
    assertThat(varve("load", "doubt", "cut.parquet").failed()).contains("cut.parquet", "cut short");
    assertThat(row("SELECT COUNT(*) FROM doubt")).isEqualTo("0");
  }

  @Test
  void aCrowdedMillisecondIsPagedByItsKey() throws Exception {
    assertFewRowsAreRead("keyed", "[\"c9\"]");
  }

  @Test
  @KnownBug(id = "K27", failsWith = "rows read for each exported")
  void aCrowdedMillisecondIsNotReadAgainForEachPage() throws Exception {
    assertFewRowsAreRead("crowded", "[]");
  }

  private static void assertFewRowsAreRead(String table, String clusterBy) throws Exception {
    int rows = 30_000;
    // So wide that a page has 2,000 rows.
    String columns =
        IntStream.range(0, 500)
            .mapToObj(i -> "{\"name\": \"c" + i + "\", \"type\": \"long\"}")
            .collect(Collectors.joining(","));
    client.putTable(
        table,
        "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [%s], \"clusterBy\": %s}"
            .formatted(columns, clusterBy));
    duck(
        "COPY (SELECT %d AS ts, i * 7919 %% %d AS c0, i %% 997 AS c9 FROM range(%2$d) r(i)) TO '@%3$s.csv'"
            .formatted(HOUR, rows, table));
    varve("load", table, table + ".csv").succeeded();

    varve("export", table, table + ".parquet").succeeded();

    String read = row("SELECT SUM(rows_read) FROM sys.queries WHERE query LIKE '%" + table + "%'");
    assertThat(Long.parseLong(read) / rows).as("rows read for each exported").isLessThan(20);
  }

  @Test
  void rowGroupsOfLongStringsAreReadWithinTheHeapOrTheHeapIsBlamed() throws Exception {
    createTable("urls", "millis");
    duck(
        "COPY (SELECT %d + i AS ts, repeat(md5(i::VARCHAR), 10) AS name FROM range(1500000) r(i)) TO '@urls.parquet'"
            .formatted(HOUR));

    assertThat(varve("load", "--check", "urls", "urls.parquet").succeeded()).contains("1,500,000");
    Map<String, String> tiny = Map.of("VARVE_JAVA_OPTS_CLIENT", "-Xmx64m");
    assertThat(varve(tiny, "load", "--check", "urls", "urls.parquet").failed())
        .contains("row groups are too large");
  }

  @Test
  void moreThanAResultsRowsInOneMillisecondAreExportedExactly() throws Exception {
    createTable("daily", "millis");
    String rows =
        """
        CREATE TABLE t AS SELECT DATE '2027-01-05' AS ts,
          CASE WHEN i < 400000 THEN i WHEN i < 900000 THEN 7 END AS id,
          CASE WHEN i < 650000 THEN i / 8 ELSE 0.5 END::DOUBLE AS price,
          CASE WHEN i >= 900000 THEN 'n' || i % 3 END AS name FROM range(1200000) r(i)\
        """;
    duck(rows, "COPY t TO '@daily.parquet'");
    varve("load", "daily", "daily.parquet").succeeded();

    varve("export", "daily", "daily-out.parquet").succeeded();

    assertThat(
            duck(
                rows,
                "CREATE TABLE o AS SELECT id, price, name FROM '@daily-out.parquet'",
                "SELECT (SELECT COUNT(*) FROM o) || ' ' || COUNT(*) FROM (SELECT id, price, name FROM t EXCEPT ALL FROM o)"))
        .isEqualTo("1200000 0");
  }

  @Test
  void longStringsMakeSmallerPages() throws Exception {
    createTable("essays", "millis");
    duck(
        "COPY (SELECT "
            + HOUR
            + " + i AS ts, i AS id, repeat('x', 50000) || i AS name FROM range(1000) r(i)) TO '@essays.csv'");
    varve("load", "essays", "essays.csv").succeeded();

    varve("export", "essays", "essays.parquet").succeeded();

    assertThat(duck("SELECT COUNT(*) || ' ' || COUNT(DISTINCT name) FROM '@essays.parquet'"))
        .isEqualTo("1000 1000");
  }

  @Test
  void sqlRunsEditsAsJobs() throws Exception {
    createTable("edited", "millis");
    client.append("edited", "{\"ts\": %1$d, \"id\": 1}\n{\"ts\": %1$d, \"id\": 2}".formatted(HOUR));
    String delete = "DELETE FROM edited WHERE id = 1";

    assertThat(varve("sql", "--set", "dryRun=true", delete).succeeded())
        .contains("dry run, and would replace segments of 2 rows with 1 row");
    assertThat(
            varve(
                    "sql",
                    "-f",
                    "csv",
                    delete + "; UPDATE edited SET id = id + 5; SELECT id FROM edited")
                .succeeded())
        .endsWith("id\n7\n");
  }

  /** The shell spells the bytes, so that this JVM's own locale plays no part. */
  private static Ran sqlInLocale(String locale, String escapedSql) throws Exception {
    ProcessBuilder command = command();
    command.environment().keySet().removeIf(name -> name.matches("LANG|LC_.*"));
    command.environment().put("LANG", locale);
    String script = "exec \"$0\" sql -f csv \"$(printf \"$1\")\"";
    return run(command.command("bash", "-c", script, command.command().getFirst(), escapedSql));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "C", "xx_YY.UTF-8", "C.UTF-8"})
  void anArgumentIsUtf8WithoutALocaleAndIsNeverMended(String locale) throws Exception {
    assertThat(sqlInLocale(locale, "SELECT 'Z\\303\\274rich' AS city").succeeded())
        .isEqualTo("city\nZürich\n");
    assertThat(sqlInLocale(locale, "SELECT 'Z\\374rich' AS city").exited(2)).contains("UTF-8");
  }

  @Test
  void standardInputMustBeUtf8() throws Exception {
    Path sql = dir.resolve("city.sql");
    ProcessBuilder command = command("sql", "-f", "csv").redirectInput(sql.toFile());

    Files.writeString(sql, "\uFEFFSELECT 'Zürich\uFFFD' AS city");
    assertThat(run(command).succeeded()).isEqualTo("city\nZürich\uFFFD\n");
    Files.writeString(sql, "SELECT 'Zürich' AS city", StandardCharsets.ISO_8859_1);
    assertThat(run(command).failed()).contains("not UTF-8");
  }

  @Test
  void sqlPrintsEachFormat() throws Exception {
    String sql = "SELECT 'a;\033b' AS word, 12 AS number, CAST(NULL AS VARCHAR) AS z";

    assertThat(varve("sql", sql).succeeded())
        .isEqualTo("word     number  z\n-------  ------  ----\na;\\x1bb      12  NULL\n(1 row)\n");
    assertThat(varve("sql", "-f", "csv", sql).succeeded())
        .isEqualTo("word,number,z\na;\033b,12,\n");
    assertThat(varve("sql", "-f", "json", "SELECT 1 AS a").succeeded()).isEqualTo("[{\"a\":1}]\n");
    assertThat(varve("sql", "-f", "ndjson", "SELECT 1 AS a; SELECT 2 AS a").succeeded())
        .isEqualTo("{\"a\":1}\n{\"a\":2}\n");
    assertThat(varve("sql", "SELECT * FROM missing").failed()).contains("missing");
  }
}
