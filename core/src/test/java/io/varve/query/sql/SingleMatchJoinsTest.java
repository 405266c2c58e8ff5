package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.sql.expr.Exprs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What generated queries do not show of ASOF joins and correlated EXISTS. */
class SingleMatchJoinsTest {
  private static final String CLICKS =
      "1 a 10 x 2; 1 a 20 y 4; 1 a 20 z 3; 1 a 30 w 5; 2 a 5 v 1; 3 b 1 SECRET 0; null a 1 n 1; 2 a null n 1";
  private static final String LAST =
      "SELECT s.t, c.ad FROM sales s ASOF LEFT JOIN clicks c ON s.u = c.u AND s.t >= c.t";

  private final SmallTables tables =
      new SmallTables()
          .with("clicks", "u long, owner string, t long, ad string, n long", CLICKS)
          .with("sales", "u long, t long", "1 9; 1 20; 1 25; 2 6; 3 7; null 8");

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT t, ad FROM sales ASOF JOIN clicks USING (u, t) ORDER BY 1 => 6 v; 7 SECRET; 20 z; 25 z
          SELECT s.t, ad FROM sales s asof inner join clicks c ON s.u = c.u AND c.t < s.t WHERE s.u = 1 ORDER BY 1 => 20 x; 25 z
          SELECT s.t, ad FROM sales s ASOF LEFT OUTER JOIN clicks c ON s.u = c.u AND s.t < c.t WHERE s.u = 1 ORDER BY 1 => 9 x; 20 w; 25 w
          SELECT COUNT(*) FROM sales s ASOF JOIN clicks c USING (u, t) WHERE ad = 'x' => 0
          SELECT COUNT(*) FROM sales s ASOF JOIN clicks c USING (u, t) WHERE c.t < 20 AND c.u = 1 => 0
          SELECT COUNT(*) FROM sales s ASOF JOIN clicks c USING (u, t) WHERE c.t > 5 => 2
          SELECT COUNT(*) FROM sales s ASOF JOIN clicks c ON s.t >= c.t WHERE s.u = c.u => 3
          WITH a AS (SELECT s.t, ad, n FROM sales s ASOF JOIN clicks USING (u, t)) SELECT l.ad, r.n FROM a l JOIN a r USING (t) WHERE t = 25 => z 3
          SELECT t FROM sales WHERE EXISTS (SELECT * FROM clicks c WHERE c.u = sales.u AND t > 25 LIMIT 1) ORDER BY 1 => 9; 20; 25
          SELECT t FROM sales s WHERE NOT EXISTS (SELECT 1 FROM sales WHERE u = s.u AND t > s.t) AND u = 1 => 25
          SELECT COUNT(*) FROM sales WHERE EXISTS (SELECT 1 FROM sales WHERE sales.t = 9) => 6
          SELECT COUNT(*) FROM sales s WHERE u = 1 AND EXISTS (SELECT 1 FROM clicks c WHERE c.u = s.u AND 6 / n = 2) => 3
          SELECT u, COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM clicks c WHERE c.t = s.t)) FROM sales s WHERE u < 3 GROUP BY ROLLUP (u) ORDER BY 1 => null 1; 1 1; 2 0
          """)
  void answers(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT 1 FROM sales s ASOF JOIN clicks c ON s.u = c.u => one comparison
          SELECT 1 FROM sales s ASOF JOIN clicks c ON s.t >= c.t AND s.t < c.t + 5 => one comparison
          SELECT 1 FROM sales s ASOF JOIN clicks c ON s.t >= c.t AND c.ad = 'x' => one comparison
          SELECT 1 FROM clicks s ASOF JOIN clicks c ON s.ad >= c.ad => one comparison
          SELECT 1 FROM sales s ASOF JOIN clicks c MATCH_CONDITION (s.t >= c.t) ON s.u = c.u => MATCH_CONDITION
          SELECT 1 FROM sales s NATURAL JOIN clicks c ON s.t >= c.t => NATURAL JOIN
          SELECT 1 FROM sales s ASOF CROSS JOIN clicks c => ASOF
          SELECT 1 FROM sales s WHERE EXISTS (SELECT COUNT(*) FROM clicks c WHERE c.u = s.u) => correlated EXISTS
          SELECT 1 FROM sales s WHERE EXISTS (SELECT 1 FROM clicks c WHERE c.u = s.u LIMIT 1 OFFSET 1) => correlated
          SELECT 1 FROM sales s WHERE EXISTS (SELECT 1 FROM (SELECT * FROM clicks WHERE u = s.u)) => correlated
          """)
  void refuses(String sql, String cause) {
    assertThatThrownBy(() -> tables.select(sql))
        .isInstanceOf(VarveException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void aTieHasOneWinnerInAnyOrderAndByAnyStrategy() {
    List<String> expected = tables.bag(LAST);
    tables.rotates = true;
    for (int failing = 1; failing < 4; failing++) {
      tables.forgetScans();
      tables.tooLargeScan = failing;
      assertThat(tables.bag(LAST)).isEqualTo(expected).contains("20 z", "25 z");
    }
  }

  @Test
  void aTenantMatchesOnlyItsOwnRows() {
    tables.tenant = new Tenant("a", Map.of("clicks", "owner = 'a'", "sales", "t > 6"));

    assertThat(tables.bag(LAST)).containsExactly("20 z", "25 z", "7 null", "8 null", "9 null");
    assertThat(
            tables.bag(
                "SELECT t FROM sales s WHERE NOT EXISTS (SELECT 1 FROM clicks c WHERE c.u = s.u AND 6 / n > 0)"))
        .containsExactly("7", "8");
  }

  @Test
  void anEditTakesACorrelatedExists() {
    assertThat(
            tables.write(
                "DELETE FROM sales WHERE EXISTS (SELECT 1 FROM clicks c WHERE c.u = sales.u AND c.t < sales.t)"))
        .isEqualTo("1 9; null 8");
    assertThat(
            tables.write(
                "UPDATE sales SET t = 0 WHERE NOT EXISTS (SELECT 1 FROM clicks c WHERE c.u = sales.u)"))
        .isEqualTo("1 9; 1 20; 1 25; 2 6; 3 7; null 0");
  }

  /** N3022. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          amount >= bound => 0.00 null; 1.00 b; 1.01 c; 2.50 c
          amount > bound => 0.00 null; 1.00 a; 1.01 c; 2.50 c
          bound >= amount => 0.00 a; 1.00 b; 1.01 null; 2.50 null
          amount < bound => 0.00 a; 1.00 c; 1.01 null; 2.50 null
          amount >= whole => 0.00 a; 1.00 b; 1.01 b; 2.50 c
          amount * 1.000000 <= whole => 0.00 a; 1.00 b; 1.01 c; 2.50 null
          """)
  void decimalsOfAnyScalesAreComparedExactly(String order, String expected) {
    tables
        .with("orders", "amount cents", "0.00; 1.00; 1.01; 2.50")
        .with(
            "tiers",
            "bound decimal(9,3), whole long, tier string",
            "0.999 0 a; 1.000 1 b; 1.001 2 c");
    String sql = "SELECT amount, tier FROM orders ASOF LEFT JOIN tiers ON " + order + " ORDER BY 1";

    assertThat(tables.select(sql)).isEqualTo(expected);
    tables.wide = true;
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @Test
  void boundsOnTheLeftTimeAndKeyNarrowTheRightScan() {
    tables.select(
        "SELECT 1 FROM sales s ASOF LEFT JOIN clicks c USING (u, __time) WHERE s.u = 1 AND s.__time < '2000-01-01'");

    assertThat(Exprs.columnsOf(tables.scanned.getLast().filter()).toString()).isEqualTo("{0, 1}");
  }
}
