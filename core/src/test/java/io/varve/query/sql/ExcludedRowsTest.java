package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.known.KnownBug;
import io.varve.query.exec.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Only the rows and totals that count raise errors, wherever and in whatever order things are
 * computed.
 */
class ExcludedRowsTest {
  private final SmallTables tables =
      new SmallTables()
          .with(
              "ev",
              "adv long, kind string, spend long, clicks long",
              "1 cpc 10 2; 2 null 20 0; 3 cpc 30 3; 3 cpc 30 3")
          .with("deals", "id long, model string", "1 cpc; 1 cpc; 2 cpm")
          .with("bands", "id long, lo long, hi long", "1 0 8; 1 8 20; 2 9 99")
          .with("seats", "id long, n long", "1 1; 2 0; 3 5")
          .with(
              "huge",
              "g long, n long",
              "1 5000000000000000000; 1 5000000000000000000; 3 -5000000000000000000; 3 -5000000000000000000");

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT CASE WHEN clicks > 1 THEN spend / clicks - LAG(clicks, 1, 0) OVER (ORDER BY adv) END FROM ev WHERE adv < 3 ORDER BY adv => 5; null
          SELECT spend / clicks FROM ev QUALIFY RANK() OVER (ORDER BY adv) = 1 => 5
          SELECT SUM(spend / clicks) FROM ev JOIN deals ON adv = id WHERE model = 'cpc' => 10
          SELECT SUM(CASE WHEN model = 'cpc' THEN spend / clicks END) FROM ev JOIN deals ON adv = id => 10
          SELECT COUNT(*) FROM ev JOIN deals ON adv = id WHERE model = 'cpc' AND spend / clicks > 1 => 2
          SELECT CASE WHEN (SELECT MIN(n) FROM seats) > 0 THEN 9 / (SELECT MIN(n) FROM seats) ELSE spend END FROM ev WHERE adv = 1 => 10
          SELECT COUNT(*) FROM ev JOIN deals ON adv = id AND kind = model AND spend / clicks > id => 2
          SELECT COUNT(*) FROM ev JOIN deals ON adv = id AND kind <= model AND spend / clicks > id => 2
          SELECT CASE WHEN 0 > 1 THEN 1000 / 0 ELSE spend END FROM ev WHERE adv = 1 => 10
          SELECT COUNT(*) FROM ev WHERE 0 > 1 AND spend > 1000 / 0 => 0
          SELECT SUM(spend * (100 / n)) FILTER (WHERE adv <> 2) FROM ev JOIN seats ON adv = id => 2200
          SELECT COUNT(*) FROM ev WHERE spend / clicks > 7 AND clicks > 0 => 2
          SELECT COUNT(*) FROM ev WHERE spend / clicks > 7 AND clicks + 0 <> 0 => 2
          SELECT COUNT(*) FROM ev WHERE (kind = 'cpc' AND spend / clicks > 7) OR adv = 1 => 3
          SELECT COUNT(*) FILTER (WHERE kind = 'cpc' AND spend / clicks > 7) FROM ev => 2
          SELECT AVG(n) FROM huge GROUP BY ROLLUP(g) ORDER BY 1 => -5.0E18; 0.0; 5.0E18
          SELECT SUM(n) FROM (SELECT n FROM huge WHERE g = 1 UNION ALL SELECT n FROM huge WHERE g = 3) => 0
          SELECT AVG(n) FROM huge JOIN deals ON g = id => 5.0E18
          SELECT DISTINCT AVG(n) OVER () FROM huge WHERE g = 1 => 5.0E18
          SELECT spend / clicks FROM ev ORDER BY spend DESC LIMIT 1 => 10
          SELECT SUM(huge.n * SIGN(seats.n)) FROM huge JOIN seats ON g = id => 0
          SELECT SUM(x) FROM (SELECT spend / clicks AS x, clicks, RANK() OVER (ORDER BY adv) FROM ev) WHERE clicks <> 0 => 25
          WITH w AS (SELECT spend / clicks AS x, RANK() OVER (ORDER BY adv) AS r FROM ev) SELECT x FROM w WHERE r = 1 => 5
          SELECT SUM(x) FROM (SELECT SUM(spend) / SUM(clicks) AS x, SUM(clicks) AS c FROM ev GROUP BY adv) WHERE c > 0 => 15
          SELECT COUNT(*) FROM (SELECT adv, spend / clicks AS x FROM ev) JOIN bands ON adv = id AND x >= lo AND x < hi WHERE lo < 9 => 1
          SELECT COUNT(*) FROM (SELECT adv + 1 AS k, spend / clicks AS x FROM ev) JOIN bands ON k = id AND x >= lo AND x < hi => 0
          SELECT COUNT(*) FROM (SELECT adv, spend / clicks AS x FROM ev), bands WHERE adv = id AND x = hi AND lo < 9 => 0
          SELECT SUM(x) FROM (SELECT adv, spend / clicks AS x FROM ev) JOIN deals ON adv = id WHERE model = 'cpc' => 10
          SELECT SUM(x), COUNT(*) FROM (SELECT adv + 1 AS k, COALESCE(spend / clicks, 1) AS x FROM ev) RIGHT JOIN deals ON k = id => 5 3
          SELECT SUM(x) FROM ev JOIN (SELECT id, n, 100 / n AS x FROM seats) ON adv = id WHERE n <> 0 => 140
          SELECT SUM(x), COUNT(*) FROM ev LEFT JOIN (SELECT id + 1 AS k, COALESCE(100 / n, 1) AS x FROM seats) ON adv = k AND adv < 3 => 100 4
          """)
  void excludedRowsRaiseNoErrors(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
    tables.clustered = true;
    assertThat(tables.select(sql)).isEqualTo(expected);
    tables.limits = Limits.NONE.withoutFastPaths();
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @Test
  void aDeleteExcludesRowsAsASelectDoes() {
    assertThat(tables.write("DELETE FROM ev WHERE kind = 'cpc' AND spend / clicks > 7"))
        .isEqualTo("1 cpc 10 2; 2 null 20 0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1 / 0",
        "SELECT COUNT(*) FROM ev WHERE spend > 1 / 0",
        "SELECT COUNT(*) FROM ev WHERE spend / clicks > 7 AND spend + 0 > 0",
        "SELECT SUM(spend / clicks) FROM ev JOIN deals ON adv = id",
        "SELECT SUM(spend * (100 / n)) FROM ev JOIN seats ON adv = id",
        "SELECT SUM(x) FROM (SELECT spend / clicks AS x, RANK() OVER (ORDER BY adv) FROM ev)",
        "SELECT SUM(x) FROM (SELECT SUM(spend) / SUM(clicks) AS x FROM ev GROUP BY adv)",
        "SELECT COUNT(*) FROM (SELECT adv, spend / clicks AS x FROM ev) JOIN bands ON adv = id AND x >= lo AND x < hi",
        "SELECT SUM(x) FROM ev JOIN (SELECT id, 100 / n AS x FROM seats) ON adv = id"
      })
  void rowsThatCountDo(String sql) {
    tables.clustered = true;
    assertThatThrownBy(() -> tables.select(sql)).hasMessageContaining("Division by zero");
  }

  @ParameterizedTest
  @KnownBug(id = "N4413", failsWith = "Division by zero")
  @ValueSource(
      strings = {
        "UPDATE paid SET n = s.x FROM (SELECT id, 100 / n AS x FROM seats) s WHERE s.id = paid.id",
        "MERGE INTO paid USING (SELECT id, 100 / n AS x FROM seats) s ON s.id = paid.id WHEN MATCHED THEN UPDATE SET n = s.x"
      })
  void norDoesASourcesRowThatAnEditDoesNotMatch(String sql) {
    tables.with("paid", "id long, n long", "1 0; 3 0");

    assertThat(tables.write(sql)).isEqualTo("1 100; 3 20");
  }

  @Test
  @KnownBug(id = "N4413", failsWith = "Division by zero")
  void norDoesAKeyOfARowThatAnotherKeyExcludes() {
    tables.with("paid", "id long, n long", "1 100; 3 0");

    assertThat(
            tables.select(
                "SELECT p.id FROM paid p JOIN seats s ON s.id = p.id AND 100 / s.n = p.n"))
        .isEqualTo("1");
  }
}
