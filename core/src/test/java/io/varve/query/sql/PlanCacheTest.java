package io.varve.query.sql;

import static io.varve.query.sql.SampleSql.SCHEMA;
import static io.varve.query.sql.SampleSql.SCHEMAS;
import static io.varve.query.sql.SampleSql.START;
import static io.varve.query.sql.SampleSql.plan;
import static io.varve.query.sql.SampleSql.query;
import static io.varve.query.sql.SampleSql.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Interval;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanCacheTest {
  private final SqlPlanner planner = new SqlPlanner();

  @Test
  void newLiteralsShareAPlanEvenAsZonesAlternate() {
    String form =
        "SELECT TIME_FLOOR(__time, 'P1D', NULL, '%s'), SUM(x) FILTER (WHERE s = 'v%d') FROM t"
            + " WHERE k = %d AND __time >= MILLIS_TO_TIMESTAMP(%d) GROUP BY 1 ORDER BY 1 LIMIT 10";
    List<String> zones = List.of("UTC", "Europe/Berlin", "Asia/Kolkata");
    List<Select> first =
        zones.stream()
            .map(zone -> plan(planner, form.formatted(zone, 1, 1, 1)).stages().getFirst())
            .toList();
    assertThat(first).doesNotHaveDuplicates();
    for (int i = 0; i < 30; i++) {
      PlannedQuery again =
          planner.cached(
              Lexed.of(query(form.formatted(zones.get(i % 3), i, i, START + i))), SCHEMAS);
      assertThat(again.stages().getFirst()).isSameAs(first.get(i % 3));
    }
  }

  @Test
  void aKeyMatchesASelectItemOnlyWhileTheirLiteralsAreEqual() {
    String form = "SELECT k + %d FROM t GROUP BY k + %d ORDER BY 1";
    assertThat(run(plan(planner, form.formatted(1, 1)))).hasToString("[[1], [2], [3]]");
    assertThat(run(planner.cached(Lexed.of(query(form.formatted(5, 5))), SCHEMAS)))
        .hasToString("[[5], [6], [7]]");
    assertThatThrownBy(() -> plan(planner, form.formatted(1, 2))).hasMessageContaining("GROUP BY");
  }

  @Test
  void aChangedTableIsPlannedAgain() {
    Lexed query = Lexed.of(query("SELECT * FROM t"));
    List<Column> wider = new ArrayList<>(planner.plan(query, SCHEMAS).columns());
    wider.add(new Column("added", ColumnType.LONG));
    assertThat(planner.plan(query, _ -> wider).columns()).isEqualTo(wider);
    assertThatThrownBy(() -> planner.plan(query, _ -> null)).hasMessage("Table t not found");
  }

  @Test
  void theCurrentTimeMovesInACachedPlan() {
    plan(planner, "SELECT CURRENT_TIMESTAMP");
    Lexed later = Lexed.of(new SqlQuery("SELECT CURRENT_TIMESTAMP", List.of(), "UTC", 77));
    assertThat(run(planner.cached(later, SCHEMAS))).hasToString("[[77]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "__time >= TIMESTAMP '2027-01-05 10:00:00' AND __time < '2027-01-05T11:00:00Z'",
        "MILLIS_TO_TIMESTAMP(1799143200000) <= __time AND __time < TIME_PARSE('2027-01-05T11')",
        "TIMESTAMP_TO_MILLIS(__time) BETWEEN 1799143200000 AND 1799146800000 - 1",
        "TIME_IN_INTERVAL(CAST(__time AS TIMESTAMP), 'PT1H/2027-01-05T11')",
        "FLOOR(__time TO HOUR) = FLOOR(CURRENT_TIMESTAMP TO HOUR) - INTERVAL '4' HOUR",
        "TIME_FLOOR(__time, 'PT1H') BETWEEN '2027-01-05 09:01' AND '2027-01-05 10:01'"
      })
  void anySpellingOfARangeReachesTheEngineAsPlainComparisons(String range) {
    PlannedQuery plan =
        plan(planner, "SELECT COUNT(*) FROM (SELECT * FROM t WHERE k = '2') WHERE " + range);
    assertThat(plan.stages()).hasSize(1);
    Select select = plan.stages().getFirst();
    assertThat(Exprs.conjuncts(select.filter()))
        .allMatch(term -> term instanceof Expr.Compare(_, Expr.ColumnRef _, Expr.Param _));
    CompiledSelect compiled = CompiledSelect.compile(select, SCHEMA.types(), Functions.LIBRARY);
    assertThat(compiled.timeRange(plan.params())).isEqualTo(new Interval(START, START + 3_600_000));
    assertThat(compiled.keyFilter(plan.params(), 1).slotsToRead())
        .isEqualTo(Slots.only(Slots.of(2)));
  }
}
