package io.varve.router.sql;

import io.varve.base.VarveException;
import io.varve.http.Grant;
import io.varve.http.HttpRoutes;
import io.varve.query.exec.QueryMemory;
import io.varve.query.sql.parse.Ddl;
import io.varve.query.sql.parse.DdlParser;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.router.scatter.HeldCommit;
import io.varve.router.scatter.QueryOptions;
import io.varve.router.scatter.Refusal;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The path of a statement from HTTP or from the Postgres protocol, up to the form of its answer.
 */
public final class Statements {
  /** A bigger result is written in the pool, lest it hold up an I/O thread's other requests. */
  public static final int MAX_INLINE_CELLS = 4096;

  private final SqlService service;

  /** Null where only queries may run, as when a router warms up. */
  private final @Nullable DdlService definitions;

  private final QueryMetrics metrics;
  private final TenantCores cores;
  private final HttpRoutes routes;

  /**
   * One sending of a statement.
   *
   * @param id names it in the query log
   * @param cancellation completes if the client stops waiting
   * @param held the commit of its transaction
   */
  public record Call(
      SqlQuery query,
      QueryContext context,
      @Nullable String requestId,
      Grant grant,
      String id,
      CompletableFuture<Void> cancellation,
      @Nullable HeldCommit held) {

    public static Call of(
        SqlQuery query,
        QueryContext context,
        Grant grant,
        CompletableFuture<Void> cancellation,
        @Nullable HeldCommit held) {
      String id = Objects.requireNonNullElseGet(context.queryId(), QueryEndpoint::newQueryId);
      return new Call(query, context, null, grant, id, cancellation, held);
    }

    QueryOptions options() {
      return context.options(cancellation).holding(held);
    }
  }

  /** Makes a protocol's answer. The query is charged for memory until it returns. */
  public interface Writer<T> {
    T write(SqlResult result, QueryMemory memory);
  }

  Statements(
      SqlService service,
      @Nullable DdlService definitions,
      QueryMetrics metrics,
      TenantCores cores,
      HttpRoutes routes) {
    this.service = service;
    this.definitions = definitions;
    this.metrics = metrics;
    this.cores = cores;
    this.routes = routes;
  }

  /** Runs a statement, and counts it. It fails with the cause that users should be told. */
  public <T> CompletableFuture<T> run(Call call, Writer<T> writer) {
    QueryMetrics.Sample sample = metrics.start();
    return CompletableFuture.completedFuture(call)
        .thenCompose(_ -> run(call, sample, () -> {}, writer))
        .exceptionallyCompose(
            thrown -> routes.explain(thrown).thenCompose(CompletableFuture::failedFuture))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            sample.failed(VarveException.of(failure));
          }
        });
  }

  /** The caller counts a failure. {@code checkAsWrite} may refuse a statement that would write. */
  <T> CompletableFuture<T> run(
      Call call, QueryMetrics.Sample sample, Runnable checkAsWrite, Writer<T> writer) {
    boolean refusesMarked = call.context.refusesMarked(call.grant);
    Writer<T> counted =
        (result, memory) -> {
          T answer = writer.write(result, memory);
          sample.answered(result);
          return answer;
        };
    if (definitions != null && DdlParser.takes(call.query.sql())) {
      return CompletableFuture.supplyAsync(
          () -> counted.write(define(definitions, call, checkAsWrite), QueryMemory.UNCOUNTED),
          Thread::startVirtualThread);
    }
    return service.execute(
        call.query,
        call.grant.tenant(),
        call.options(),
        new QueryLog.Caller(call.id, call.grant.name(), sample::reads),
        (result, memory) -> {
          if (refusesMarked) {
            result.requireUnmarked();
          }
          return (long) result.rows().rows() * result.columns().size() <= MAX_INLINE_CELLS
              ? CompletableFuture.completedFuture(counted.write(result, memory))
              : CompletableFuture.supplyAsync(
                  () -> counted.write(result, memory), coresOf(call.grant));
        });
  }

  private static SqlResult define(DdlService definitions, Call call, Runnable checkAsWrite) {
    var sent = new DdlCall(call.query, call.context, call.requestId, call.grant, call.cancellation);
    return switch (DdlParser.parse(call.query)) {
      case Ddl.Show show -> definitions.show(show, sent, call.options().settledTimeline());
      case Ddl.Change change -> {
        checkAsWrite.run();
        yield definitions.change(change, sent).asResult();
      }
    };
  }

  /** For a caller's work that is too long for an I/O thread, and that never waits. */
  public Executor coresOf(Grant caller) {
    return cores.poolOf(caller.tenant());
  }

  /** Counts a query that was shed unread, and gives what its client is told. */
  public VarveException shed() {
    metrics.refused(Refusal.UNREAD);
    return Refusal.UNREAD.failure();
  }
}
