package io.varve.query.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.query.exec.QueryMemory;
import io.varve.query.function.ExactNumbers;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import java.math.BigDecimal;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of numbers' types, at their edges. */
class ExactTypesTest {
  private final SmallTables tables =
      new SmallTables()
          .with("ev", "spend cents, clicks long, zero long, d double", "9.10 25 0 0.1")
          .with(
              "big",
              "id long, amount decimal(18,6), d double",
              "9007199254740992 123456789012.345678 123456789012.345678")
          .with(
              "bill",
              "spend cents, pct long",
              "207.03 50; 308.89 10; 242.68 15; 198.20 15; 198.06 15")
          .with("days", "k long, spend cents", "1 9999999999999999.99; 0 1.00; 2 -1.00; 3 null");

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          ROUND(spend * (1 + 0.15), 2), ROUND(spend * COALESCE(NULLIF(1.15, 0), 1), 2) FROM ev => 10.47 10.47
          ROUND(spend * (1 + 15 / 100.0), 2), ROUND(spend * 115 / 1e2, 2), ROUND(spend / 3 * 3.45, 2) FROM ev => 10.47 10.47 10.47
          ROUND(clicks * 0.145, 2), CEIL(100 * 0.07), 0.01 * clicks * spend, 0.1 + 0.2 FROM ev => 3.63 7 2.2750 0.3
          ROUND(spend * CASE WHEN zero = 0 THEN '1.15' ELSE 1 END, 2), ROUND(spend * 1.15, zero + 2), ROUND(spend / 4, zero + 2) FROM ev => 10.47 10.4700 2.28
          spend * CAST(0.9234567891234567 AS DOUBLE), spend * 1e-50, -spend / 4, 1e3, 1.50 FROM ev => 8.403456781023456 9.1E-50 -2.275 1000 1.50
          1.0 * clicks / zero, -spend / 0, 0.0 / zero, clicks % 0.0, 1 / (spend / 0) FROM ev => Infinity -Infinity NaN NaN 0.0
          ROUND(100.0 * clicks / zero, 2), FLOOR(0.0 / zero) + 1, ROUND(spend / CAST(0.0 AS DOUBLE), 2), spend + 1 FROM ev => Infinity NaN Infinity 10.10
          SUM(ROUND(1.0 / k, 1)), MAX(ROUND(-1.0 / k, 1)), MIN(-1.0 / k), SUM(ROUND(1.0 / NULLIF(k, 0), 1)) FROM days => Infinity -0.3 -Infinity 1.8
          SUM(ROUND(1.0 / k, 1)) OVER (ORDER BY k ROWS 1 PRECEDING) AS s FROM days ORDER BY k => Infinity; Infinity; 1.5; 0.8
          SUM(spend) * 1.123456789, SUM(spend * 100), AVG(spend) * 3 = SUM(spend) FROM days => 11234567889999999.98876543211 999999999999999999.00 true
          ROUND(SUM(spend * pct / 100), 2), SUM(-spend * pct / 100), AVG(spend * pct / 100) FROM bill => 230.25 -230.245 46.049
          ROUND(SUM(x), 2) FROM (SELECT spend * pct / h AS x FROM bill, (SELECT 75 + clicks AS h FROM ev) LIMIT 9) => 230.25
          DISTINCT ROUND(SUM(spend * pct / 100) OVER (), 2), AVG(spend * pct / 100) OVER () FROM bill => 230.25 46.049
          SUM(1.0 / k), SUM(1.0 / k) FILTER (WHERE k > 1), AVG(1.0 / k) FILTER (WHERE k > 3), SUM(spend / 0.01), SUM(DISTINCT 1.0 / (k / 2 + 1)) FROM days => Infinity 0.8333333333333333 null 1.0E18 1.5
          COALESCE(id, amount / 2), COALESCE(NULL, 1, amount / 2) FROM big => 9.007199254740992E15 1.0
          SUM(spend * 100) FROM days WHERE k > 2 => null
          COUNT(*) OVER (ORDER BY spend * 1000 RANGE BETWEEN 2000 PRECEDING AND CURRENT ROW) FROM days ORDER BY k => 2; 1; 1; 1
          COUNT(*) OVER (ORDER BY k * 1.0 DESC RANGE BETWEEN 1.25 PRECEDING AND 0.75 PRECEDING) FROM days ORDER BY k => 1; 1; 1; 0
          9007199254740993.0 IN (SELECT id FROM big), 123456789012.345678 IN (SELECT amount FROM big) => false true
          9007199254740993.0 IN (SELECT CAST(id AS DOUBLE) FROM big), 9007199254740992.0 IN (SELECT id FROM big) => false true
          amount = d, amount IN (SELECT d FROM big), d IN (SELECT amount FROM big), amount = (SELECT d FROM big), d = 123456789012.345678 FROM big => true true true true true
          d = 0.10000000000000001, d IN (0.1), spend / 91 = d, 1.0 / 3 = 0.3333333333333333 FROM ev => true true true true
          STRING_FORMAT('%.1f %d %s %.2f %1$.0f', FLOOR(spend), CEIL(spend), spend * 1e20, spend / 4) FROM ev => 9.0 10 910000000000000000000.00 2.28 9
          spend / 4 || '', spend * 1e20 || '', CAST(spend / 0.91 AS BIGINT), DIV(0.3, 0.1), SIGN(-0.5) / 2 FROM ev => 2.275 910000000000000000000.00 10 3 -0.5
          CAST(spend AS DECIMAL(38, 30)), CAST(clicks AS DECIMAL) / 2, CAST(NULL AS DECIMAL(4, 1)), spend * NULL / 2 FROM ev => 9.100000000000000000000000000000 12.5 null null
          """)
  void theAnswerIsTheSameInLongsAndWithout(String items, String expected) {
    assertThat(tables.select("SELECT " + items)).isEqualTo(expected);
    tables.wide = true;
    assertThat(tables.select("SELECT " + items)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT CAST(spend * 100 AS DECIMAL(4, 2)) FROM ev => 910.00 does not fit in a decimal(4,2)
          SELECT CAST(spend / 0 AS DECIMAL(38, 2)) FROM ev => Division by zero
          SELECT CAST(1e30 AS DECIMAL(30, 0)) => does not fit in a decimal(30,0)
          SELECT DIV(spend, zero) FROM ev => Division by zero
          SELECT CAST(spend * 1e30 AS BIGINT) FROM ev => does not fit in a BIGINT
          SELECT id + 1 FROM big UNION ALL SELECT spend / 4 FROM ev => 9007199254740993 would lose digits
          SELECT COALESCE(id + 1, amount / 2) FROM big => 9007199254740993 would lose digits
          SELECT clicks / zero FROM ev => Division by zero
          SELECT spend * 1e30 = 'x' || clicks FROM ev => VARCHAR with a DECIMAL
          """)
  void whatHasNoValueIsRefused(String sql, String message) {
    assertThatThrownBy(() -> tables.select(sql)).hasMessageContaining(message);
  }

  @Test
  void aParameterKeepsItsDigits() {
    String sql = "SELECT ROUND(spend * ?, 2) FROM ev";

    assertThat(tables.select(sql, ExactNumbers.declaredDecimal("1.15" + "0".repeat(40))))
        .isEqualTo("10.47");
    assertThat(
            tables.select(
                "SELECT spend * CAST(? AS DOUBLE) FROM ev",
                ExactNumbers.declaredDouble("" + 1 / 30.0)))
        .isEqualTo("" + 9.1 * (1 / 30.0));
    assertThat(
            tables.select(
                "SELECT id = ? FROM big", ExactNumbers.declaredDouble("9007199254740993")))
        .isEqualTo("false");
    assertThat(tables.select("SELECT spend = ? FROM ev", Value.ofDouble(9.1))).isEqualTo("true");
  }

  @Test
  void aWriteStoresOnlyWhatItsColumnHolds() {
    assertThat(tables.write("UPDATE ev SET spend = ROUND(spend * (1 + 0.15), 2), d = clicks / 1e3"))
        .isEqualTo("10.47 25 0 0.025");
    assertThatThrownBy(() -> tables.write("UPDATE ev SET spend = ROUND(spend / zero, 2)"))
        .hasMessageContaining("Division by zero");
    assertThatThrownBy(() -> tables.write("UPDATE ev SET d = ROUND(spend / zero, 2)"))
        .hasMessageContaining("cannot store Infinity");
    assertThatThrownBy(() -> tables.write("UPDATE ev SET spend = spend / 2"))
        .hasMessageContaining("add a CAST");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          ROUND(spend * ?, 2) => 1.15 => 10.47
          CAST(spend * ? AS DECIMAL(18, 2)) => 1.15 => 10.47
          spend + ? => 0.200 => 9.30
          """)
  void aWriteStoresWhatASelectShowsForADoubleParameter(String value, String digits, String cents) {
    Value parameter = ExactNumbers.declaredDouble(digits);
    SqlQuery update = SampleSql.query("UPDATE ev SET spend = " + value, parameter);
    PlannedQuery plan =
        SqlPlanner.planReplace(update, tables::schema, QueryMemory.UNCOUNTED).query();

    assertThat(tables.select("SELECT " + value + " FROM ev", parameter)).isEqualTo(cents);
    assertThat(tables.run(plan, false).join().get(1, 0)).hasToString(cents.replace(".", ""));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.1, 1 / 30.0, 100, 0x1p60, 1e300, 1.234e-300, -0.0})
  void aDoubleParameterFindsTheDoubleThatPrintsAsIt(double value) {
    tables.with("lone", "d double", "" + value);
    Value parameter = ExactNumbers.declaredDouble("" + value);

    assertThat(
            tables.select(
                "SELECT d = ?, ABS(d - ?), CAST(? AS DOUBLE) = d FROM lone",
                parameter,
                parameter,
                parameter))
        .isEqualTo("true 0.0 true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"8", "100", "-12.5", "0.04", "1000000"})
  void aSumOfShortQuotientsIsTheNearestDouble(String divisor) {
    Random random = new Random(1);
    for (long bound = 1000; bound <= 100_000_000_000L; bound *= 10) {
      long[] cents = random.longs(9, -bound, bound).toArray();
      tables.with(
          "terms",
          "spend cents",
          LongStream.of(cents).mapToObj(Long::toString).collect(joining("; ")));
      BigDecimal total = BigDecimal.valueOf(LongStream.of(cents).sum(), 2);

      assertThat(tables.select("SELECT SUM(spend * 1.0 / %s) FROM terms".formatted(divisor)))
          .isEqualTo("" + total.divide(new BigDecimal(divisor)).doubleValue());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a / 3.0 FROM ids GROUP BY 1",
        "SELECT DISTINCT a / 3.0 FROM ids",
        "SELECT DISTINCT SUM(a) / 3.0 FROM ids GROUP BY a",
        "SELECT a / 3.0 FROM ids UNION SELECT a / 3.0 FROM ids",
        "SELECT a / 3.0 FROM ids GROUP BY ROLLUP(a / 3.0) HAVING GROUPING(a / 3.0) = 0",
        "SELECT a FROM ids QUALIFY ROW_NUMBER() OVER (PARTITION BY a / 3.0 ORDER BY a) = 1"
      })
  void quotientsThatAreEqualAreOneGroup(String groups) {
    tables.with("ids", "a long", "100000000000000000; 100000000000000001");

    assertThat(tables.select("SELECT COUNT(*) FROM (" + groups + ")"))
        .isEqualTo(tables.select("SELECT COUNT(DISTINCT a / 3.0) FROM ids"));
  }

  @Test
  void aQuotientStaysExactAsAKey() {
    tables.with("ids", "a long", "100000000000000001");

    assertThat(
            tables.select(
                "SELECT COUNT(*), COUNT(q), MAX(CAST(q * 3 AS BIGINT)) FROM (SELECT a / 3.0 AS q FROM ids GROUP BY ROLLUP(a / 3.0))"))
        .isEqualTo("2 1 100000000000000001");
  }

  @Test
  void theColumnOfUsingIsTheLeftSidesWhateverTheSizes() {
    tables.with("plans", "tier long", "3; 4");
    for (String fees : new String[] {"3.0", "3.0; 7.0; 8.0"}) {
      tables.with("fees", "tier decimal(4,1)", fees);

      assertThat(tables.select("SELECT tier FROM plans JOIN fees USING (tier) GROUP BY plans.tier"))
          .isEqualTo("3");
      assertThat(tables.select("SELECT tier FROM fees JOIN plans USING (tier)")).isEqualTo("3.0");
      assertThat(tables.select("SELECT MIN(tier) FROM fees RIGHT JOIN plans USING (tier)"))
          .isEqualTo("3");
    }
  }

  @Test
  void aFormatPrintsNullsAndSmallDecimalsWhole() {
    SmallTables prices = new SmallTables().with("p", "d decimal(18,8)", "0.00000000; null");
    assertThat(prices.select("SELECT STRING_FORMAT('%.2f|%<s|%1$6.1f%%', d) FROM p"))
        .isEqualTo("0.00|0.00000000|   0.0%; null|null|  null%");
  }

  @Test
  void sketchesOfDecimalsMeetAlsoBesideANumberPastALong() {
    SmallTables prices = new SmallTables().with("p", "d decimal(10,2)", "1.50; 2000.00");
    assertThat(
            prices.select(
                "SELECT THETA_SKETCH_ESTIMATE(THETA_SKETCH_INTERSECT(DS_THETA(d), DS_THETA(d + 0))), MAX(d * 10000000000000000.0) > 0 FROM p"))
        .isEqualTo("2.0 true");
  }
}
