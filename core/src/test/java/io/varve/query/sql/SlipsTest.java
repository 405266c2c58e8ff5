package io.varve.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.schema.Transform;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dates without quotes, times in other units and chained comparisons would match every row. */
class SlipsTest {
  private final SmallTables tables =
      new SmallTables().with("t", "n long, till timestamp", "100 null; 200 null");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "__time >= 2026-11-01",
        "2026-11-1 <= __time",
        "__time >= 2026 - 11 - 01",
        "__time >= 11/01/2026",
        "__time >= 2026/11/01",
        "__time >= 01-11-2026",
        "__time >= 02/2027",
        "__time >= 2027-02",
        "__time >= COALESCE(NULL, 02/2027)",
        "__time >= COALESCE(n, 2027-02-01)",
        "__time >= CASE WHEN n > 0 THEN 02/2027 ELSE 1800000000000 END",
        "__time >= NULLIF(02/2027, n)",
        "__time >= LEAST(n, CAST(02/2027 AS DOUBLE))",
        "__time >= COALESCE(NULL, 02/2027, 0.5)",
        "__time >= ABS(02/2027) * 1000",
        "__time >= -(02/2027)",
        "__time >= MILLIS_TO_TIMESTAMP(NVL(n, 02/2027))",
        "TIMESTAMP_TO_MILLIS(__time) >= COALESCE(n, 02/2027)",
        "__time >= 1/5",
        "__time >= 5-5",
        "__time >= MILLIS_TO_TIMESTAMP(02/27)",
        "EXTRACT(EPOCH FROM __time) >= 02/2027",
        "__time NOT BETWEEN 2026-11-01 AND 2026-12-01",
        "CAST(__time AS DATE) NOT IN (2026-11-01, 2026-11-02)",
        "till IS DISTINCT FROM 2026-11-01",
        "__time >= CAST(2026-11-01 AS DATE)",
        "__time >= COALESCE(till, 2026-11-01)",
        "__time >= TIME_PARSE(2027-01-03)",
        "__time >= MILLIS_TO_TIMESTAMP(2027-01-08)",
        "TIMESTAMP_TO_MILLIS(__time) >= 2027-01-08",
        "CURRENT_DATE > 2026-11-01"
      })
  void aDateWithoutQuotesIsRefused(String filter) {
    assertRefusedEverywhere(filter, "A date needs quotes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "150 < n < 250",
        "250 >= n >= 0",
        "0 < n < n",
        "n <> 100 <> 200",
        "'0' <= n <= '1'",
        "n BETWEEN 150 AND 250 < 5",
        "n NOT BETWEEN 150 AND 250 <> 5",
        "5 > n BETWEEN 150 AND 250",
        "n > 150 BETWEEN 0 AND 250",
        "n IN (100) < 5",
        "n <> n IN (1, 2)",
        "n NOT IN (1, n > 2)",
        "(150) < (n) < 250",
        "(0 + 0) < n < (1)",
        "(-1 < n < 1)",
        "- n < 0 < 1",
        "CAST(0 AS BIGINT) < n < 1",
        "(SELECT 0) < n < 1",
        "n > 150 IS DISTINCT FROM 250",
        "n LIKE '1%' <> 5",
        "n IS NULL <> n",
        "n BETWEEN 1 AND 2 NOT IN (SELECT n FROM t)",
        "n IN (SELECT a.n FROM t a JOIN t b ON a.n = b.n = 0)",
        "1767225600000 <= __time < 1767225700000"
      })
  void aChainOfComparisonsIsRefused(String filter) {
    assertRefusedEverywhere(filter, "cannot be chained");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COALESCE(n > 150, FALSE) < 5",
        "REGEXP_LIKE(n, '1') >= 0",
        "1 >= REGEXP_LIKE(n, '1')",
        "REGEXP_LIKE(n, '1') < n",
        "n > TRUE",
        "(n > 150) BETWEEN 0 AND 250",
        "(150 < n) < 250",
        "__time > TRUE",
        "__time <> REGEXP_LIKE(n, '1')",
        "__time NOT IN (SELECT n > 150 FROM t)",
        "__time > COALESCE(till, n > 150)",
        "__time > TIME_FLOOR(n > 150, 'P1D')"
      })
  void aBooleanIsNoTimeAndNoAmount(String filter) {
    assertRefusedEverywhere(filter, "A BOOLEAN");
  }

  @Test
  void aWriteComparesABooleanOnlyWithAConstantThatTellsTrueFromFalse() {
    for (String op : List.of("=", "<>", "<", "<=", ">", ">=")) {
      for (String number : List.of("-1", "0", "0.5", "1", "1.0", "2", "1e300")) {
        String truth = "SELECT COUNT(*) FROM t WHERE n / 200 " + op + number;
        String delete = "DELETE FROM t WHERE REGEXP_LIKE(n, '2') " + op + number;
        if (tables.select(truth).equals("1")) {
          assertThat(tables.write(delete))
              .isEqualTo(tables.write("DELETE FROM t WHERE n / 200 " + op + number));
        } else {
          assertThatThrownBy(() -> tables.write(delete), delete).hasMessageContaining("A BOOLEAN");
        }
      }
    }
  }

  @Test
  void aQueryMayAskWhetherABooleanEqualsAnyNumber() {
    String sql = "SELECT COUNT(*) FROM t WHERE REGEXP_LIKE(n, '2') ";
    assertThat(tables.select(sql + "= -1")).isEqualTo("0");
    assertThat(tables.select(sql + "> 0")).isEqualTo("1");
    assertThatThrownBy(() -> tables.select(sql + "> 5")).hasMessageContaining("A BOOLEAN");
  }

  private void assertRefusedEverywhere(String filter, String why) {
    assertThatThrownBy(() -> tables.write("DELETE FROM t WHERE " + filter))
        .hasMessageContaining(why);
    assertThatThrownBy(() -> tables.select("SELECT n FROM t WHERE " + filter))
        .hasMessageContaining(why);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t WHERE __time >= 20261101",
        "DELETE FROM t WHERE __time >= 2026",
        "DELETE FROM t WHERE __time >= 202611011200",
        "DELETE FROM t WHERE __time < 20261101120000",
        "DELETE FROM t WHERE __time >= 1793491200",
        "DELETE FROM t WHERE __time >= 1793491200.5",
        "DELETE FROM t WHERE __time < 1793491200000000",
        "DELETE FROM t WHERE __time NOT IN (20261101)",
        "DELETE FROM t WHERE __time >= CAST(20261101 AS DATE)",
        "DELETE FROM t WHERE __time >= COALESCE(till, 20261101)",
        "DELETE FROM t WHERE __time >= TIME_FLOOR(1798999200, 'P1D')",
        "DELETE FROM t WHERE __time >= DATE_TRUNC('day', 20270103)",
        "DELETE FROM t WHERE __time >= 20270102 + INTERVAL '1' DAY",
        "DELETE FROM t WHERE __time >= 1798999200 - INTERVAL '1' HOUR",
        "DELETE FROM t WHERE __time >= (SELECT 20270103)",
        "DELETE FROM t WHERE __time NOT IN (SELECT 20270103)",
        "DELETE FROM t WHERE __time NOT IN (SELECT 20261101 UNION ALL SELECT 20261102)",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) > 20300105",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) > '20300105'",
        "DELETE FROM t WHERE 1793491200 < CAST(__time AS BIGINT)",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) NOT BETWEEN 20300105 AND 20300106",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) NOT IN (20300105, 20300106)",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) NOT IN (SELECT 20300105)",
        "DELETE FROM t WHERE EXTRACT(EPOCH FROM __time) > 20300105",
        "DELETE FROM t WHERE TIME_EXTRACT(__time, 'epoch') < 1793491200000",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) / 1000 > 20270201",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) / 1000 < 1793491200000",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) / 1000.0 > 20270201",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) * 0.001 > 20270201",
        "DELETE FROM t WHERE FLOOR(TIMESTAMP_TO_MILLIS(__time) / 1e3) > '20270201'",
        "DELETE FROM t WHERE DIV(TIMESTAMP_TO_MILLIS(till), 1000) NOT IN (20270201)",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) / 1000 NOT IN (SELECT 20270201)",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) / 86400000 < 20270201",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) + 3600000 > 20270201",
        "DELETE FROM t WHERE EXTRACT(EPOCH FROM __time) * 1000 > 1793491200",
        "DELETE FROM t WHERE CAST(__time AS DOUBLE) > 20270201",
        "DELETE FROM t WHERE CAST(EXTRACT(EPOCH FROM __time) AS DOUBLE) < 1793491200000",
        "DELETE FROM t WHERE __time >= COALESCE(n, 20261101)",
        "DELETE FROM t WHERE EXTRACT(EPOCH FROM __time) + n >= 20270107",
        "DELETE FROM t WHERE n * 1000 + TIMESTAMP_TO_MILLIS(__time) >= 20270107",
        "DELETE FROM t WHERE COALESCE(n, TIMESTAMP_TO_MILLIS(__time)) >= 20270107",
        "DELETE FROM t WHERE TIMESTAMP_TO_MILLIS(__time) >= CASE WHEN n > 0 THEN 20261101 END",
        "UPDATE t SET till = 20261101",
        "REPLACE INTO t OVERWRITE ALL SELECT * FROM t WHERE __time < 20261101"
      })
  void aWriteRefusesANumberThatIsNoLikelyTime(String sql) {
    assertThatThrownBy(() -> tables.write(sql)).hasMessageContaining("no likely time");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "__time >= 1000000000000",
        "__time >= 1000000000000 - 3600000 - 1",
        "__time >= 0",
        "__time >= 0/1000",
        "__time >= COALESCE(n, 0)",
        "__time >= 1000000000000 + (7-1) * 86400000",
        "__time >= CASE WHEN n > 7-1 THEN 1000000000000 END",
        "__time >= MILLIS_TO_TIMESTAMP(1000 - 1)",
        "n > 1/5",
        "__time >= MILLIS_TO_TIMESTAMP(2014)",
        "__time >= '2001-11-01'",
        "__time >= MILLIS_TO_TIMESTAMP(2014) + INTERVAL '1' HOUR",
        "n < 2026-110-1",
        "n > 1000/10/2",
        "n > 24-1-1",
        "TIMESTAMP_TO_MILLIS(__time) > 1000000000000",
        "TIMESTAMP_TO_MILLIS(__time) % 1000 < 1000",
        "EXTRACT(EPOCH FROM __time) > 1000000000",
        "EXTRACT(YEAR FROM __time) > 2001",
        "EXTRACT(YEAR FROM __time + INTERVAL '1' HOUR) < 9000",
        "TIMESTAMP_TO_MILLIS(__time) BETWEEN 1000000000000 AND 9223372036854775807",
        "TIMESTAMP_TO_MILLIS(__time) > -9223372036854775807",
        "__time < 4611686018427387903",
        "__time <= 253402300799999",
        "EXTRACT(EPOCH FROM __time) < 253402214400",
        "TIMESTAMP_TO_MILLIS(__time) / 1000 BETWEEN 1000000000 AND 9223372036854775807",
        "TIMESTAMP_TO_MILLIS(__time) / 1000.0 > 1000000000.5",
        "TIMESTAMP_TO_MILLIS(__time) / 86400000 > 10000",
        "TIMESTAMP_TO_MILLIS(__time) * 1000000 > 1000000000000000000",
        "TIMESTAMP_TO_MILLIS(__time) / 3600000 % 24 < 99",
        "TIMESTAMP_TO_MILLIS(__time) % 86400000 >= -1",
        "TIMESTAMP_TO_MILLIS(__time) - n > 5000",
        "-n + TIMESTAMP_TO_MILLIS(__time) > 5000",
        "TIMESTAMP_TO_MILLIS(__time) + n - n > 5000",
        "EXTRACT(EPOCH FROM __time) + n > 1000000000",
        "TIMESTAMP_TO_MILLIS(__time) - TIMESTAMP_TO_MILLIS(__time) < 5000",
        "TIMESTAMPDIFF(DAY, __time, TIMESTAMP '2027-01-01 00:00:00') < 20000",
        "'a' || n = 'a' || 100",
        "(n > 0) = TRUE",
        "(n > 0) = 'true'",
        "1 = (n > 0)",
        "(n > 0) = 1",
        "((n + 1) > (0)) = 1",
        "n / 100 = (n BETWEEN 1 AND 150)",
        "n / 100 = (n IN (100))",
        "n / 100 = (till IS NULL)",
        "(LOWER(n) = n || 'x') IS NOT TRUE",
        "(till IS NULL) || 'x' = 'truex'",
        "(n > 0) IN (1)",
        "(till IS NULL) = 1",
        "(n IN (100, 200)) > 0",
        "n / 100 = TRUE",
        "(n > 0) = (n > 1)"
      })
  void whatIsMeantGoesOnWorking(String filter) {
    assertThat(tables.write("DELETE FROM t WHERE n = 100 AND " + filter)).isEqualTo("200 null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n < 2026-11-01",
        "n > 2026/11/30",
        "n > 05/01/2030",
        "n > 31-01-2030",
        "n > 1/31/30",
        "TIMESTAMP_TO_MILLIS(__time) / 1000 >= 02/2027",
        "EXTRACT(EPOCH FROM __time) >= 2026-11-01",
        "__time >= (SELECT 2027-01-03)",
        "__time >= (SELECT 11/2026 FROM t LIMIT 1)",
        "__time >= (SELECT MAX(d) FROM (SELECT 2027-01-03 AS d))"
      })
  void aWriteRefusesADateWithoutQuotesEvenBesideNoTime(String filter) {
    assertThatThrownBy(() -> tables.write("DELETE FROM t WHERE " + filter))
        .hasMessageContaining("A date needs quotes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n IS NULL || LOWER(n) <> '100'",
        "LOWER(n) = '1' || n IS NOT NULL",
        "LOWER(n) = '1' || REGEXP_LIKE(n, '0') = FALSE",
        "LOWER(n) LIKE '1' || n IS NOT NULL"
      })
  void aWriteRefusesBarsThatStandForOr(String filter) {
    assertThatThrownBy(() -> tables.write("DELETE FROM t WHERE " + filter))
        .hasMessageContaining("write OR");
  }

  @Test
  void anAssignmentMaySubtractNumbersThatAreADateOnlyWithAShortYear() {
    assertThat(tables.write("UPDATE t SET n = 30-5-10 WHERE n = 100")).contains("15 null");
    for (String set : List.of("n = 30-5-2010", "n = 30/5/10", "till = 30-5-10")) {
      assertThatThrownBy(() -> tables.write("UPDATE t SET " + set), set)
          .hasMessageContaining("A date needs quotes");
    }
    assertThatThrownBy(() -> tables.write("UPDATE t SET n = 1 WHERE n > 30-5-10"))
        .hasMessageContaining("A date needs quotes");
  }

  private static TableSchema defined(String where, String expr) {
    var time = new TimeSpec("ts", TimeSpec.Format.MILLIS);
    List<Column> columns =
        List.of(Column.TIME, new Column("n", ColumnType.LONG), new Column("f", ColumnType.BOOLEAN));
    return new TableSchema(time, columns, Granularity.HOUR, List.of(), List.of(), null)
        .transformedBy(Transform.of(List.of(), List.of(new Transform.Derived("f", expr)), where));
  }

  @Test
  void aDefinitionKeepsTheSlipsThatAnEarlierReleaseTookAndGainsNone() {
    TableSchema old = defined("0 < n < 5", "__time > 2020");
    for (TableSchema next :
        List.of(old, defined("n > 0", "__time > 2020"), defined("0 < n < 5", "n > 0"))) {
      SqlPlanner.checkTransform(next).accept(old);
      assertThatThrownBy(() -> SqlPlanner.checkTransform(next).accept(null))
          .hasMessageContaining("is not valid");
    }
    for (TableSchema next :
        List.of(defined("0 < n < 6", "__time > 2020"), defined("0 < n < 5", "0 < n < 5"))) {
      assertThatThrownBy(() -> SqlPlanner.checkTransform(next).accept(old))
          .hasMessageContaining("cannot be chained");
    }
  }

  @Test
  void aCachedPlanLetsNoDateThrough() {
    assertThat(tables.select("SELECT COUNT(*) FROM t WHERE __time >= 1000000000000-11-01"))
        .isEqualTo("2");
    assertThatThrownBy(() -> tables.select("SELECT COUNT(*) FROM t WHERE __time >= 2026-11-01"))
        .hasMessageContaining("A date needs quotes");
  }
}
