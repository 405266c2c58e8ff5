package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.known.KnownBug;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A named query has one value in a statement, in whatever order its rows are read. */
class NamedQueriesTest {
  private final SmallTables tables =
      new SmallTables()
          .with("t", "g long, k long, x double", "1 1 0.1; 1 2 0.2; 1 3 0.3; 1 4 1e16; 1 5 -1e16")
          .with("twice", "j long", "1; 1")
          .with(
              "many",
              "k long",
              IntStream.range(0, 20_000).mapToObj(i -> "" + i).collect(Collectors.joining("; ")));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT SUM(x) AS v FROM t GROUP BY g",
        "SELECT AVG(x) AS v FROM t",
        "SELECT k AS v FROM t LIMIT 1",
        "SELECT k + 1 AS v FROM (SELECT DISTINCT k FROM t) LIMIT 1",
        "SELECT SUM(y) AS v FROM (SELECT k, MAX(x) AS y FROM t GROUP BY 1)",
        "SELECT SUM(x) AS v FROM t JOIN twice ON g = j",
        "SELECT SUM(x) AS v FROM t UNION ALL SELECT x FROM t WHERE k < 0",
        "SELECT k AS v FROM t QUALIFY ROW_NUMBER() OVER (ORDER BY g) = 1",
        "SELECT APPROX_QUANTILE(k, 0.5) AS v FROM many",
        "SELECT APPROX_QUANTILE(n, 0.5) AS v FROM (SELECT ROW_NUMBER() OVER () AS n FROM many)"
      })
  void itsUsesAgree(String named) {
    tables.rotates = true;
    for (int round = 0; round < 5; round++) {
      for (String use :
          new String[] {
            "SELECT COUNT(*) FROM q WHERE v = (SELECT MAX(v) FROM q)",
            "SELECT COUNT(*) FROM q WHERE v IN (SELECT v FROM q)",
            "SELECT COUNT(*) FROM q a JOIN q b ON a.v = b.v",
            "SELECT COUNT(DISTINCT v) FROM (SELECT v FROM q UNION ALL SELECT v + 0 FROM q)",
            "SELECT COUNT(DISTINCT m) FROM (SELECT MAX(v) AS m, COUNT(DISTINCT v) FROM q GROUP BY ROLLUP(v))"
          }) {
        assertThat(tables.select("WITH q AS (" + named + ") " + use)).as(use).isEqualTo("1");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT g FROM q WHERE v = (SELECT MAX(v) FROM q) => 1
          SELECT COUNT(*) FROM (SELECT g FROM q UNION ALL SELECT g + 1 FROM q) => 2
          """)
  void itIsScannedOnce(String use, String expected) {
    assertThat(tables.select("WITH q AS (SELECT g, SUM(x) AS v FROM t GROUP BY 1) " + use))
        .isEqualTo(expected);
    assertThat(tables.scans).isEqualTo(1);
  }

  @Test
  @KnownBug(id = "N4412", failsWith = "but was: .2; 1.")
  void itsOrderSurvivesACorrelatedExists() {
    tables.with("watched", "id long", "1; 2");
    String top =
        "WITH q AS (SELECT k, SUM(k) AS v FROM t GROUP BY 1 ORDER BY 2 DESC)"
            + " SELECT k FROM q WHERE v > 3 OR %s LIMIT 2";

    assertThat(tables.select(top.formatted("k IN (SELECT id FROM watched)"))).isEqualTo("5; 4");
    assertThat(tables.select(top.formatted("EXISTS (SELECT 1 FROM watched WHERE id = q.k)")))
        .isEqualTo("5; 4");
  }

  @Test
  @Timeout(60)
  void subqueriesThatDoubleEachOtherAreBounded() {
    String sql = "SELECT MAX(k) FROM t";
    for (int level = 0; level < 35; level++) {
      sql = "SELECT MAX(y + y) FROM (SELECT (%s) AS y FROM t)".formatted(sql);
    }
    String doubling = sql;

    assertThatThrownBy(() -> tables.select(doubling)).hasMessageContaining("past the limit");
  }

  @Test
  void aNameNestsAsDeepAtItsSecondUseAsAtItsFirst() {
    String nest =
        "SELECT RANK() OVER (ORDER BY k) AS k FROM (".repeat(50)
            + "SELECT k FROM %s"
            + ")".repeat(50);
    String sql =
        "WITH a AS (%s), b AS (%s), c AS (%s) SELECT k FROM a UNION ALL SELECT k FROM b UNION ALL SELECT k FROM c"
            .formatted(nest.formatted("t"), nest.formatted("a"), nest.formatted("b"));

    assertThatThrownBy(() -> tables.select(sql)).hasMessageContaining("past the limit");
  }

  @Test
  void namesThatDoubleEachOtherAreBounded() {
    String doubling =
        IntStream.range(1, 32)
            .mapToObj(i ->
                ", q%d AS (SELECT * FROM q%d UNION ALL SELECT * FROM q%2$d)".formatted(i, i - 1))
            .collect(Collectors.joining());

    assertThatThrownBy(
            () -> tables.select("WITH q0 AS (SELECT k FROM t)" + doubling + " SELECT * FROM q31"))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining("past the limit");
  }
}
