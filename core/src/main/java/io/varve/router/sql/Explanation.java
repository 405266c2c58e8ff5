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

  /** One scan of a table, with the stages that follow it. */
  record Part(PlannedQuery plan, Answer answer) {}

  /** {@code answer} is null if no store was needed. */
  static SqlResult of(PlannedQuery plan, SqlResult result, @Nullable Answer answer) {
    return cell(facts(plan, answer), result);
  }

  /** For a compound query, whose last plan may read the rows of its parts. */
  static SqlResult ofParts(PlannedQuery last, SqlResult result, List<Part> parts) {
    Answer answer =
        parts.stream()
            .filter(part -> part.plan().equals(last))
            .map(Part::answer)
            .findAny()
            .orElse(null);
    Map<String, Object> facts = facts(last, answer);
    facts.put(
        "parts",
        parts.stream()
            .filter(part -> !part.plan().equals(last))
            .map(part -> facts(part.plan(), part.answer()))
            .toList());
    return cell(facts, result);
  }

  private static Map<String, Object> facts(PlannedQuery plan, @Nullable Answer answer) {
    Map<String, Object> facts = new LinkedHashMap<>();
    if (plan.source() instanceof Source.Table || plan.source() instanceof Source.SystemTable) {
      facts.put("table", plan.source().toString());
    }
    facts.put("stages", PlanText.stagesOf(plan));
    facts.put("nodes", answer == null ? List.of() : answer.nodes());
    if (answer != null) {
      facts.put("read", read(answer.stats(), plan.input()));
    }
    return facts;
  }

  private static SqlResult cell(Map<String, Object> facts, SqlResult result) {
    facts.put("commit", result.commit());
    facts.put("resultRows", result.rows().rows());
    RowBatchBuilder rows = new RowBatchBuilder(List.of(ColumnType.STRING));
    rows.putString(0, Mappers.JSON.writeValueAsString(facts));
    rows.endRow();
    return new SqlResult(COLUMNS, rows.build(), result.commit(), result.stale(), result.partial());
  }
}
