package io.varve.router.sql;

import io.varve.base.Clock;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Regrouping;
import io.varve.query.sql.relation.Schemas;
import io.varve.query.sql.relation.Source;
import io.varve.query.sql.run.PlanRunner;
import io.varve.router.freshness.Age;
import io.varve.router.scatter.Answer;
import io.varve.router.scatter.PinnedSnapshot;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.TableView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs a query that has several parts, all on one snapshot unless they name another. It waits, so
 * it needs a thread of its own.
 */
final class CompoundQuery implements PlanRunner {
  private final PinnedTables tables;
  private final PinnedSnapshot snapshot;
  private final LookupCache lookups;
  private final TenantCores.Share cores;
  private final Limits limits;
  private final Function<Source, RowBatch> systemTables;
  private final Consumer<PlannedQuery> onRead;
  private final Timing timing;

  /** Starts a scan, and notes how long it takes. */
  interface Timing {
    CompletableFuture<Answer> of(Supplier<CompletableFuture<Answer>> scan);
  }

  /** Each system table is read once, so that all parts see the same rows. */
  private final Map<Source, RowBatch> systemRows = new HashMap<>();

  /** The scans of tables, in the order in which they ended. */
  private final List<Explanation.Part> parts = Collections.synchronizedList(new ArrayList<>());

  CompoundQuery(
      PinnedTables tables,
      LookupCache lookups,
      TenantCores.Share cores,
      Limits limits,
      Function<Source, RowBatch> systemTables,
      Consumer<PlannedQuery> onRead,
      Timing timing) {
    this.timing = timing;
    this.onRead = onRead;
    this.systemTables = systemTables;
    this.tables = tables;
    snapshot = tables.own();
    this.lookups = lookups;
    this.cores = cores;
    this.limits = limits;
  }

  SqlResult answer(Plan plan, Schemas schemas, Lexed query, long startNanos) {
    PlannedQuery last = SqlPlanner.resolve(plan, query, schemas, this);
    RowBatch rows = await(run(last, false));
    boolean partial = parts.stream().anyMatch(part -> part.answer().partial());
    SqlResult result =
        new SqlResult(
            last.columns(),
            GroupingKeys.stagesOf(last),
            rows,
            snapshot.timeline().commit(),
            snapshot.stale(),
            partial,
            // A named snapshot's rows have no age.
            parts.stream()
                .filter(part -> !readsANamedSnapshot(part.plan()))
                .map(part -> part.answer().age())
                .reduce(snapshot.age(), Age::and),
            parts.stream().map(Explanation.Part::answer).mapToLong(SqlResult::rowsRead).sum(),
            parts.stream().mapToLong(part -> part.answer().stats().fetched()).sum());
    return last.explain() ? Explanation.of(plan, last, result, parts, query, startNanos) : result;
  }

  private static boolean readsANamedSnapshot(PlannedQuery plan) {
    return plan.source() instanceof Source.Table table && table.snapshot() != null;
  }

  /** A table that no stream feeds is looked up by its committed rows alone. */
  @Override
  public CompletableFuture<RowBatch> run(PlannedQuery plan, boolean lookup) {
    if (!(plan.source() instanceof Source.Table source)) {
      return CompletableFuture.completedFuture(
          plan.source() instanceof Source.SystemTable
              ? readSystemTable(plan)
              : LocalStages.runAll(plan, limits));
    }
    onRead.accept(plan);
    TableView table = tables.holding(source).timeline().requireTable(source.table());
    boolean settled = lookup && table.streams().isEmpty();
    return settled && limits.fastPaths()
        ? lookups.get(table, tables.namedCommitOf(source), plan, () -> scan(table, plan, false))
        : scan(table, plan, !settled);
  }

  private RowBatch readSystemTable(PlannedQuery plan) {
    RowBatch rows = systemRows.computeIfAbsent(plan.source(), systemTables);
    onRead.accept(plan);
    return LocalStages.run(plan, 0, rows, limits);
  }

  private CompletableFuture<RowBatch> scan(TableView table, PlannedQuery plan, boolean live) {
    long sent = Clock.SYSTEM.nanos();
    CompletableFuture<Answer> answer =
        timing.of(
            () -> tables.holding((Source.Table) plan.source()).run(SqlService.scanOf(plan), live));
    Function<Answer, RowBatch> rest =
        first -> {
          parts.add(new Explanation.Part(plan, table.schema(), first, sent, Clock.SYSTEM.nanos()));
          return LocalStages.run(Regrouping.of(plan), 1, first.rows(), limits);
        };
    return plan.stages().size() == 1
        ? answer.thenApply(rest)
        : answer
            .exceptionallyCompose(failure ->
                CompletableFuture.failedFuture(plan.failureOfFirst(VarveException.of(failure))))
            .thenApplyAsync(rest, cores);
  }

  @Override
  public RowBatch await(CompletableFuture<RowBatch> part) {
    return cores.join(part);
  }

  @Override
  public Limits limits() {
    return limits;
  }
}
