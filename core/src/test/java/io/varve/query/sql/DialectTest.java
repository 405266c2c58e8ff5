package io.varve.query.sql;

import static io.varve.query.sql.SampleSql.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.Lexer;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What is Druid's own in the dialect, and so can't be compared with DuckDB; and what is refused.
 */
class DialectTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          CURRENT_TIMESTAMP - INTERVAL '1' DAY => 2027-01-04T14:30:00Z
          INTERVAL '1:30' HOUR TO MINUTE + current_date => 2027-01-05T06:30:00Z
          CURRENT_DATE - 2 * INTERVAL '1-1' YEAR TO MONTH => 2024-11-05T05:00:00Z
          CURRENT_TIMESTAMP + INTERVAL -'1.5' SECOND => 2027-01-05T14:29:58.500Z
          CURRENT_TIMESTAMP - INTERVAL 2 WEEK => 2026-12-22T14:30:00Z
          TIMESTAMP '2026-03-07 12:00:00' + INTERVAL '1' DAY => 2026-03-08T17:00:00Z
          TIME_SHIFT(TIMESTAMP '2026-03-07 12:00:00', 'P1D', 1) => 2026-03-08T16:00:00Z
          TIMESTAMPADD(QUARTER, 1, DATE '2026-01-31') => 2026-04-30T04:00:00Z
          TIMESTAMPDIFF(MONTH, DATE '2026-01-15', DATE '2026-04-14') => 2
          TIME_PARSE('2026-01-01T00:00:00') => 2026-01-01T05:00:00Z
          TIME_PARSE('2026-01-01T00:00:00.123456+0530') => 2025-12-31T18:30:00.123Z
          TIME_PARSE('05/01/27 3 pm', 'dd/MM/yy h a', 'UTC') => 2027-01-05T15:00:00Z
          TIME_PARSE('2027-01', 'YYYY-MM') => 2027-01-01T05:00:00Z
          TIME_PARSE('30/02/2027', 'dd/MM/yyyy') => null
          TIME_PARSE('soon') => null
          TIME_FORMAT(CURRENT_TIMESTAMP) => 2027-01-05T09:30:00.000-05:00
          TIME_FORMAT(DATE '2027-01-01', 'xxxx-''W''ww-e YYYY Z') => 2026-W53-5 2027 -0500
          TIME_FLOOR(CURRENT_TIMESTAMP, 'PT1H', TIMESTAMP '2000-01-01 00:10:00') => 2027-01-05T14:10:00Z
          TIME_CEIL(CURRENT_TIMESTAMP, 'PT30M') => 2027-01-05T14:30:00Z
          TIME_CEIL(CURRENT_TIMESTAMP, 'PT1H', TIMESTAMP '2000-01-01 00:10:00') => 2027-01-05T15:10:00Z
          DATE_TRUNC('decade', CURRENT_TIMESTAMP) => 2020-01-01T05:00:00Z
          EXTRACT(DOW FROM DATE '2027-01-10') => 7
          EXTRACT(EPOCH FROM MILLIS_TO_TIMESTAMP(2500)) => 2
          HOUR(CURRENT_TIMESTAMP) => 9
          -7 / 2 => -3
          -9223372036854775808 => -9223372036854775808
          1e2 + .5 => 100.5
          '4' + 1 => 5.0
          ROUND(2.675, 2) => 2.68
          ROUND(1250, -2) => 1300
          DIV(7.9, 2) => 3
          GREATEST(NULL, 2, 2.5) => 2.5
          PARSE_LONG('0xff', 16) => 255
          BITWISE_AND(12, 10) => 8
          CAST('x' AS BIGINT) => null
          CAST(1 AS BOOLEAN) => true
          CONCAT('a', NULL) => null
          'n' || 1 => n1
          U&'caf\\00e9' => café
          'it''s -- /* not a comment' => it's -- /* not a comment
          1 /* 2 */ + 3 -- 4 => 4
          ICONTAINS_STRING('Varve', 'ARV') => true
          REGEXP_LIKE('varve', 'r.e$') => true
          CASE WHEN 0 = 0 THEN 1 ELSE 1 / 0 END => 1
          NULL = NULL => null
          CAST(100000 * CAST(1.15 AS DECIMAL(5,2)) AS BIGINT) => 115000
          CAST(CAST(1.23456 AS DECIMAL(18,2)) AS VARCHAR) => 1.23
          CAST(CAST(-2.675 AS DECIMAL(4,2)) AS VARCHAR) => -2.68
          CAST(CAST('0.1' AS DECIMAL(3,1)) * 3 + 0.005 AS VARCHAR) => 0.305
          CAST(CAST(1 AS DECIMAL(3,2)) / 4 AS VARCHAR) => 0.25
          '' || ROUND(CAST(9007199254740993.01 AS DECIMAL(18,2)) / 3, 2) => 3002399751580331.00
          '' || CAST(CAST(9e9 AS DECIMAL(18,8)) * CAST(1.5 AS DECIMAL(18,8)) AS DECIMAL(18,2)) => 13500000000.00
          '' || ROUND(CAST(1250.5 AS DECIMAL(9,1)), -2) => 1300
          '' || FLOOR(CAST(-1.5 AS DECIMAL(9,1))) => -2
          '' || COALESCE(NULL, CAST(1 AS DECIMAL(9,1)), 0.25) => 1.00
          SQRT(CAST(2.25 AS DECIMAL(9,2))) => 1.5
          """)
  void evaluatesInNewYork(String expression, String expected) {
    SmallTables tables = new SmallTables();
    tables.zone = "America/New_York";
    assertThat(tables.select("SELECT " + expression)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT COUNT(*) FROM t WHERE k = '1' AND __time >= '2027-01-05 12:00' => [[2]]
          SELECT COUNT(*) FROM t WHERE k = 'All' => [[0]]
          SELECT COUNT(1) FROM "druid"."t" WHERE druid.t.k IN ('0', 2.0); => [[8]]
          SELECT SUM(x) FROM t WHERE s IS NULL GROUP BY k HAVING MAX(NULL) IS NULL => [[0.0]]
          SELECT UPPER(s) AS s, COUNT(*) FROM t GROUP BY 1 ORDER BY s => [[null, 1], [A, 5], [B, 6]]
          SELECT k, SUM(x) AS x FROM t GROUP BY k HAVING x > 10 AND SUM(x) < 12 => [[1, 11.0]]
          SELECT k + 1 AS j FROM t GROUP BY j * 2, j ORDER BY SUM(x) DESC LIMIT 1 => [[3]]
          SELECT DISTINCT COUNT(*) FROM t GROUP BY k => [[4]]
          SELECT 7 FROM t GROUP BY () => [[7]]
          SELECT k FROM t WHERE FALSE GROUP BY k => []
          SELECT x FROM t ORDER BY __time DESC OFFSET 1 ROWS FETCH FIRST 2 ROWS ONLY => [[5.0], [4.5]]
          (SELECT x FROM t ORDER BY x LIMIT 2) ORDER BY x DESC => [[0.5], [0.0]]
          SELECT MAX(y) FROM (SELECT x FROM t ORDER BY x LIMIT 3) AS few (y) => [[1.0]]
          WITH a (n) AS (SELECT k FROM t), t AS (SELECT n * 2 AS n FROM a) SELECT SUM(n) FROM t => [[24]]
          """)
  void answers(String sql, String expected) {
    assertThat(run(sql)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource({"<, 12, 0", "<=, 12, 0", "=, 0, 0", "<>, 12, 12", ">=, 0, 12", ">, 0, 12"})
  void comparesAFlooredTimeWithTheEndsOfTheRange(String operator, long highest, long lowest) {
    for (String floor :
        List.of(
            "'PT1H'", "'P1M'", "'P1D', NULL, 'America/New_York'", "'PT5M', NULL, 'Europe/Oslo'")) {
      for (String sql :
          List.of(
              "SELECT COUNT(*) FROM t WHERE TIME_FLOOR(__time, %s) %s MILLIS_TO_TIMESTAMP(%d)",
              "SELECT COUNT(*) FROM t WHERE TIMESTAMP_TO_MILLIS(TIME_FLOOR(__time, %s)) %s %d")) {
        assertThat(run(sql.formatted(floor, operator, Long.MAX_VALUE)))
            .containsExactly(List.of(highest));
        assertThat(run(sql.formatted(floor, operator, Long.MIN_VALUE)))
            .containsExactly(List.of(lowest));
      }
    }
  }

  @Test
  void namesOutputsAsDruidDoes() {
    assertThat(
            SampleSql.plan(new SqlPlanner(), "SELECT t.k, 1, x AS \"A \"\"b\"\" 7\", t.* FROM t")
                .columns())
        .extracting(Column::name)
        .containsExactly("k", "EXPR$1", "A \"b\" 7", "__time", "k", "s", "x");
  }

  @Test
  void takesParametersWhereverALiteralMayStand() {
    Value period = Value.ofString("PT2H");
    assertThat(
            run(
                "SELECT TIME_FLOOR(__time, ?), COUNT(*), '?' FROM t WHERE k = ? AND (? IS NULL) GROUP BY TIME_FLOOR(__time, ?) ORDER BY ?, 1 LIMIT ?",
                period,
                Value.ofLong(1),
                Value.nullOf(ColumnType.LONG),
                period,
                Value.ofLong(99),
                Value.ofLong(1)))
        .containsExactly(List.of(SampleSql.START, 2L, "?"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT * FROM t NATURAL JOIN t u => SQL_UNSUPPORTED => NATURAL JOIN
          SELECT k FROM t JOIN t u ON t.k = u.k => SQL_INVALID => k is ambiguous
          SELECT t.k FROM t JOIN t ON TRUE => SQL_INVALID => give it an alias
          SELECT 1 FROM t JOIN t u ON t.k = u.s => SQL_INVALID => VARCHAR with a BIGINT
          SELECT 1 FROM t WHERE s IN (SELECT k FROM t) => SQL_INVALID => VARCHAR with a BIGINT
          SELECT 1 FROM t WHERE k IN (SELECT k, x FROM t) => SQL_INVALID => one column
          SELECT 1 FROM t WHERE k = (SELECT MAX(k) FROM t u WHERE u.k = t.k) => SQL_INVALID => A correlated subquery
          SELECT LOOKUP(k, 'absent') FROM t => SQL_INVALID => Table absent not found
          SELECT k FROM t UNION ALL SELECT k, x FROM t => SQL_INVALID => same number of columns
          SELECT k FROM t WHERE RANK() OVER () = 1 => SQL_INVALID => cannot stand in WHERE
          SELECT RANK() OVER () FROM t GROUP BY 1 => SQL_INVALID => window function
          SELECT SUM(x) OVER () FROM t GROUP BY k => SQL_INVALID => Column x must be in GROUP BY
          SELECT COUNT(DISTINCT k) OVER () FROM t => SQL_UNSUPPORTED => DISTINCT over a window
          SELECT LAG(s) IGNORE NULLS OVER () FROM t => SQL_UNSUPPORTED => IGNORE NULLS
          SELECT SUM(x) OVER (ORDER BY s RANGE 1 PRECEDING) FROM t => SQL_INVALID => one sort key
          SELECT GROUPING(SUM(x)) FROM t GROUP BY ROLLUP (k) => SQL_INVALID => only keys
          SELECT 1 FROM t GROUP BY CUBE (k, s, x, k, s, x, k) => TOO_LARGE => grouping sets
          SELECT k FROM t WHERE s SIMILAR TO 'b' => SQL_UNSUPPORTED => SIMILAR TO
          SELECT k FROM t WHERE s RLIKE 'b' => SQL_UNSUPPORTED => RLIKE
          SELECT k FROM t WHERE k > ALL (1, 2) => SQL_UNSUPPORTED => > ALL
          SELECT k FROM t WHERE (k, x) IN ((1, 2)) => SQL_UNSUPPORTED => ROW
          SELECT k FROM t TABLESAMPLE BERNOULLI(10) => SQL_UNSUPPORTED => TABLESAMPLE
          SELECT SUM(x) WITHIN DISTINCT (k) FROM t => SQL_UNSUPPORTED => WITHIN DISTINCT
          SELECT FLOOR(__time TO WEEK(SUNDAY)) FROM t => SQL_UNSUPPORTED => WEEK_SUNDAY
          SELECT CAST(s AS TIMESTAMP FORMAT 'YYYY') FROM t => SQL_UNSUPPORTED => CAST
          SELECT JSON_PATHS(s) FROM t => SQL_UNSUPPORTED => JSON_PATHS
          SELECT MODE(x) FILTER (WHERE k = 1) FROM t => SQL_UNSUPPORTED => MODE
          SELECT "$WHOLE"('1') => SQL_UNSUPPORTED => $WHOLE
          SELECT CAST(k AS TIME) FROM t => SQL_UNSUPPORTED => TIME
          SELECT INTERVAL '1' DAY => SQL_UNSUPPORTED => INTERVAL
          WITH RECURSIVE a AS (SELECT 1) SELECT * FROM a => SQL_UNSUPPORTED => RECURSIVE
          insert into t select * from t => SQL_INVALID => INSERT
          REPLACE INTO t OVERWRITE ALL SELECT * FROM t => SQL_INVALID => /v1/sql/task
          SELECT * FROM u => SQL_INVALID => Table u not found
          SELECT K FROM t => SQL_INVALID => did you mean k?
          SELECT u.k FROM t => SQL_INVALID => Table u is not in the FROM clause
          SELECT s, SUM(x) FROM t GROUP BY k => SQL_INVALID => Column s must be in GROUP BY
          SELECT DISTINCT s FROM t ORDER BY k => SQL_INVALID => Column k in ORDER BY
          SELECT k FROM t WHERE SUM(x) > 1 => SQL_INVALID => cannot stand in WHERE
          SELECT SUM(MAX(x)) FROM t => SQL_INVALID => another aggregate
          SELECT SUM(x) FROM t GROUP BY 1 => SQL_INVALID => GROUP BY cannot hold an aggregate
          SELECT k FROM t ORDER BY 2 => SQL_INVALID => not a position
          SELECT k FROM t WHERE k => SQL_INVALID => needs a condition
          SELECT ABS(k) AS k FROM t GROUP BY k => SQL_INVALID => k is ambiguous
          SELECT -k AS k FROM t GROUP BY t.k HAVING k > 0 => SQL_INVALID => k is ambiguous
          SELECT CAST(1000 AS DECIMAL(5,2)) => ARITHMETIC => does not fit in a decimal(5,2)
          SELECT CAST(1 AS DECIMAL(2,3)) => SQL_INVALID => DECIMAL(2, 3)
          SELECT k FROM t WHERE __time > 'yesterday' => SQL_INVALID => 'yesterday' is not a time
          SELECT __time + 1 FROM t => SQL_INVALID => INTERVAL
          SELECT TIME_FLOOR(__time, 'hour') FROM t => SQL_INVALID => 'hour'
          SELECT TIME_FLOOR(__time, s) FROM t => SQL_INVALID => must be a constant
          SELECT TIME_EXTRACT(__time, 'DAY', 'Mars/Olympus') FROM t => SQL_INVALID => Mars/Olympus
          SELECT TIME_FORMAT(__time, 'qq') FROM t WHERE FALSE => SQL_INVALID => pattern component: qq
          SELECT UPPER(s, s) FROM t => SQL_INVALID => takes 1
          SELECT APPROX_QUANTILE_DS(x, 50) FROM t => SQL_INVALID => from 0 to 1
          SELECT ? => SQL_INVALID => 1 question marks, but 0 parameters
          SELECT 'long text', COUNT(*) AS count FROM t => SQL_SYNTAX => write "count"
          SELECT 123456789, k k k FROM t => SQL_SYNTAX => column 23, near "k FROM t"
          SELECT COUNT(k -- ) => SQL_SYNTAX => ends too soon
          SELECT 'a => SQL_SYNTAX => closing '
          SELECT 1; SELECT 2 => SQL_SYNTAX => column 9
          SELECT 9223372036854775808 => SQL_SYNTAX => too big
          ; => SQL_SYNTAX => expected a query
          SELECT 9223372036854775807 + k FROM t => ARITHMETIC => verflow
          SELECT REPEAT(s, 1000000000) FROM t => TOO_LARGE => REPEAT
          SELECT REGEXP_LIKE(REPEAT('a', 60), '(.*a){25}b') => TOO_LARGE => backtracks
          """)
  void refusesAndNamesTheCause(String sql, ErrorCode code, String cause) {
    assertThatThrownBy(() -> run(sql))
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(VarveException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  static Stream<String> oversized() {
    String doubling =
        IntStream.range(0, 25)
            .mapToObj(_ -> "(SELECT k + k AS k FROM ")
            .reduce("SELECT * FROM ", String::concat);
    return Stream.of(
        "SELECT 1" + " ".repeat(Lexer.MAX_LENGTH),
        "SELECT " + "(".repeat(65) + "1" + ")".repeat(65),
        "SELECT " + "CASE WHEN TRUE THEN ".repeat(3900) + "1" + " END".repeat(3900),
        "SELECT " + "NOT ".repeat(50_000) + "TRUE",
        "SELECT k" + "+k".repeat(100_000) + " FROM t",
        "SELECT k" + "+k".repeat(200) + " FROM t",
        "SELECT " + "NULLIF(".repeat(40) + "k" + ", 1)".repeat(40) + " FROM t",
        "SELECT "
            + "CASE ".repeat(30)
            + "k"
            + " WHEN 1 THEN 1 WHEN 2 THEN 2 END".repeat(30)
            + " FROM t",
        "SELECT k" + ",k".repeat(5000) + " FROM t",
        "SELECT * FROM " + "(SELECT * FROM ".repeat(40) + "t" + " LIMIT 5)".repeat(40),
        doubling + "t" + ")".repeat(25));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("oversized")
  void refusesWhatIsPastALimit(String sql) {
    assertThatThrownBy(() -> run(sql))
        .hasMessageContaining("past the limit of")
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  @Test
  void takesLongListsOfChoices() {
    assertThat(run("SELECT COUNT(*) FROM t WHERE k IN (2" + ",7".repeat(20_000) + ")"))
        .hasToString("[[4]]");
    assertThat(run("SELECT COUNT(*) FROM t WHERE k = 2" + " OR k = 7".repeat(1000)))
        .hasToString("[[4]]");
  }
}
