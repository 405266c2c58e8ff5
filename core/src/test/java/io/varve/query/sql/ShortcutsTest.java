package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Clock;
import io.varve.query.exec.Limits;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.parse.Lexed;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The corners of range joins, grouping sets and constants, where a shortcut may not hold. */
class ShortcutsTest {
  private final SmallTables tables =
      new SmallTables()
          .with("ev", "adv long, age long, spend cents", "1 17 4.10; 1 null 0.50; 2 null 29.30")
          .with("rates", "id long, lo long, hi long", "1 null 18; 1 18 null; 2 null null")
          .with("big", "v long", "1152921504606846976; 3; -1152921504606846976");

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT SUM(spend) FROM ev JOIN rates ON adv = id AND (lo IS NULL OR age >= lo) AND (hi IS NULL OR age < hi) => 33.40
          SELECT ROUND(SUM(spend) * vat, 2) FROM (SELECT *, 1.15 AS vat FROM ev) GROUP BY vat, ROLLUP(age) HAVING age = 17 => 4.72
          SELECT adv, 1.10 AS vat FROM ev GROUP BY ROLLUP(adv) HAVING SUM(spend) * vat = 32.23 => 2 1.10
          SELECT COUNT(*) FROM (SELECT *, 'P1D' AS p FROM ev) GROUP BY ROLLUP(TIME_FLOOR(__time, p)) => 3; 3
          SELECT c, c || 'y' FROM (SELECT 'x' AS c FROM ev) GROUP BY ROLLUP(1) ORDER BY 1 => null null; x xy
          SELECT UPPER(c) AS u, UPPER(c) || 'y' FROM (SELECT 'x' AS c FROM ev) GROUP BY ROLLUP(u) ORDER BY 1 => null null; X Xy
          SELECT 'x' AS c FROM ev GROUP BY ROLLUP(c) HAVING c IS NULL => null
          SELECT c, adv FROM (SELECT *, 'x' AS c FROM ev) GROUP BY c, ROLLUP(adv) HAVING c = 'x' ORDER BY 2 => x null; x 1; x 2
          SELECT v, COUNT(*) FROM ev, big WHERE v = 3 GROUP BY v, ROLLUP(adv) ORDER BY 2 => 3 1; 3 2; 3 3
          SELECT c FROM (SELECT *, 'x' AS c FROM ev) GROUP BY c, ROLLUP(adv) QUALIFY c = 'x' AND ROW_NUMBER() OVER () = 1 => x
          SELECT age, vat, ROUND(SUM(spend) * vat, 2) FROM (SELECT *, 1.15 AS vat FROM ev) GROUP BY 2, ROLLUP(1) HAVING age = 17 => 17 1.15 4.72
          SELECT COUNT(ms), COUNT(t), SUM(g) FROM (SELECT TIMESTAMP_TO_MILLIS(__time) AS ms, __time AS t, GROUPING(TIMESTAMP_TO_MILLIS(__time)) AS g FROM ev GROUP BY ROLLUP(1, 2)) => 6 3 1
          SELECT COUNT(t) FROM (SELECT __time AS t FROM ev GROUP BY ROLLUP(TIMESTAMP_TO_MILLIS(__time))) => 3
          SELECT COALESCE(CAST(CURRENT_DATE AS VARCHAR), 'all') = 'all' FROM ev GROUP BY ROLLUP(CURRENT_DATE) ORDER BY 1 => false; true
          SELECT CURRENT_TIMESTAMP IS NULL AND COUNT(*) > 0 FROM ev GROUP BY ROLLUP(CURRENT_TIMESTAMP) ORDER BY 1 => false; true
          SELECT 'x' AS c, CAST(COUNT(*) AS VARCHAR) || 'x' FROM ev GROUP BY ROLLUP(c) ORDER BY 1 => null 3x; x 3x
          (SELECT spend FROM ev ORDER BY spend DESC) LIMIT 1 => 29.30
          SELECT adv FROM (SELECT * FROM (SELECT adv, spend FROM ev ORDER BY -spend) a) b WHERE spend > 1 LIMIT 1 => 2
          SELECT * FROM (SELECT adv FROM ev GROUP BY 1 ORDER BY SUM(spend) / 2 DESC) LIMIT 1 => 2
          SELECT spend FROM (SELECT spend FROM ev ORDER BY spend DESC) ORDER BY 1 LIMIT 1 => 0.50
          SELECT COUNT(*), COUNT(ev.*), COUNT(big.*) FROM ev LEFT JOIN big ON v = adv + 1 => 3 3 1
          SELECT COUNT(e.*), COUNT(r.*) FROM (SELECT MAX(__time) FILTER (WHERE adv = 9) AS __time FROM ev) e, (SELECT id FROM rates) r => 3 3
          SELECT COUNT(e.*), COUNT(b.*), COUNT(r.*) FROM (SELECT adv FROM ev) e LEFT JOIN (SELECT v, __time AS t FROM big) b ON v = adv + 1 JOIN rates r ON id = adv => 5 1 5
          SELECT COUNT(ev.*), COUNT(big.*) FROM ev FULL JOIN big ON v = adv + 1 => 3 3
          SELECT ROUND(SUM(spend * fx), 2), ROUND(SUM(spend * (SELECT 0.9230201218386561)), 2) FROM ev, (SELECT 0.9230201218386561 AS fx) => 31.29 31.29
          SELECT COUNT(big.*) OVER () FROM ev LEFT JOIN big ON v = adv + 1 LIMIT 1 => 1
          SELECT MIN(t) FROM (SELECT __time AS t, adv FROM ev UNION ALL SELECT '2001-02-03', COUNT(*) FROM ev) => 2001-02-03T00:00:00Z
          SELECT MAX(t) FROM (SELECT __time AS t, adv FROM ev UNION ALL SELECT 'Total', COUNT(*) FROM ev) => Total
          SELECT TIMESTAMPADD(HOUR, 1.15, TIMESTAMP '2001-02-03'), TIMESTAMP '2001-02-03' - INTERVAL '1' HOUR * 1.15 => 2001-02-03T01:09:00Z 2001-02-02T22:51:00Z
          SELECT TIMESTAMPADD(MONTH, 1.999, TIMESTAMP '2001-02-03') => 2001-03-03T00:00:00Z
          SELECT REPLACE('a😀', '', '-'), REGEXP_REPLACE('😀a😀', 'x*', '-'), REPLACE('', '', '-') => -a-😀- -😀-a-😀- -
          SELECT AVG(v) OVER () FROM big LIMIT 1 => 1.0
          """)
  void theAnswerIsExact(String sql, String expected) {
    assertThat(tables.select(sql)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT ROUND(SUM(spend) * vat, 2) FROM (SELECT *, 1.15 AS vat FROM e) GROUP BY ROLLUP(vat) ORDER BY 1 => null; 4.72
          SELECT vat, ROUND(-vat * SUM(spend), 2) FROM (SELECT *, 1.15 AS vat FROM e) GROUP BY CUBE(vat) ORDER BY 1 => null null; 1.15 -4.72
          SELECT 1.15 AS vat FROM e GROUP BY ROLLUP(1) HAVING ROUND(SUM(spend) * vat, 2) = 4.72 => 1.15
          SELECT ROUND(s * vat, 2) FROM (SELECT 1.15 AS vat, SUM(spend) AS s FROM e GROUP BY ROLLUP(vat)) ORDER BY 1 => null; 4.72
          SELECT ROUND(SUM(spend) * COALESCE(vat, 2), 1) FROM (SELECT *, 1.15 AS vat FROM e) GROUP BY ROLLUP(vat) ORDER BY 1 => 4.7; 8.2
          SELECT ROUND(spend * vat, 2) FROM e, (SELECT 1.15 AS vat) => 4.72
          SELECT ROUND(SAFE_DIVIDE(spend, 0.8), 2), ROUND(spend / NULLIF(0.8, 0), 2), SAFE_DIVIDE(spend, 0.0) FROM e => 5.13 5.13 null
          SELECT ROUND(spend * (SELECT 1.15), 2) FROM e => 4.72
          SELECT ROUND(spend * vat, 2) FROM ev LEFT JOIN (SELECT DISTINCT id, 1.15 AS vat FROM rates WHERE id = 1) ON adv = id ORDER BY 1 => null; 0.58; 4.72
          SELECT ROUND(spend * vat, 2) FROM (SELECT *, 1.15 AS vat FROM e) JOIN rates ON adv = id => 4.72; 4.72
          SELECT SUM(vat * 100) FROM (SELECT vat FROM e, (SELECT 1.5 AS vat) UNION ALL SELECT 2.5) => 400.0
          """)
  void aNamedLiteralIsExactWhereverItGoes(String sql, String expected) {
    assertThat(tables.select("WITH e AS (SELECT * FROM ev WHERE age = 17) " + sql))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          DIV(id, unit), DIV(id, two), DIV(-id, two), DIV(txt, 1) => 9007199254740995 4503599627370497 -4503599627370497 9007199254740995
          MOD(id, two), MOD(-id, 2.0), id % '2', MOD(txt, 2), MOD(id, unit - 1) => 1.0 -1.0 1.0 1.0 NaN
          DIV(7, two), DIV(7.5, two), DIV('x', two), DIV(two, NULL), MOD(7, two + 0.5), MOD(NULL, two) => 3 3 null null 2.0 null
          """)
  void divAndModKeepEveryDigitBesideADouble(String items, String expected) {
    tables.with(
        "ids",
        "id long, txt string, unit double, two double",
        "9007199254740995 9007199254740995 1 2");
    assertThat(tables.select("SELECT " + items + " FROM ids")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "2027-03-01T00:00+01:00/P1M, 2027-02-28T23:00Z, 2027-03-31T23:00Z",
    "2027-03-01T00:00Z/P1M, 2027-03-01T00:00Z, 2027-04-01T00:00Z",
    "P1M/2027-03-01 00:00:00.0 +0100, 2027-01-31T23:00Z, 2027-02-28T23:00Z",
    "2027-03-01 00:00/P1M, 2027-03-01T05:00Z, 2027-04-01T04:00Z",
    "2027-03-01/P1M, 2027-03-01T05:00Z, 2027-04-01T04:00Z"
  })
  void anIntervalsPeriodRunsAtItsOwnOffset(String interval, String start, String end) {
    tables.zone = "America/New_York";
    String both =
        "TIME_IN_INTERVAL(TIME_PARSE('%2$s') - INTERVAL '1' SECOND, '%1$s'), TIME_IN_INTERVAL(TIME_PARSE('%2$s'), '%1$s')";

    assertThat(tables.select("SELECT " + both.formatted(interval, start))).isEqualTo("false true");
    assertThat(tables.select("SELECT " + both.formatted(interval, end))).isEqualTo("true false");
  }

  @Test
  void aLookupsColumnsAreBoundedTogether() {
    Vector column = Vector.of(ColumnType.LONG, LongStream.range(0, 1_000).toArray());
    List<Expr> key = List.of(new Expr.ColumnRef(0, ColumnType.LONG));

    assertThat(
            new Lookup(RowBatch.of(1_000, List.of(column, column)), key, QueryMemory.UNCOUNTED)
                .portable(100_000))
        .isTrue();
    assertThat(
            new Lookup(
                    RowBatch.of(1_000, Collections.nCopies(200, column)),
                    key,
                    QueryMemory.UNCOUNTED)
                .portable(100_000))
        .isFalse();
  }

  @Test
  void anUpdateSetsOnlyItsOwnTablesColumns() {
    tables.write("UPDATE ev SET ev.age = 5");
    assertThatThrownBy(() -> tables.write("UPDATE ev SET other.age = 5"))
        .hasMessageContaining("Table other");
  }

  /** Too many rows for the router, and too many repeats of a key for a scan each. */
  private void addLargeJoin() {
    tables
        .with("many", "n long, g long", rows(1_000, n -> n + " " + n % 3))
        .with("few", "k long, h long", rows(120, k -> k % 60 + " " + k / 60));
  }

  private static String rows(int count, IntFunction<String> row) {
    return IntStream.range(0, count).mapToObj(row).collect(Collectors.joining("; "));
  }

  private void limitRows() {
    tables.limits =
        new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 400, () -> false, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "many JOIN few ON MOD(n + k, 60) = 0 AND h = 0",
        "many, few WHERE MOD(n + k, 60) = 0 AND h = 1 AND n > 5",
        "many LEFT JOIN few ON g = h AND MOD(n + k, 70) = 0",
        "many FULL JOIN few ON g = h AND MOD(n + k, 90) = 0",
        "many JOIN few ON g = h AND n / 10.0 >= k AND n / 10.0 < k + 1",
        "many JOIN few ON g = h AND CAST(n AS VARCHAR) || '.' LIKE '_' || k || '.'"
      })
  void aLargeJoinWithOneMatchARowIsAnsweredWhateverItsCondition(String from) {
    addLargeJoin();
    String sql = "SELECT h, COUNT(*), COUNT(n), SUM(n * k) FROM " + from + " GROUP BY 1 ORDER BY 1";
    String onTheRouter = tables.select(sql);
    limitRows();

    assertThat(tables.select(sql)).isNotEmpty().isEqualTo(onTheRouter);
  }

  /** The text alone is more than a lookup may hold. */
  @ParameterizedTest
  @CsvSource({"JOIN, 200 200", "LEFT JOIN, 1000 200"})
  void columnsThatAJoinNeverReadsDoNotCountAgainstIt(String join, String expected) {
    addLargeJoin();
    tables.with(
        "wide", "k long, h long, note string", rows(200, k -> k + " 1 " + k + "x".repeat(50_000)));
    limitRows();

    assertThat(tables.select("SELECT COUNT(*), SUM(h) FROM many " + join + " wide ON n = k"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"31-12-27", "017", "1-2-3 10:00", "-5", "00017"})
  void aYearHasFourDigits(String text) {
    assertThatThrownBy(() -> tables.write("DELETE FROM ev WHERE __time >= '" + text + "'"))
        .hasMessageContaining("is not a time");
    assertThat(tables.select("SELECT TIME_PARSE('" + text + "')")).isEqualTo("null");
  }

  @Test
  void aSideThatMayBeMissingIsCountedOnlyByATimeThatCannotBeNull() {
    String side =
        "(SELECT id, MAX(__time) FILTER (WHERE lo > 0) AS __time FROM rates GROUP BY 1) r";
    assertThatThrownBy(
            () -> tables.select("SELECT COUNT(r.*) FROM ev LEFT JOIN " + side + " ON adv = id"))
        .hasMessageContaining("may lack a row of r");
  }

  @Test
  void soIsOneWithSeveralMatches() {
    addLargeJoin();
    limitRows();

    assertThat(tables.select("SELECT COUNT(*) FROM many JOIN few ON MOD(n + k, 60) = 0"))
        .isEqualTo("2000");
  }

  @Test
  void aKeyWithTooManyRowsFailsSuchAJoin() {
    tables
        .with("many", "n long", rows(1_100, n -> "" + n))
        .with("few", "k long", rows(1_001, k -> "" + k));
    tables.limits =
        new Limits(Limits.NO_DEADLINE, Long.MAX_VALUE, Integer.MAX_VALUE, 2_000, () -> false, true);

    assertThatThrownBy(() -> tables.select("SELECT COUNT(*) FROM many JOIN few ON n > k"))
        .hasMessageContaining("A join gives more than 2000 rows");
  }

  /** The text alone is more than one lookup may hold. */
  @ParameterizedTest
  @CsvSource({"JOIN, 200 10000490", "LEFT JOIN, 1000 10000490"})
  void aWideSideIsSentInSlices(String join, String expected) {
    addLargeJoin();
    tables.with("wide", "k long, note string", rows(200, k -> k + " " + k + "x".repeat(50_000)));
    limitRows();

    assertThat(
            tables.select(
                "SELECT COUNT(*), SUM(LENGTH(note) + n - k) FROM many " + join + " wide ON n = k"))
        .isEqualTo(expected);
  }

  @Test
  void aLongTimePatternIsRefused() {
    assertThatThrownBy(() -> tables.select("SELECT TIME_FORMAT(__time, REPEAT('dH', 600)) FROM ev"))
        .hasMessageContaining("1000 characters");
  }

  @Test
  void computedConstantsAreBoundedAcrossAStatementsBranches() {
    String values =
        IntStream.range(0, 200)
            .mapToObj(i -> "REPEAT('%c', 65000)".formatted(0x4e00 + i))
            .collect(Collectors.joining(", "));
    String branches =
        IntStream.range(0, 3)
            .mapToObj(i -> "SELECT COUNT(*) FROM w WHERE adv > " + i)
            .collect(Collectors.joining(" UNION ALL "));
    String sql =
        "WITH w AS (SELECT * FROM ev WHERE CAST(adv AS VARCHAR) || 'x' IN (%s)) %s"
            .formatted(values, branches);

    assertThatThrownBy(() -> tables.select(sql)).hasMessageContaining("computed constants");
  }

  @Test
  void computedConstantsAreChargedToTheNodesMemory() {
    String values = rows(200, i -> "REPEAT('x', %d)".formatted(65_000 - i)).replace(';', ',');
    Limits limits =
        new Limits(
            Limits.NO_DEADLINE,
            Long.MAX_VALUE,
            Integer.MAX_VALUE,
            Integer.MAX_VALUE,
            () -> false,
            true,
            Clock.SYSTEM,
            new MemoryPool(8 << 20).open());
    Lexed query = Lexed.of(SampleSql.query("SELECT " + values)).within(limits);

    assertThatThrownBy(() -> new SqlPlanner().plan(query, tables)).hasMessageContaining("memory");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPEAT('(?:|)', 23) || '(?!)'",
        "REPEAT('^?', 23) || '(?!)'",
        "'a' || REPEAT('(b?|c*)', 23) || '^'",
        "'(?x)' || REPEAT(' ( | ) # [ \n', 23) || '(?!)'",
        "'(?:(?:^{2}){3000}){3000}$^'",
        "'^{200000000}$'"
      })
  void backtrackingThatReadsNothingCountsAsSteps(String pattern) {
    assertThatThrownBy(() -> tables.select("SELECT REGEXP_LIKE('a', " + pattern + ")"))
        .hasMessageContaining("backtracks too much");
  }
}
