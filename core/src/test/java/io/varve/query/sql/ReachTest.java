package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.varve.query.exec.Limits;
import io.varve.query.exec.ScanStats;
import io.varve.schema.Projection;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reach, frequency and overlap, where no step may have over 100 rows. */
final class ReachTest {
  /** Advertiser 0 has users 0 to 59,999 once or twice, 1 has 50,000 to 69,999, and 2 has five. */
  private static final SmallTables TABLES =
      new SmallTables()
          .with(
              "c",
              "ad long, u long, name string",
              IntStream.range(0, 100_005)
                  .mapToObj(i -> {
                    int user = i < 80_000 ? i % 60_000 : i < 100_000 ? i - 30_000 : i % 5;
                    return (i < 80_000 ? 0 : i < 100_000 ? 1 : 2) + " " + user + " user" + user;
                  })
                  .collect(Collectors.joining("; ")));

  static {
    TABLES.limits =
        new Limits(
            Limits.NO_DEADLINE,
            Limits.DEFAULT_MAX_BYTES,
            Integer.MAX_VALUE,
            100,
            () -> false,
            true);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT n, COUNT(*) FROM (SELECT u, COUNT(*) n FROM c WHERE ad = 0 GROUP BY 1) GROUP BY 1 ORDER BY 1 | 1 40000; 2 20000
          SELECT ad, COUNT(*), MAX(name) FROM (SELECT DISTINCT ad, name FROM c) GROUP BY 1 ORDER BY 2 LIMIT 2 | 2 5 user4; 1 20000 user69999
          SELECT COUNT(DISTINCT name), MIN(name) FROM (SELECT REPEAT(name, 2) name FROM c GROUP BY c.name HAVING MAX(ad) < 2) | 69995 user10000user10000
          SELECT COUNT(*), SUM(n) FROM (SELECT COUNT(*) n FROM c WHERE ad = 9 GROUP BY u) | 0 null
          SELECT SUM(10 / (n - 1)) FROM (SELECT COUNT(*) n FROM c WHERE ad = 0 GROUP BY u) WHERE n > 1 | 200000
          SELECT COUNT(*) FROM c a JOIN c b ON a.u = b.u AND a.ad = b.ad WHERE a.ad = 2 | 5
          SELECT COUNT(*) FROM c a JOIN c b USING (u, ad) WHERE ad IN (2, 3) | 5
          SELECT COUNT(*) FROM (SELECT * FROM c WHERE u < 3) a LEFT JOIN c b ON a.u = b.u | 27
          SELECT THETA_SKETCH_ESTIMATE(DS_THETA(u) FILTER (WHERE ad = 9)), APPROX_COUNT_DISTINCT_DS_THETA(name, 131072) FROM c | 0.0 70000
          SELECT THETA_SKETCH_ESTIMATE(THETA_SKETCH_NOT(DS_THETA(u, 65536) FILTER (WHERE ad = 0), DS_THETA(u) FILTER (WHERE ad = 2))) FROM c | 59995.0
          SELECT JSON_VALUE(THETA_SKETCH_ESTIMATE_WITH_ERROR_BOUNDS(DS_THETA(u), 2), '$.lowBound') FROM c WHERE ad = 2 | 5.0
          """)
  void exact(String sql, String rows) {
    assertThat(TABLES.select(sql)).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT APPROX_COUNT_DISTINCT_DS_HLL(u, 21) FROM c | 70000 | 0.05
          SELECT APPROX_QUANTILE_DS(u, 0.5, 32768) FROM c WHERE ad = 1 | 59999 | 0.002
          SELECT APPROX_COUNT_DISTINCT_DS_THETA(s) FROM (SELECT DS_THETA(u) s FROM c GROUP BY ad) | 70000 | 5
          SELECT THETA_SKETCH_ESTIMATE(THETA_SKETCH_UNION(16384, DS_THETA(u) FILTER (WHERE ad = 0), DS_THETA(u) FILTER (WHERE ad = 1))) FROM c | 70000 | 5
          SELECT THETA_SKETCH_ESTIMATE(THETA_SKETCH_INTERSECT(a.s, b.s)) FROM (SELECT DS_THETA(u) s FROM c WHERE ad = 0) a, (SELECT DS_THETA(u) s FROM c WHERE ad = 1) b | 10000 | 12
          """)
  void approximate(String sql, double truth, double percent) {
    assertThat(Double.parseDouble(TABLES.select(sql))).isCloseTo(truth, withinPercentage(percent));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT THETA_SKETCH_ESTIMATE(name) FROM c | needs a sketch
          SELECT APPROX_COUNT_DISTINCT(s) FROM (SELECT DS_THETA(u) s FROM c GROUP BY ad) | cannot count
          SELECT APPROX_COUNT_DISTINCT_DS_HLL(u, 22) FROM c | from 4 to 21
          SELECT THETA_SKETCH_INTERSECT(DS_THETA(u), DS_THETA(name)) FROM c | same type
          SELECT THETA_SKETCH_UNION(DS_THETA(u), DS_THETA(u * 1.0)) FROM c | same type
          SELECT DS_THETA(u) FROM c UNION ALL SELECT DS_THETA(name) FROM c | same type
          SELECT COALESCE(DS_THETA(u), '') FROM c | same type
          SELECT DS_THETA(u, ad) FROM c | must be a constant
          """)
  void refused(String sql, String why) {
    assertThatThrownBy(() -> TABLES.select(sql)).hasMessageContaining(why);
  }

  @Test
  void aJobCannotStoreASketchAsText() {
    assertThatThrownBy(() ->
            TABLES.write(
                "REPLACE INTO c OVERWRITE ALL SELECT MIN(__time) AS __time, DS_THETA(u) AS name FROM c"))
        .hasMessageContaining("cannot keep a sketch");
  }

  @Test
  void explainNamesASketch() {
    var use = new ScanStats.ProjectionUse(1_000, List.of(1, 0, Projection.sampleOf(2)), 1);
    assertThat(use.describe(TABLES.schema("c").columns())).contains("a sketch of u");
  }

  @Test
  void aFilterOnAJoinKeyChangesNoAnswerWhereverItStands() throws SQLException {
    SmallTables tables =
        new SmallTables()
            .with("x", "k long", "1; 2; 2; 3; null")
            .with("y", "k long", "2; 3; 4; null");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duck.createStatement()) {
      statement.execute(
          "SET threads = 1; CREATE TABLE x AS SELECT unnest([1, 2, 2, 3, NULL]) k; CREATE TABLE y AS SELECT unnest([2, 3, 4, NULL]) k");
      for (String form :
          List.of(
              "L a # R b ON a.k = b.k WHERE a.k ?",
              "L a # R b ON a.k = b.k WHERE b.k ?",
              "L a # R b USING (k) WHERE k ?",
              "L a # R b ON a.k = b.k AND a.k ?",
              "L a # R b ON a.k = b.k AND b.k ?",
              "(SELECT k FROM L WHERE k ?) a # R b ON a.k = b.k",
              "L a # (SELECT k FROM R WHERE k ?) b ON a.k = b.k",
              "L a # R b USING (k) FULL JOIN R z USING (k) WHERE k ?",
              "L a # R b ON a.k = b.k + 1 WHERE a.k ?")) {
        for (String join : List.of("INNER", "LEFT", "RIGHT", "FULL")) {
          for (String test :
              List.of("= 2", "<> 2", "IN (1, 4)", "BETWEEN 3 AND 4", "IS DISTINCT FROM 3")) {
            for (String sides : List.of("xy", "yx")) {
              String sql =
                  "SELECT COUNT(*), SUM(a.k), SUM(b.k) FROM "
                      + form.replaceAll("\\bL\\b", sides.substring(0, 1))
                          .replaceAll("\\bR\\b", sides.substring(1))
                          .replace("#", join + " JOIN")
                          .replace("?", test);
              try (ResultSet row = statement.executeQuery(sql)) {
                assertThat(row.next()).isTrue();
                assertThat(tables.select(sql))
                    .as(sql)
                    .isEqualTo(row.getString(1) + " " + row.getString(2) + " " + row.getString(3));
              }
            }
          }
        }
      }
    }
  }
}
