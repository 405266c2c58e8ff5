package io.varve.router.sql;

import io.varve.base.Mappers;
import io.varve.query.exec.ScanStats;
import io.varve.query.sql.PlannedQuery;
import io.varve.query.sql.Source;
import io.varve.router.scatter.Answer;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.RowBatchBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The answer to EXPLAIN: as in Druid, one cell of JSON in the column PLAN. Each store chooses
 * projections segment by segment as it reads, so the query is really run to learn which.
 */
final class Explanation {
  static final List<Column> COLUMNS = List.of(new Column("PLAN", ColumnType.STRING));

  private Explanation() {}

  /** {@code projections} gives the rows read from each. */
  private record Read(
      long segments, long freshBatches, long rawRows, Map<String, Long> projections) {}

  private static Read read(ScanStats stats, List<Column> table) {
    Map<String, Long> projections = new LinkedHashMap<>();
    stats.projections().forEach(use -> projections.put(use.describe(table), use.rows()));
    return new Read(stats.segments(), stats.blocks(), stats.rawRows(), projections);
  }

  /** {@code answer} is null if no store was needed. */
  static SqlResult of(PlannedQuery plan, SqlResult result, @Nullable Answer answer) {
    Map<String, Object> facts = new LinkedHashMap<>();
    if (!(plan.source() instanceof Source.Nothing)) {
      facts.put("table", plan.source().toString());
    }
    facts.put("commit", result.commit());
    facts.put("stages", PlanText.stagesOf(plan));
    facts.put("nodes", answer == null ? List.of() : answer.nodes());
    if (answer != null) {
      facts.put("read", read(answer.stats(), plan.input()));
    }
    facts.put("resultRows", result.rows().rows());
    RowBatchBuilder rows = new RowBatchBuilder(List.of(ColumnType.STRING));
    rows.putString(0, Mappers.JSON.writeValueAsString(facts));
    rows.endRow();
    return new SqlResult(COLUMNS, rows.build(), result.commit(), result.stale(), result.partial());
  }
}
