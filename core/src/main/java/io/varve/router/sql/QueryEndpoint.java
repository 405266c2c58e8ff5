package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.query.exec.QueryMemory;
import io.varve.query.function.Times;
import io.varve.query.sql.parse.Ddl;
import io.varve.query.sql.parse.DdlParser;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.router.scatter.QueryOptions;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Runs and cancels queries over HTTP. */
final class QueryEndpoint {
  /** A bigger result is written in the pool, lest it hold up an I/O thread's other requests. */
  private static final int MAX_INLINE_CELLS = 4096;

  static final String QUERY_ID_HEADER = "X-Druid-SQL-Query-Id";

  private final SqlService service;

  /** Null where only queries may run, as when a router warms up. */
  private final @Nullable DdlService statements;

  private final QueryMetrics metrics;
  private final TenantCores cores;
  private final HttpRoutes routes;
  private final RecentTraffic<QueryCopies.Asked> recent;
  private final RunningQueries running = new RunningQueries();

  QueryEndpoint(
      SqlService service,
      @Nullable DdlService statements,
      QueryMetrics metrics,
      TenantCores cores,
      HttpRoutes routes,
      RecentTraffic<QueryCopies.Asked> recent) {
    this.statements = statements;
    this.recent = recent;
    this.service = service;
    this.metrics = metrics;
    this.cores = cores;
    this.routes = routes;
  }

  private record Call(
      QueryCopies.@Nullable Asked repeatable,
      SqlQuery query,
      @Nullable Tenant tenant,
      ResultWriter.Layout layout,
      boolean refusesMarked,
      QueryLog.Caller caller,
      QueryMetrics.Sample sample) {}

  CompletableFuture<HttpResponse> query(HttpRequest http, ErrorStyle errors) {
    QueryMetrics.Sample sample = metrics.start();
    try {
      SqlRequest request = SqlRequest.ofQuery(http);
      String id =
          Objects.requireNonNullElseGet(
              request.queryContext().queryId(), QueryEndpoint::newQueryId);
      return answer(http, request, id, sample)
          .exceptionallyCompose(thrown ->
              routes
                  .explain(thrown)
                  .thenApply(
                      cause -> failed(cause, errors, sample).withHeader(QUERY_ID_HEADER, id)));
    } catch (RuntimeException unreadable) {
      return CompletableFuture.completedFuture(failed(unreadable, errors, sample));
    }
  }

  private static HttpResponse failed(
      Throwable thrown, ErrorStyle errors, QueryMetrics.Sample sample) {
    VarveException failure = VarveException.of(thrown);
    sample.failed(failure);
    return errors.respond(failure);
  }

  CompletableFuture<HttpResponse> cancel(HttpRequest http) {
    String id = http.path("id");
    if (!running.cancel(id, http.tenant())) {
      throw new VarveException(
          ErrorCode.NOT_FOUND, "No query " + id + " is running on this router");
    }
    return CompletableFuture.completedFuture(HttpResponse.text(202, ""));
  }

  private CompletableFuture<HttpResponse> answer(
      HttpRequest http, SqlRequest request, String id, QueryMetrics.Sample sample) {
    QueryContext context = request.queryContext();
    QueryOptions options = context.options(http.abandoned());
    Call call =
        new Call(
            options.readsThePast() ? null : QueryCopies.Asked.of(http),
            request.toQuery(System.currentTimeMillis()),
            http.tenant(),
            request.layout(),
            context.refusesMarked(http.grant()),
            new QueryLog.Caller(id, http.askedBy(), sample::reads),
            sample);
    if (statements != null && DdlParser.takes(call.query().sql())) {
      return CompletableFuture.supplyAsync(
          () -> define(statements, http, request, call), Thread::startVirtualThread);
    }
    return context.queryId() == null
        ? execute(call, options)
        : executeNamed(call, context, id, http.abandoned());
  }

  private static HttpResponse define(
      DdlService statements, HttpRequest http, SqlRequest request, Call call) {
    var sent =
        new DdlCall(
            call.query(),
            request.queryContext(),
            request.givenRequestId(),
            http.grant(),
            http.abandoned());
    SqlResult result =
        switch (DdlParser.parse(call.query())) {
          case Ddl.Show show -> statements.show(show, sent);
          case Ddl.Change change -> {
            request.checkAsWrite();
            yield statements.change(change, sent).asResult();
          }
        };
    return written(call, result, QueryMemory.UNCOUNTED);
  }

  /** Nobody can cancel by this id, so it need not be secret, and a secure one would take a lock. */
  static String newQueryId() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private CompletableFuture<HttpResponse> execute(Call call, QueryOptions options) {
    return service.execute(
        call.query(),
        call.tenant(),
        options,
        call.caller(),
        (result, memory) ->
            (long) result.rows().rows() * result.columns().size() <= MAX_INLINE_CELLS
                ? CompletableFuture.completedFuture(respond(call, result, memory))
                : CompletableFuture.supplyAsync(
                    () -> respond(call, result, memory), cores.poolOf(call.tenant())));
  }

  private CompletableFuture<HttpResponse> executeNamed(
      Call call, QueryContext context, String id, CompletableFuture<Void> abandoned) {

    CompletableFuture<Void> cancellation = abandoned.copy();
    return running.track(
        id, call.tenant(), cancellation, execute(call, context.options(cancellation)));
  }

  private HttpResponse respond(Call call, SqlResult result, QueryMemory memory) {
    if (call.refusesMarked()) {
      result.requireUnmarked();
    }
    HttpResponse response = written(call, result, memory);
    if (call.repeatable() != null) {
      recent.add(call.repeatable(), call.repeatable().bytes(), call.sample().startNanos);
    }
    return response;
  }

  private static HttpResponse written(Call call, SqlResult result, QueryMemory memory) {
    Map<String, String> headers = new HashMap<>();
    headers.put("X-Varve-Commit", Long.toString(result.commit()));
    headers.put("X-Varve-Age", result.age().spelled());
    if (result.stale()) {
      headers.put("X-Varve-Stale", "true");
    }
    if (result.partial()) {
      headers.put("X-Varve-Live", "partial");
    }
    if (result.lagging()) {
      headers.put("X-Varve-Lagging", "true");
    }
    if (result.age().rejects()) {
      headers.put("X-Varve-Rejected", "true");
    }
    // What stores lack depends on other tenants' queries.
    if (result.fetched() > 0 && call.tenant() == null) {
      headers.put("X-Varve-Fetched", Long.toString(result.fetched()));
    }
    if (call.layout().names()) {
      headers.put("X-Druid-SQL-Header-Included", "yes");
    }
    if (call.layout().sqlTypes()) {
      headers.put(
          "X-Varve-Keys", Arrays.toString(GroupingKeys.of(result.stages()).stream().toArray()));
    }
    headers.put(QUERY_ID_HEADER, call.caller().queryId());
    HttpResponse response =
        new HttpResponse(
            200,
            call.layout().format().contentType,
            headers,
            ResultWriter.write(
                result.columns(),
                result.rows(),
                call.layout(),
                Times.zone(call.query().zone()),
                memory));
    call.sample().answered(result);

    return response;
  }
}
