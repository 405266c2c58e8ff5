package io.varve.worker.job;

import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.relation.TimelineTables;
import io.varve.query.sql.run.PlanRunner;
import io.varve.schema.Slots;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.join.Flows;
import io.varve.worker.join.Room;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Passes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Scans tables for the parts of a job's plan. It reads the files that were committed at the job's
 * lock.
 *
 * @param check may refuse a part
 * @param heldBytes the rows of the parts so far, which stay until the plan has been lowered
 */
record JobScans(
    WorkerContext context,
    Timeline tables,
    BooleanSupplier cancelled,
    Consumer<PlannedQuery> check,
    AtomicLong heldBytes)
    implements PlanRunner {
  JobScans(
      WorkerContext context,
      Timeline tables,
      BooleanSupplier cancelled,
      Consumer<PlannedQuery> check) {
    this(context, tables, cancelled, check, new AtomicLong());
  }

  Schemas schemas() {
    return new TimelineTables(tables, _ -> null);
  }

  @Override
  public Limits limits() {
    return new Limits(
        Limits.NO_DEADLINE,
        context.capacity().queryBytes(),
        Integer.MAX_VALUE,
        Limits.DEFAULT_MAX_ROWS,
        cancelled,
        true);
  }

  @Override
  public boolean joinsLargeSides() {
    return true;
  }

  Flows flows() {
    return new Flows(Room.of(context, cancelled), new CommittedTables(context, tables), check);
  }

  /** One part at a time, as each may take all the memory that those before have left. */
  @Override
  public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
    check.accept(plan);
    CompletableFuture<RowBatch> rows =
        start(plan)
            .thenApply(part -> {
              heldBytes.addAndGet(part.heapBytes());
              return part;
            });
    // A failure is the executor's to judge: it has another plan for groups that are too many.
    rows.handle((_, _) -> true).join();
    return rows;
  }

  CompletableFuture<RowBatch> start(PlannedQuery plan) {
    return start(plan, limits());
  }

  CompletableFuture<RowBatch> start(PlannedQuery plan, Limits limits) {
    limits.check(heldBytes.get(), 0, 0);
    if (plan.source() instanceof Source.Joined) {
      return flows().gather(plan, limits.withMaxBytes(limits.maxBytes() - heldBytes.get()));
    }
    if (!(plan.source() instanceof Source.Table(String name))) {
      return CompletableFuture.completedFuture(LocalStages.runAll(plan, limits));
    }
    TableView table = tables.requireTable(name);
    CompiledSelect first = plan.first();
    Limits left = limits.withMaxBytes(limits.maxBytes() - heldBytes.get());
    Scan scan = first.open(plan.params(), left);
    return new Passes(context, context.jobs(), context.fetches(), -1, false)
        .run(
            new InputSplit(JobSource.committedIn(table, first.timeRange(plan.params())), Slots.ALL),
            (pass, fetched, _) ->
                CompletableFuture.runAsync(
                    () -> pass.entries().forEach(entry -> scan.add(fetched.get(entry))),
                    context.jobs().executor()))
        .thenApplyAsync(
            _ -> LocalStages.run(plan, 1, scan.finish(), limits), context.jobs().executor());
  }
}
