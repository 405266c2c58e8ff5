package io.varve.router.sql;

import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.QueryRunner;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Timeline;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/**
 * Runs a protocol's own queries on the list of tables, with the limits and the log of any query.
 */
public final class Inspections {
  private final QueryRunner runner;
  private final TenantCores cores;
  private final MemoryPool memory;
  private final QueryLog log;

  /** What was computed, and a result with its marks and its number of rows, but no columns. */
  public record Found<T>(T value, SqlResult marks) {}

  Inspections(QueryRunner runner, TenantCores cores, MemoryPool memory, QueryLog log) {
    this.runner = runner;
    this.cores = cores;
    this.memory = memory;
    this.log = log;
  }

  /** The timeline that a query would be planned on now. */
  public Timeline serving() {
    return Objects.requireNonNullElse(runner.serving(), Timeline.EMPTY);
  }

  /** Runs {@code query} in the caller's share of the cores, and logs it. */
  public <T> CompletableFuture<Found<T>> run(
      Statements.Call call, BiFunction<List<Listed>, Limits, T> query, ToIntFunction<T> rows) {
    Tenant tenant = call.grant().tenant();
    var caller = new QueryLog.Caller(call.id(), call.grant().name());
    QueryLog.Entry entry = log.start(caller, tenant == null ? "" : tenant.name(), call.query());
    // The line for a slow query needs text that Varve's lexer can take the values from.
    SqlQuery logged = call.query().withSql("a query on the catalog");
    return runUnlogged(call, query, rows)
        .whenComplete((found, failure) -> {
          if (failure == null) {
            log.answered(entry, logged, found.marks());
          } else {
            log.failed(entry, logged, VarveException.of(failure));
          }
        });
  }

  /** For the work of describing a statement. */
  public <T> CompletableFuture<Found<T>> runUnlogged(
      Statements.Call call, BiFunction<List<Listed>, Limits, T> query, ToIntFunction<T> rows) {
    Tenant tenant = call.grant().tenant();
    QueryOptions options = call.options();
    Timeline settled = options.settledTimeline();
    return runner
        .served(options)
        .thenCompose(present ->
            options.snapshot() == null
                ? CompletableFuture.completedFuture(Objects.requireNonNullElse(settled, present))
                : runner.named(options.snapshot()).thenApply(past -> past.through(present.views())))
        .thenApplyAsync(
            timeline -> {
              try (QueryMemory account = memory.open()) {
                Limits limits =
                    Limits.within(options.timeout())
                        .chargedTo(account)
                        .cancelledBy(call.cancellation()::isDone);
                T value = query.apply(Listed.in(timeline, tenant), limits);
                return new Found<>(value, marksOf(call, timeline, rows.applyAsInt(value)));
              }
            },
            cores.poolOf(tenant));
  }

  private SqlResult marksOf(Statements.Call call, Timeline timeline, int rows) {
    var marks =
        new SqlResult(
            List.of(),
            List.of(),
            RowBatch.of(rows, List.of()),
            timeline.commit(),
            runner.stale(),
            runner.age());
    if (call.context().refusesMarked(call.grant())) {
      marks.requireUnmarked();
    }
    return marks;
  }
}
