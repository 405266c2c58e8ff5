package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.query.exec.QueryMemory;
import io.varve.query.function.Times;
import io.varve.query.sql.parse.DdlParser;
import io.varve.query.sql.parse.SqlQuery;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Runs and cancels queries over HTTP. */
final class QueryEndpoint {
  static final String QUERY_ID_HEADER = "X-Druid-SQL-Query-Id";

  private final Statements statements;
  private final QueryMetrics metrics;
  private final HttpRoutes routes;
  private final RecentTraffic<QueryCopies.Asked> recent;
  private final RunningQueries running = new RunningQueries();

  QueryEndpoint(
      Statements statements,
      QueryMetrics metrics,
      HttpRoutes routes,
      RecentTraffic<QueryCopies.Asked> recent) {
    this.statements = statements;
    this.recent = recent;
    this.metrics = metrics;
    this.routes = routes;
  }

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
    SqlQuery query = request.toQuery(System.currentTimeMillis());
    ResultWriter.Layout layout = request.layout();
    boolean defines = DdlParser.takes(query.sql());
    boolean named = !defines && context.queryId() != null;
    CompletableFuture<Void> cancellation = named ? http.abandoned().copy() : http.abandoned();
    var call =
        new Statements.Call(
            query,
            context,
            defines ? request.givenRequestId() : null,
            http.grant(),
            id,
            cancellation,
            null);
    QueryCopies.Asked repeatable =
        defines || call.options().readsThePast() ? null : QueryCopies.Asked.of(http);
    CompletableFuture<HttpResponse> response =
        statements.run(
            call,
            sample,
            request::checkAsWrite,
            (result, memory) -> {
              HttpResponse written = written(call, layout, result, memory);
              if (repeatable != null) {
                recent.add(repeatable, repeatable.bytes(), sample.startNanos);
              }
              return written;
            });
    return named ? running.track(id, http.tenant(), cancellation, response) : response;
  }

  /** Nobody can cancel by this id, so it need not be secret, and a secure one would take a lock. */
  static String newQueryId() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private static HttpResponse written(
      Statements.Call call, ResultWriter.Layout layout, SqlResult result, QueryMemory memory) {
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
    if (result.fetched() > 0 && call.grant().tenant() == null) {
      headers.put("X-Varve-Fetched", Long.toString(result.fetched()));
    }
    if (layout.names()) {
      headers.put("X-Druid-SQL-Header-Included", "yes");
    }
    if (layout.sqlTypes()) {
      headers.put(
          "X-Varve-Keys", Arrays.toString(GroupingKeys.of(result.stages()).stream().toArray()));
    }
    headers.put(QUERY_ID_HEADER, call.id());
    return new HttpResponse(
        200,
        layout.format().contentType,
        headers,
        ResultWriter.write(
            result.columns(), result.rows(), layout, Times.zone(call.query().zone()), memory));
  }
}
