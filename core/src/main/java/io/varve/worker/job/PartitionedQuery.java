package io.varve.worker.job;

import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlanRunner;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A query that can be run apart on each share of a table's rows, as long as rows with the same keys
 * stay together: those of its GROUP BY, or of its windows' PARTITION BY.
 *
 * @param scan its first stage reads the table
 * @param rest makes the query's rows of that stage's
 */
record PartitionedQuery(
    PlannedQuery scan, List<Expr> keys, BiFunction<RowBatch, Limits, RowBatch> rest) {

  /** Null unless the query groups just once, and keeps every group. */
  static @Nullable PartitionedQuery ofGroups(PlannedQuery query) {
    List<Select> stages = query.stages();
    Select first = stages.getFirst();
    return query.source() instanceof Source.Table
            && !first.groupBy().isEmpty()
            && SqlSource.keepsAll(first)
            && stages.stream().skip(1).allMatch(SqlSource::mapsRows)
        ? new PartitionedQuery(
            query, first.groupBy(), (rows, limits) -> LocalStages.run(query, 1, rows, limits))
        : null;
  }

  /**
   * Null unless the query's only part is a table's rows for partitioned windows. Windows are
   * computed while a statement is bound, so it is bound again for each share.
   */
  static @Nullable PartitionedQuery ofWindows(Function<PlanRunner, PlannedQuery> bind) {
    Probe probe = new Probe();
    PlannedQuery last = bind.apply(probe);
    if (probe.parts.size() != 1 || probe.partition.isEmpty()) {
      return null;
    }
    PlannedQuery scan = probe.parts.getFirst();
    if (!SqlSource.streams(scan)
        || !(last.source() instanceof Source.Rows)
        || !last.stages().stream().allMatch(SqlSource::mapsRows)) {
      return null;
    }
    return new PartitionedQuery(
        scan,
        probe.partition.stream().map(scan.stages().getFirst().outputs()::get).toList(),
        (rows, limits) -> LocalStages.runAll(bind.apply(new Given(rows, limits)), limits));
  }

  String table() {
    return ((Source.Table) scan.source()).name();
  }

  CompiledSelect compile() {
    return CompiledSelect.compile(
        scan.stages().getFirst(),
        scan.input().stream().map(Column::type).toList(),
        Functions.LIBRARY);
  }

  /** Notes a statement's parts, and gives them no rows. */
  private static final class Probe implements PlanRunner {
    final List<PlannedQuery> parts = new ArrayList<>();
    List<Integer> partition = List.of();

    @Override
    public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
      parts.add(plan);
      return CompletableFuture.completedFuture(
          RowBatch.empty(plan.columns().stream().map(Column::type).toList()));
    }

    @Override
    public CompletableFuture<RowBatch> runForWindows(PlannedQuery plan, List<Integer> columns) {
      partition = columns;
      return run(plan, false);
    }

    @Override
    public Limits limits() {
      return Limits.NONE;
    }
  }

  private record Given(RowBatch rows, Limits limits) implements PlanRunner {
    @Override
    public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
      return CompletableFuture.completedFuture(rows);
    }
  }
}
