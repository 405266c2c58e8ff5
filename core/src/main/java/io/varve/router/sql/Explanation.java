package io.varve.router.sql;

import io.varve.base.Clock;
import io.varve.base.Mappers;
import io.varve.query.exec.ScanStats;
import io.varve.query.exec.read.ProjectionVerdict;
import io.varve.query.plan.Select;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.router.scatter.Answer;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatchBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The answer to EXPLAIN: as in Druid, one cell of JSON in the column PLAN. Each store chooses
 * projections segment by segment as it reads, so the query is really run to learn which.
 */
final class Explanation {
  static final List<Column> COLUMNS = List.of(new Column("PLAN", ColumnType.STRING));

  private Explanation() {}

  /**
   * One scan of a table, with the stages that follow it.
   *
   * @param sentNanos when stores were asked
   * @param answeredNanos when their replies had been merged
   */
  record Part(
      PlannedQuery plan, TableSchema table, Answer answer, long sentNanos, long answeredNanos) {}

  /** {@code projections} gives the rows read from each. */
  private record Read(
      long segments, long freshBatches, long rawRows, Map<String, Long> projections) {}

  /** The last three add up to the total. Scans that ran side by side count once. */
  private record Millis(double total, double planning, double stores, double router) {}

  /**
   * {@code parts} may include the scan of the {@code last} plan itself. A tenant is not told what
   * stores read, as that depends on other tenants' rows, nor any step of a query that reads a view.
   */
  static SqlResult of(
      Plan plan,
      PlannedQuery last,
      SqlResult result,
      List<Part> parts,
      Lexed query,
      long startNanos) {
    boolean withReads = query.tenant() == null;
    Millis millis = millis(parts, startNanos, Clock.SYSTEM.nanos());
    boolean withSteps = withReads || plan.views().isEmpty();
    Map<String, Object> facts = new LinkedHashMap<>();
    if (withSteps) {
      Part own = parts.stream().filter(part -> part.plan.equals(last)).findAny().orElse(null);
      facts.putAll(facts(last, own, withReads));
      facts.put("operators", OperatorText.linesOf(plan, query));
    }
    facts.put("commit", result.commit());
    facts.put("resultRows", result.rows().rows());
    facts.put("millis", millis);
    List<Map<String, Object>> others = new ArrayList<>();
    for (Part part : parts) {
      if (withSteps && !part.plan.equals(last)) {
        others.add(facts(part.plan, part, withReads));
        others.getLast().put("millis", millis(part.answeredNanos - part.sentNanos));
      }
    }
    if (!others.isEmpty()) {
      facts.put("parts", others);
    }
    RowBatchBuilder rows = new RowBatchBuilder(List.of(ColumnType.STRING));
    rows.putString(0, Mappers.JSON.writeValueAsString(facts));
    rows.endRow();
    return new SqlResult(
        COLUMNS,
        List.of(),
        rows.build(),
        result.commit(),
        result.stale(),
        result.partial(),
        result.age(),
        result.rowsRead(),
        result.fetched());
  }

  private static Map<String, Object> facts(
      PlannedQuery plan, @Nullable Part scan, boolean withReads) {
    Map<String, Object> facts = new LinkedHashMap<>();
    if (plan.source() instanceof Source.Table || plan.source() instanceof Source.SystemTable) {
      facts.put("table", plan.source().toString());
    }
    facts.put("stages", PlanText.stagesOf(plan));
    if (!withReads) {
      return facts;
    }
    facts.put("nodes", scan == null ? List.of() : scan.answer.nodes());
    if (scan != null) {
      ScanStats stats = scan.answer.stats();
      Map<String, Long> projections = new LinkedHashMap<>();
      stats.projections().forEach(use -> projections.put(use.describe(plan.input()), use.rows()));
      facts.put("read", new Read(stats.segments(), stats.blocks(), stats.rawRows(), projections));
      facts.put("passedOver", passedOver(scan));
    }
    return facts;
  }

  /** Why each of the table's projections that was not read was not. */
  private static Map<String, String> passedOver(Part scan) {
    Select stage = scan.plan.stages().getFirst();
    long start = scan.plan.timeRange().start();
    long time =
        start > 0 && start < System.currentTimeMillis() ? start : System.currentTimeMillis();
    ScanStats stats = scan.answer.stats();
    Map<String, String> reasons = new LinkedHashMap<>();
    for (Projection projection : scan.table.projections()) {
      if (stats.projections().stream().noneMatch(use -> isOf(use, projection, scan.table))) {
        String obstacle = ProjectionVerdict.obstacle(stage, scan.table, projection, time);
        reasons.put(
            Duration.ofMillis(projection.granularity().millis()) + " by " + projection.dimensions(),
            obstacle != null ? obstacle : withoutObstacle(stats));
      }
    }
    return reasons;
  }

  private static boolean isOf(
      ScanStats.ProjectionUse use, Projection projection, TableSchema table) {
    Set<String> dimensions =
        use.columns().stream()
            .filter(column -> column != 0 && !Projection.isSample(column))
            .map(column -> table.columns().get(column).name())
            .collect(Collectors.toSet());
    return use.grainMillis() == projection.granularity().millis()
        && dimensions.equals(Set.copyOf(projection.dimensions()));
  }

  private static String withoutObstacle(ScanStats stats) {
    if (!stats.projections().isEmpty()) {
      return "It would do, but another was cheaper.";
    }
    return stats.rawRows() == 0
        ? "It would do, but no rows had to be read."
        : "It would do, but these rows are too fresh or too few to have it, or the time range cuts through its buckets.";
  }

  private static Millis millis(List<Part> parts, long startNanos, long endNanos) {
    List<Part> inOrder =
        parts.stream()
            .sorted(Comparator.comparingLong(part -> part.sentNanos - startNanos))
            .toList();
    long planning = inOrder.isEmpty() ? 0 : inOrder.getFirst().sentNanos - startNanos;
    long waiting = 0;
    long counted = 0;
    for (Part part : inOrder) {
      long from = Math.max(counted, part.sentNanos - startNanos);
      counted = Math.max(from, part.answeredNanos - startNanos);
      waiting += counted - from;
    }
    long total = endNanos - startNanos;
    return new Millis(
        millis(total), millis(planning), millis(waiting), millis(total - planning - waiting));
  }

  private static double millis(long nanos) {
    return (double) TimeUnit.NANOSECONDS.toMicros(nanos) / 1000;
  }
}
