package io.varve.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.query.plan.Value;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PlanTextTest {
  @Test
  void operatorsShowWhatEachSideReads() {
    String sql =
        "SELECT COUNT(*) FROM t a LEFT JOIN t b ON a.k = b.k WHERE a.k = 3 + 4 AND b.s IN (SELECT s FROM t)";
    List<Column> columns =
        List.of(Column.TIME, new Column("k", ColumnType.LONG), new Column("s", ColumnType.STRING));
    Lexed query = Lexed.of(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0));

    assertThat(OperatorText.linesOf(new SqlPlanner().operators(query, _ -> columns), query))
        .containsExactly(
            "SELECT COUNT(*)",
            "  JOIN ON left.k = right.k",
            "    SELECT k WHERE k = 7",
            "      SCAN t",
            "    SELECT k WHERE IN_SUBQUERY_1(s) AND k = 7",
            "      SCAN t",
            "SUBQUERY_1",
            "  SELECT s, COUNT(*) FILTER (WHERE s IS NULL) GROUP BY s",
            "    SCAN t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT s FROM (SELECT s, ? AS x FROM t) WHERE s IN (%s) LIMIT 7",
        "SELECT %s FROM (SELECT s || ? AS x FROM t) GROUP BY x LIMIT 7",
        "SELECT MAX(s || ?) AS x FROM t ORDER BY %s LIMIT 7"
      })
  void aClauseThatRepeatsALongConstantIsCut(String form) {
    SqlQuery query =
        new SqlQuery(
            form.formatted("x, ".repeat(500) + "x"),
            List.of(Value.ofString("c".repeat(9_000))),
            SqlQuery.DEFAULT_ZONE,
            0);
    List<Column> columns = List.of(Column.TIME, new Column("s", ColumnType.STRING));

    List<String> stages = PlanText.stagesOf(new SqlPlanner().plan(Lexed.of(query), _ -> columns));

    assertThat(stages.getFirst().length()).isBetween(10_000, 20_100);
    assertThat(stages.getFirst()).endsWith(" LIMIT 7");
  }
}
