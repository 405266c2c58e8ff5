package io.varve.query.sql;

import static io.varve.query.sql.SampleSql.SCHEMA;
import static io.varve.query.sql.SampleSql.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.run.ReplacePlan;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacePlanTest {
  /** As a worker gets it: by way of JSON. */
  private static ReplacePlan plan(String sql, Value... parameters) {
    SqlQuery sent = SqlQuery.fromJson(SampleSql.query(sql, parameters).toJson());
    return SqlPlanner.planReplace(
        sent,
        name -> name.equals("t") || name.equals("my select") ? SCHEMA : null,
        QueryMemory.UNCOUNTED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "SELECT * FROM t WHERE TIME_IN_INTERVAL(__time, '2027-01-05T10:30Z/PT30M') | false",
        "SELECT * FROM \"my select\" | false",
        "SELECT * FROM t WHERE TIME_IN_INTERVAL(__time, '2027-01-05T09:00Z/PT2H') | true",
        "SELECT TIME_SHIFT(__time, 'PT1H', 1) AS __time FROM t WHERE __time < TIMESTAMP '2027-01-05 10:00:00' | true",
        "SELECT * FROM (SELECT MAX(__time) AS __time FROM t) WHERE TIME_IN_INTERVAL(__time, '2027-01-05T10:00Z/PT1H') | true"
      })
  void knowsWhetherItReadsOtherHoursOfItsTarget(String select, boolean elsewhere) {
    ReplacePlan plan =
        plan(
            "REPLACE INTO t OVERWRITE WHERE TIME_IN_INTERVAL(__time, '2027-01-05T10:00Z/PT1H') "
                + select);
    assertThat(plan.readsTargetElsewhere()).isEqualTo(elsewhere);
  }

  @Test
  void matchesOutputsToColumnsByName() {
    ReplacePlan plan =
        plan(
            """
            -- A fix
            replace into "my select" overwrite where __time >= TIMESTAMP '2027-01-05 10:00:00' AND (__time < ?)
            SELECT k AS x, NULL AS k, __time FROM t WHERE x = 1.0 ORDER BY s
            PARTITIONED BY HOUR CLUSTERED BY k, s;
            """,
            Value.ofTimestamp(START + 7_200_000));
    assertThat(plan.target()).isEqualTo("my select");
    assertThat(plan.interval()).isEqualTo(new Interval(START, START + 7_200_000));
    assertThat(plan.query().columns()).isEqualTo(SCHEMA.columns());
    assertThat(plan.query().stages()).hasSize(1);
    assertThat(SampleSql.run(plan.query()))
        .containsExactly(Arrays.asList(START + 2_400_000, null, null, 2.0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PARTITIONED BY 'P1D'",
        "partitioned by TIME_FLOOR(__time, 'PT1H') clustered by 2,LOWER(TRIM(s)) , \"a b\" ASC",
        "PARTITIONED BY FLOOR (__time TO DAY)",
        "CLUSTERED BY t.k, k % 10"
      })
  void skipsDruidsLayoutClauses(String clauses) {
    String replace = "REPLACE INTO t OVERWRITE ALL SELECT __time, k, k AS x, s FROM t ";
    assertThat(SampleSql.run(plan(replace + clauses).query()))
        .isEqualTo(SampleSql.run(plan(replace).query()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "k = 1 OR 2 = k OR k = 3 | k IN (1, 2, 3)",
        "s = 'a' OR s = 'b' OR x > 1 | s IN ('a', 'b') OR x > 1"
      })
  void equalitiesOfOneColumnArePlannedAsAList(String alternatives, String list) {
    assertThat(plan("DELETE FROM t WHERE " + alternatives).edit().matches().query())
        .isEqualTo(plan("DELETE FROM t WHERE " + list).edit().matches().query());
  }

  @Test
  void overwritesAllWithAnAggregate() {
    ReplacePlan plan =
        plan(
            "REPLACE INTO t OVERWRITE ALL (WITH w AS (SELECT * FROM t) SELECT FLOOR(__time TO DAY) AS __time, COUNT(*) AS k, NULL AS x FROM w GROUP BY 1) PARTITIONED BY ALL TIME");
    assertThat(plan.interval()).isEqualTo(Interval.ALL);
    assertThat(plan.leftOut()).containsExactly("s");
    assertThat(SampleSql.run(plan.query()))
        .containsExactly(Arrays.asList(START - 36_000_000, 12L, null, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '~',
      textBlock =
          """
          SELECT * FROM t => must be a REPLACE
          REPLACE INTO t SELECT * FROM t => expected REPLACE INTO table OVERWRITE
          REPLACE INTO u OVERWRITE ALL SELECT * FROM t => Table u not found
          REPLACE INTO t OVERWRITE ALL SELECT k FROM t => must give the column __time
          REPLACE INTO t OVERWRITE ALL SELECT __time, k + 1 FROM t => no column EXPR$1
          REPLACE INTO t OVERWRITE ALL SELECT *, 1 AS k FROM t => column k twice
          REPLACE INTO t OVERWRITE ALL SELECT __time, k * 1.1 AS k FROM t => add a CAST
          REPLACE INTO t OVERWRITE WHERE __time >= '2027-01-05' SELECT * FROM t => a start and a later end
          REPLACE INTO t OVERWRITE WHERE __time BETWEEN '2027-01-05' AND '2027-01-06' SELECT * FROM t => not whole segment buckets
          REPLACE INTO t OVERWRITE WHERE __time < '2027' OR __time >= '2028' SELECT * FROM t => one range of __time
          REPLACE INTO t OVERWRITE WHERE TIME_FLOOR(__time, 'P1D', NULL, 'America/St_Johns') = '2027-01-05 03:30' SELECT * FROM t => covers 2027-01-05T03:30
          REPLACE INTO t OVERWRITE WHERE k = 1 SELECT * FROM t => Column k not found
          REPLACE INTO t OVERWRITE ALL SELECT * FROM t PARTITIONED BY DAY WHERE k = 1 => must end the statement
          REPLACE INTO t OVERWRITE ALL SELECT * FROM t CLUSTERED BY k UNION ALL SELECT * FROM t => must end the statement
          REPLACE INTO t OVERWRITE ALL SELECT * FROM t CLUSTERED BY ABS(k) LIMIT (1) => must end the statement
          EXPLAIN DELETE FROM t => EXPLAIN of a write, which takes dryRun in its context, is not
          """)
  void refusesAndNamesTheCause(String sql, String cause) {
    assertThatThrownBy(() -> plan(sql)).hasMessageContaining(cause);
  }
}
