package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** MERGE, and DELETE and UPDATE with a source. */
class EditsWithASourceTest {
  private static final Map<Character, List<String>> CHOICES =
      Map.of(
          'W',
          List.of(
              "UPDATE t SET v = $V FROM $S WHERE $M",
              "DELETE FROM t USING $S WHERE $M",
              "MERGE INTO t USING $S ON $M $A",
              "MERGE INTO t USING $S ON $M $A $I",
              "MERGE INTO t USING $S ON $M WHEN MATCHED AND $C THEN $E $A $I",
              "MERGE INTO t USING $S ON $M WHEN NOT MATCHED AND s.w > $N THEN DO NOTHING $I",
              "MERGE INTO t USING $S ON $M $A WHEN NOT MATCHED BY SOURCE AND t.v > $N THEN DELETE",
              "MERGE INTO t USING $S ON $M WHEN NOT MATCHED BY SOURCE THEN UPDATE SET v = -t.v $I"),
          'S',
          List.of(
              "s",
              "(SELECT k, MAX(w) AS w, MIN(name) AS name FROM s GROUP BY k) s",
              "(SELECT * FROM s WHERE w > $N) s",
              "(SELECT DISTINCT k, v AS w, 'x' AS name FROM t) s",
              "(VALUES (1, 2, 'a'), (NULL, 0, 'b'), (3, NULL, NULL)) s(k, w, name)"),
          'M',
          List.of(
              "t.k = s.k",
              "s.k = t.k + 1 AND $C",
              "t.k = s.k AND t.v = s.w",
              "t.k = s.k AND t.v >= s.w AND t.v < s.w + 2",
              "t.v BETWEEN s.k * 3 AND s.w",
              "t.k = s.k AND t.v > $N AND s.w IS NOT NULL"),
          'A',
          List.of(
              "WHEN MATCHED THEN UPDATE SET v = $V",
              "WHEN MATCHED THEN DELETE",
              "WHEN MATCHED AND $C THEN UPDATE SET v = $V, name = s.name"),
          'E',
          List.of("DELETE", "DO NOTHING", "UPDATE SET name = t.name || s.name"),
          'I',
          List.of(
              "WHEN NOT MATCHED THEN INSERT (__time, k, v) VALUES (DATE '2027-01-05', s.k, s.w)",
              "WHEN NOT MATCHED AND s.k > $N THEN INSERT VALUES (DATE '2027-01-05', s.k, 7, s.name)"),
          'C',
          List.of(
              "s.w > $N",
              "t.v IS DISTINCT FROM s.w",
              "s.name = t.name",
              "t.k IN (SELECT w FROM s)"),
          'V',
          List.of("s.w", "t.v + s.w", "CASE WHEN $C THEN s.k END", "$N"),
          'N',
          List.of("0", "1", "2", "4"));

  private final SmallTables tables =
      new SmallTables()
          .with("t", "k long, v long, name string", "1 10 a; 2 20 b; null 30 c")
          .with("s", "k long, w long, name string", "1 5 x; 3 6 y; 3 7 z");

  @Test
  void generatedStatementsAgreeWithDuckDbOrFailOnTwoMatches() throws SQLException {
    int failed = 0;
    int count = 400;
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement oracle = duck.createStatement()) {
      for (int seed = 0; seed < count; seed++) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        SmallTables both = new SmallTables();
        fill(both, oracle, "t", "v", 12, random);
        fill(both, oracle, "s", "w", 4, random);
        String source = filled("$S", random);
        String match = filled("$M", random);
        List<String> forms = CHOICES.get('W');
        String sql =
            filled(
                forms.get(random.nextInt(forms.size())).replace("$S", source).replace("$M", match),
                random);
        if (rowsOf(
                oracle,
                "SELECT 1 FROM t JOIN %s ON %s GROUP BY t.rowid HAVING COUNT(*) > 1"
                    .formatted(source, match))
            .isEmpty()) {
          oracle.execute(sql);
          assertThat(Stream.of(both.write(sql).split("; ", -1)).filter(row -> !row.isEmpty()))
              .as("seed %d: %s", seed, sql)
              .containsExactlyInAnyOrderElementsOf(rowsOf(oracle, "SELECT k, v, name FROM t"));
        } else {
          failed++;
          assertThatThrownBy(() -> both.write(sql), "seed %d: %s", seed, sql)
              .hasMessageContaining("matches several rows");
        }
      }
    }
    assertThat(failed).isBetween(count / 20, count / 2);
  }

  private static void fill(
      SmallTables tables, Statement oracle, String name, String value, int count, Random random)
      throws SQLException {
    List<String> rows = new ArrayList<>();
    oracle.execute(
        "CREATE OR REPLACE TABLE %s (__time TIMESTAMP, k BIGINT, %s BIGINT, name VARCHAR)"
            .formatted(name, value));
    for (int i = 0; i < count; i++) {
      String key = random.nextInt(8) == 0 ? "null" : "" + random.nextInt(7);
      String number = random.nextInt(8) == 0 ? "null" : "" + random.nextInt(7);
      char text = (char) ('a' + random.nextInt(2));
      rows.add(key + " " + number + " " + text);
      oracle.execute(
          "INSERT INTO %s VALUES (NULL, %s, %s, '%s')".formatted(name, key, number, text));
    }
    tables.with(name, "k long, " + value + " long, name string", String.join("; ", rows));
  }

  private static List<String> rowsOf(Statement oracle, String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (ResultSet result = oracle.executeQuery(sql)) {
      while (result.next()) {
        StringJoiner row = new StringJoiner(" ");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(String.valueOf(result.getObject(column)));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }

  private static String filled(String template, Random random) {
    return Pattern.compile("\\$.")
        .matcher(template)
        .replaceAll(mark -> {
          List<String> choices = CHOICES.get(mark.group().charAt(1));
          return filled(choices.get(random.nextInt(choices.size())), random);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          UPDATE t SET v = w FROM s WHERE t.k = s.k => 1 5 a; 2 20 b; null 30 c
          UPDATE t a SET v = 1, name = b.name || c.name FROM s b JOIN t c ON c.v = b.w * 4 WHERE a.k = b.k => 1 1 xb; 2 20 b; null 30 c
          DELETE FROM t USING (VALUES (1, 1800000000000), (2, 0)) s(k, since) WHERE t.k = s.k AND __time > since => 1 10 a; null 30 c
          MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED AND w = 6 THEN INSERT VALUES ('2027-01-05 10:00', s.k, w, s.name) => 1 10 a; 2 20 b; null 30 c; 3 6 y
          UPDATE t SET v = z FROM (SELECT k, w, 10 / (w - 6) z FROM s) s WHERE t.k = s.k AND w <> 6 => 1 -10 a; 2 20 b; null 30 c
          UPDATE t SET v = m FROM (SELECT MAX(w) m FROM s) => 1 7 a; 2 7 b; null 7 c
          UPDATE t SET v = CASE WHEN k IS DISTINCT FROM 1 THEN 0 END => 1 null a; 2 0 b; null 0 c
          UPDATE t SET v = 10 / (w - 6) FROM s WHERE t.k = s.k => 1 -10 a; 2 20 b; null 30 c
          UPDATE t SET v = w FROM s WHERE t.k + 1 = s.k AND v < 20 => 1 10 a; 2 20 b; null 30 c
          """)
  void leaves(String sql, String rows) {
    assertThat(tables.write(sql)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          UPDATE t SET v = w FROM s => matches several
          DELETE FROM t USING (VALUES (1, 1800000000000), (2, 20270106)) s(k, since) WHERE t.k = s.k AND __time > since => no likely time
          DELETE FROM t WHERE __time > (SELECT MIN(since) FROM (VALUES (1799193600)) s(since)) => no likely time
          MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED THEN INSERT (__time) VALUES ('soon') => soon
          MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED THEN INSERT (__time) VALUES (s.name) => add a CAST
          UPDATE t SET v = w FROM s WHERE k = 1 => ambiguous
          UPDATE t SET w = 1 FROM s WHERE t.k = s.k => not found
          UPDATE t SET v = 1 WHERE k = 1 FROM s => before WHERE
          UPDATE t SET v = 1 FROM s WHERE t.k = s.k LIMIT 1 => parentheses
          MERGE INTO t USING s ON t.k = s.k => expected MERGE
          MERGE INTO t USING s ON t.k = s.k WHEN MATCHED THEN DO NOTHING => has no UPDATE
          MERGE INTO t USING s ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = 1 WHERE w > 1 => expected UPDATE SET
          MERGE INTO t USING s ON t.k = s.k WHEN MATCHED THEN DELETE WHERE w > 1 => expected UPDATE SET
          MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED THEN INSERT (k) VALUES (s.k) => must give the column __time
          MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (s.k) => gives 1 values
          MERGE INTO t USING s ON t.k = s.k WHEN NOT MATCHED AND v > 1 THEN INSERT (__time) VALUES (__time) => not found
          MERGE INTO t USING s ON t.k = s.k WHEN MATCHED THEN UPDATE SET v = = 1 => column 68
          """)
  void refuses(String sql, String message) {
    assertThatThrownBy(() -> tables.write(sql))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining(message);
  }
}
