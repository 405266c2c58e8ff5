package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.query.exec.Limits;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Subqueries and joins dissolve, and stages are split, without a change to the answer. */
class RewritesTest {
  private final SmallTables tables =
      new SmallTables()
          .with(
              "ev",
              "adv long, cc string, spend cents, clicks long",
              "1 DE 9.10 2; 2 DE 20.20 0; 10 FR 130.30 3; 2 FR 5.05 1; 1 US 0.20 1")
          .with("names", "k long, v string", "1 one; 2 two; 10 ten")
          .with("blocked", "k long, v string", "10 fraud")
          .with("fx", "cur string, rate long, divisor double", "EUR 1 null")
          .with("dups", "id long", "1; 1");

  @Test
  void aLookupAndAJoinOfOneTableDoNotDisturbEachOther() {
    assertThat(tables.select("SELECT DISTINCT LOOKUP(adv, 'names') FROM ev ORDER BY 1"))
        .isEqualTo("one; ten; two");
    assertThat(tables.select("SELECT COUNT(*) FROM ev CROSS JOIN lookup.names")).isEqualTo("15");

    assertThat(tables.select("SELECT COUNT(*) FROM ev, lookup.blocked WHERE adv = k"))
        .isEqualTo("1");
    assertThat(tables.select("SELECT COUNT(LOOKUP(adv, 'blocked')) FROM ev")).isEqualTo("1");
  }

  @Test
  void aLookupsLatestValueMayBeNull() {
    tables.with("discounts", "k long, v long", "1 15; 2 null; 1 null; 2 20");
    assertThat(tables.select("SELECT LOOKUP(1, 'discounts'), LOOKUP(2, 'discounts')"))
        .isEqualTo("null 20");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT adv FROM ev GROUP BY 1 UNION ALL SELECT NULL FROM ev HAVING COUNT(*) > 0 ORDER BY 1 => null; 1; 2; 10
          SELECT MAX(x) FROM (SELECT SUM(spend) AS x FROM ev GROUP BY adv UNION ALL (SELECT NULL FROM ev LIMIT 1)) => 130.30
          SELECT MAX(x) FROM (SELECT NULL AS x UNION SELECT NULL UNION ALL SELECT adv FROM ev) => 10
          SELECT SUM(x) FROM (SELECT 0.00 AS x FROM ev GROUP BY adv UNION ALL SELECT spend FROM ev) => 164.85
          SELECT MAX(COALESCE((SELECT NULL), adv)), MAX(COALESCE(NULLIF(NULL, 1), adv)) FROM ev => 10 10
          SELECT MAX(COALESCE(CASE WHEN adv > 1 THEN NULL END, adv)) FROM ev => 10
          SELECT COALESCE(MAX(NULL), adv) FROM ev GROUP BY adv ORDER BY 1 => 1; 2; 10
          SELECT MAX(COALESCE(x, adv)) FROM (SELECT adv, LAG(NULL) OVER (ORDER BY adv) AS x FROM ev) => 10
          SELECT MAX(COALESCE(x, adv)) FROM ev LEFT JOIN (SELECT id, NULL AS x FROM dups) d ON adv = id => 10
          SELECT COUNT(*) FROM (SELECT DISTINCT NULL FROM ev JOIN dups ON adv = id WHERE clicks = 77) => 0
          """)
  void aBareNullTakesTheTypeBesideIt(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT MAX(clicks / COALESCE(divisor, 4)) FROM ev CROSS JOIN fx => 0.75
          SELECT 3 / COALESCE(CAST(NULL AS DOUBLE), 4) => 0.75
          SELECT MAX(x / 4) FROM (SELECT CAST(NULL AS DOUBLE) AS x UNION ALL SELECT clicks FROM ev) => 0.75
          """)
  void aTypedNullKeepsItsType(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @Test
  void aNullParameterOfTypeDoubleIsOne() {
    String sql = "SELECT 3 / COALESCE(?, 4)";
    assertThat(tables.select(sql, Value.nullOf(ColumnType.STRING))).isEqualTo("0");
    assertThat(tables.select(sql, Value.nullOf(ColumnType.DOUBLE))).isEqualTo("0.75");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT cur, SUM(spend * rate) FROM ev CROSS JOIN fx GROUP BY ROLLUP(fx.cur) ORDER BY 1 => null 164.85; EUR 164.85
          SELECT COALESCE(cur, 'all'), GROUPING(cur) FROM (SELECT 'EUR' AS cur FROM ev) GROUP BY CUBE(cur) ORDER BY 2 => EUR 0; all 1
          SELECT 'EUR' AS cur, COUNT(DISTINCT adv) FROM ev GROUP BY GROUPING SETS ((cur), ()) ORDER BY cur => null 3; EUR 3
          SELECT a, b FROM (SELECT adv AS a, adv AS b FROM ev WHERE adv = 1) GROUP BY ROLLUP(a, b) ORDER BY 1, 2 => null null; 1 null; 1 1
          SELECT LOWER(cc) FROM (SELECT cc, LOWER(cc) AS l FROM ev WHERE adv = 10) GROUP BY ROLLUP(cc, l) ORDER BY 1 => null; fr; fr
          SELECT GROUPING(cur) FROM ev CROSS JOIN fx GROUP BY cur => 0
          SELECT 'x' AS a, 'x' AS b, 'x' AS c FROM ev GROUP BY ROLLUP(a, b) ORDER BY 1, 2 => null null x; x null x; x x x
          SELECT 'x', GROUPING('x') FROM ev GROUP BY ROLLUP('x') ORDER BY 2 => x 0; null 1
          SELECT GROUPING(a, b), COALESCE(a, 1), a = 1 FROM (SELECT NULL AS a, NULL AS b FROM ev) GROUP BY ROLLUP(a, b) ORDER BY 1 => 0 1 null; 1 1 null; 3 1 null
          SELECT MAX(x) FROM (SELECT NULL AS x FROM ev GROUP BY ROLLUP(cc) UNION ALL SELECT adv FROM ev) => 10
          SELECT SUM(x) FROM (SELECT 0.00 AS x FROM ev GROUP BY ROLLUP(cc) UNION ALL SELECT spend FROM ev) => 164.85
          SELECT GROUPING(cc) + 1 FROM ev GROUP BY ROLLUP(cc) QUALIFY RANK() OVER (ORDER BY cc) = 1 => 2
          """)
  void aSetThatLacksAKeyMakesItNull(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT ROUND(x, 1) FROM (SELECT spend * 1.19 AS x FROM ev WHERE adv = 10) GROUP BY x => 155.1
          SELECT CAST(spend / 4 AS DECIMAL(9, 2)) FROM ev WHERE adv = 10 GROUP BY spend / 4 => 32.58
          SELECT x AND cc = 'FR' FROM (SELECT cc, adv > 2 AND clicks > 2 AS x FROM ev WHERE adv = 10) GROUP BY x, cc => true
          """)
  void aKeyIsFoundInsideARoundingOrALongerCondition(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  /** Two keys have 100 ranges each, with gaps, in no order. One more range has no end. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          JOIN       | n >= since AND n < until
          JOIN       | n BETWEEN since AND until
          LEFT JOIN  | since < n AND (until IS NULL OR until >= n)
          FULL JOIN  | (n >= since OR since IS NULL) AND n < COALESCE(until, 9999)
          """)
  void eachRowFindsTheRangeThatHoldsItAmongMany(String join, String within) {
    tables
        .with(
            "big",
            "adv long, n long",
            IntStream.range(-20, 1100)
                .mapToObj(i -> i % 3 + " " + i)
                .collect(Collectors.joining("; ")))
        .with(
            "rates",
            "id long, rate long, since long, until long",
            IntStream.range(0, 200)
                .mapToObj(i ->
                    "%d %d %d %d"
                        .formatted(i / 100, i, i * 37 % 100 * 10, i * 37 % 100 * 10 + i % 10))
                .collect(
                    Collectors.joining(
                        "; ", "1 5 1000 null; 0 7 null -5; null 9 0 9; 0 3 8 2; ", "")));
    String sql =
        "SELECT COUNT(*), COUNT(n), SUM(n * rate) FROM big " + join + " rates ON adv = id AND ";
    String pairByPair = tables.select(sql + "(" + within + ") IS TRUE");

    tables.limits =
        new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 400, () -> false, true);

    assertThat(tables.select(sql + within)).isEqualTo(pairByPair);
  }

  @Test
  void pagesOverAUnionHoldEachRowOnce() {
    tables.with("charges", "id long, customer string", "1 d; 2 c; 3 b; 4 a");
    String page =
        "SELECT customer, id FROM (SELECT * FROM charges UNION ALL SELECT * FROM charges WHERE id = 0) ORDER BY FLOOR(__time TO DAY) LIMIT 2 OFFSET ";
    assertThat(tables.select(page + 0)).isEqualTo("a 4; b 3");
    assertThat(tables.select(page + 2)).isEqualTo("c 2; d 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT adv * 10 AS adv FROM ev GROUP BY adv * 10 HAVING adv * 10 > 15",
        "SELECT -adv AS adv FROM ev GROUP BY ev.adv QUALIFY RANK() OVER (ORDER BY COUNT(*)) < adv"
      })
  void anAliasMayNotHideAGroupedColumn(String sql) {
    assertThatThrownBy(() -> tables.select(sql)).hasMessageContaining("adv is ambiguous");
  }

  /** The sums read both sides, so the router would need every row. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "big, rates WHERE adv = id AND since = 0",
        "big, advs WHERE id = adv",
        "advs a, big, advs b WHERE adv = a.id AND b.id = n % 3",
        "advs LEFT JOIN big ON adv = id",
        "big JOIN rates ON adv = id AND n >= since AND n < until",
        "big LEFT JOIN rates ON adv = id AND n BETWEEN since AND until - 1",
        "rates FULL JOIN big ON adv = id AND n >= since AND n < until",
        "big JOIN rates ON n >= since AND n < until AND id = 1",
        "big JOIN rates ON adv = id AND n >= since AND n <= until + 0",
        "rates RIGHT JOIN big ON adv = id AND n > since"
      })
  void theLargerSideOfAJoinMayHaveAnySize(String from) {
    tables
        .with(
            "big",
            "adv long, n long",
            IntStream.range(0, 300)
                .mapToObj(i -> i % 4 + " " + i)
                .collect(Collectors.joining("; ")))
        .with("advs", "id long, rate long", "0 2; 1 3; 2 5; 7 11; null 13")
        .with(
            "rates",
            "id long, rate long, since long, until long",
            "0 2 0 100; 1 3 0 50; 0 5 100 250; 1 7 50 999; 7 11 0 999");
    String rate = from.startsWith("advs a") ? "a.rate * b.rate" : "rate";
    String sql =
        "SELECT COUNT(*), COUNT(n), SUM(n * %1$s), SUM(%1$s) FROM %2$s".formatted(rate, from);
    String onTheRouter = tables.select(sql.replace(" WHERE ", " WHERE FALSE OR "));

    tables.limits =
        new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 60, () -> false, true);

    assertThat(tables.select(sql)).isEqualTo(onTheRouter);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT MAX(__time) AS __time, SUM(d) / 0 AS d FROM kpi",
        "SELECT DISTINCT __time, d / 0 AS d FROM kpi",
        "SELECT __time, d / 0 AS d FROM kpi LIMIT 5",
        "SELECT __time, d FROM kpi UNION ALL SELECT __time, d / 0 FROM kpi",
        "SELECT __time, SUM(d / 0) OVER () AS d FROM kpi",
        "SELECT MILLIS_TO_TIMESTAMP(TIMESTAMP_TO_MILLIS(__time) * 1000) AS __time FROM kpi",
        "SELECT t AS __time FROM kpi",
        "SELECT __time, TIMESTAMP_TO_MILLIS(t) * 1000 AS t FROM kpi"
      })
  void aReplaceStoresOnlyWhatAnInputMayHold(String select) {
    tables.with("kpi", "d double, t timestamp", "1.5 253402214400000");
    assertThatThrownBy(() -> tables.write("REPLACE INTO kpi OVERWRITE ALL " + select))
        .hasMessageContaining("cannot store");
  }

  @Test
  void anUpdateLosesNoDigitAndStoresNoWildTime() {
    tables.with("ids", "id cents, d double, t timestamp", "1234567890123456.79 null 1");
    assertThatThrownBy(() -> tables.write("UPDATE ids SET d = id"))
        .hasMessageContaining("would lose digits");
    assertThatThrownBy(
            () -> tables.write("UPDATE ids SET t = MILLIS_TO_TIMESTAMP(1000000000000000)"))
        .hasMessageContaining("years 1 to 9999");
  }
}
