package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.function.ExactNumbers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What other databases take gets their answer, or is refused. */
class MisreadingsTest {
  private final SmallTables tables =
      new SmallTables()
          .with("t", "k long, spend cents", "2 9.30; 14 130.30; 2 10.00; 100 null")
          .with("u", "j long", "2");

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT MAX(COALESCE(spend, '0')), MAX(CASE WHEN k > 99 THEN '0.125' ELSE spend END) FROM t => 130.30 130.300
          SELECT MAX(GREATEST(k, '5')), MIN(GREATEST(k, '5')) FROM t => 100 5
          SELECT k FROM t WHERE NVL(spend, '0') < '5' => 100
          SELECT MAX(x) FROM (SELECT LAG(k, 1, '3') OVER () AS x FROM t) => 14
          SELECT MAX(x) FROM ((SELECT '1.5' AS x UNION SELECT '10') UNION ALL SELECT j FROM u) => 10.0
          SELECT MAX(COALESCE(spend, 'none')), MIN(COALESCE(CAST(spend AS VARCHAR), '007')) FROM t => none 007
          SELECT STRING_AGG(k, ','), STRING_AGG(DISTINCT -k, ','), LISTAGG(spend, ' ') FROM t => 2,2,14,100 -100,-14,-2 9.30 10.00 130.30
          SELECT 'week ' || (j + 1), j * 2 || 'x', CAST(j || '0' AS BIGINT) + 1 FROM u => week 3 4x 21
          SELECT COUNT(*) FROM t "anti" JOIN u semi ON k = j => 2
          SELECT COUNT(*) FROM t AS anti JOIN u ON k = j => 2
          SELECT COUNT(*) FROM t semi JOIN u ON semi.k = j => 2
          WITH anti AS (SELECT k FROM t), final AS (SELECT j FROM u) SELECT COUNT(*) FROM anti JOIN final ON k = j => 2
          SELECT final.j, j IS NULL isnull, j AS notnull, j anti FROM u final => 2 false 2 2
          SELECT j final FROM (SELECT j FROM u) final => 2
          SELECT j FROM u positional, t WHERE k > 99 => 2
          SELECT k FROM t WHERE LEFT('ab', 14 - k) = 'ab' AND k + 0 < 3 AND spend > 9.5 => 2
          SELECT COUNT(*) FILTER (WHERE RIGHT('ab', 14 - k) = 'ab' AND k + 0 < 3) FROM t => 2
          SELECT CASE WHEN j > 2 THEN LEFT('a', -1) WHEN j > 3 THEN DECODE_BASE64_UTF8('!') ELSE 'b' END FROM u => b
          SELECT COUNT(*) FROM u a CROSS JOIN u b RIGHT JOIN t ON k = b.j => 4
          SELECT COUNT(*) FROM u a RIGHT JOIN t ON k = a.j, u b LEFT JOIN u c ON b.j = c.j => 4
          """)
  void theAnswerIsTheirs(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT k FROM t ANTI JOIN u ON k = j => ANTI JOIN
          SELECT k FROM u a, t semi LEFT JOIN u ON k = u.j => semi JOIN
          SELECT k FROM (SELECT k FROM t) SEMI JOIN u ON k = j => SEMI JOIN
          SELECT k FROM t ASOF RIGHT JOIN u ON k >= j => ASOF
          SELECT k FROM t asof FULL JOIN u ON k >= j => (?i)ASOF
          SELECT k FROM t POSITIONAL JOIN u ON TRUE => POSITIONAL
          SELECT k FROM t EXCEPTION JOIN u ON k = j => EXCEPTION
          SELECT k FROM t WHERE k IN (SELECT k FROM t SPLICE JOIN u ON k = j) => SPLICE
          SELECT k FROM t LEFT_ANTI JOIN u ON k = j => LEFT_ANTI JOIN
          SELECT k FROM t FINAL => FINAL
          SELECT spend ISNULL FROM t => ISNULL
          SELECT k, spend NOTNULL, k FROM t => NOTNULL
          SELECT * FROM u PIVOT (SUM(j) FOR j IN (1)) => PIVOT
          SELECT * FROM u UNPIVOT (a FOR b IN (j)) => UNPIVOT
          SELECT * FROM u TABLESAMPLE BERNOULLI(5) => TABLESAMPLE|Syntax
          SELECT * FROM u, LATERAL (SELECT 1) => LATERAL
          SELECT j FROM u MINUS SELECT k FROM t => MINUS
          SELECT j FROM u MINUS (SELECT k FROM t) => MINUS
          SELECT * FROM u SAMPLE (10) => Syntax
          SELECT k FROM t ANY LEFT JOIN u ON k = j => ANY
          SELECT k FROM t LEFT ANTI JOIN u ON k = j => ANTI
          SELECT k FROM t v WHERE NOT EXISTS (SELECT 1 FROM u WHERE j = v.k GROUP BY j) => correlated
          SELECT k FROM t WHERE k IN (SELECT j FROM u WHERE spend > 1) => correlated
          SELECT k FROM t WHERE k IN (SELECT j FROM u WHERE spent > 1) => spent not found
          SELECT k FROM u a, u b RIGHT JOIN t ON k = b.j => cannot follow a comma
          SELECT k FROM u a, u b JOIN u c ON b.j = c.j FULL JOIN t ON k = b.j => cannot follow a comma
          SELECT 'week ' || k + 1 FROM t => in parentheses
          SELECT k - 1 || '0' FROM t => in parentheses
          SELECT '1' || k % 2 FROM t => in parentheses
          """)
  void whatTheParserReadsOtherwiseIsRefused(String sql, String message) {
    assertThatThrownBy(() -> tables.select(sql))
        .isInstanceOf(VarveException.class)
        .hasMessageFindingMatch(message);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITIONED BY DAY EXCEPT TABLE u",
        "PARTITIONED BY ALL TIME INTERSECT TABLE u",
        "PARTITIONED BY DAY CLUSTERED BY k MINUS TABLE u",
        "CLUSTERED BY k FROM u",
        "PARTITIONED BY DAY; DELETE FROM u"
      })
  void aReplaceSkipsNothingButItsLayout(String ending) {
    assertThatThrownBy(() -> tables.write("REPLACE INTO t OVERWRITE ALL SELECT * FROM t " + ending))
        .hasMessageContaining("must end the statement");
  }

  @Test
  void aStepThatIsTooLargeIsNotCalledTheResult() {
    tables.limits =
        new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 3, () -> false, true);

    assertThatThrownBy(
            () -> tables.select("SELECT MAX(n) FROM (SELECT RANK() OVER (ORDER BY k) AS n FROM t)"))
        .hasMessageStartingWith(
            "A join, a union, a subquery or a window's input has more than 3 rows")
        .hasMessageNotContaining("add a LIMIT");
  }

  @Test
  void aDecimalParameterIsADecimalOfItsOwnScale() {
    String sql = "SELECT CAST(k * ? AS BIGINT), ? FROM t WHERE k = 100";

    assertThat(withDecimals(sql, "1.15", "1234567890123456.78"))
        .isEqualTo("115 1234567890123456.78");
    assertThat(withDecimals(sql, "1.15", "11.5")).isEqualTo("115 11.5");
    assertThat(withDecimals(sql, "1.15", "1.15")).isEqualTo("115 1.15");
    assertThat(withDecimals(sql, "1E+1", "1E-20")).isEqualTo("1000 0.00000000000000000001");
  }

  private String withDecimals(String sql, String first, String second) {
    return tables.select(
        sql, ExactNumbers.declaredDecimal(first), ExactNumbers.declaredDecimal(second));
  }
}
