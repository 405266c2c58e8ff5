package io.varve.router.api;

import io.varve.base.ErrorCode;
import io.varve.base.Futures;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.DefinitionChange;
import io.varve.cluster.metadata.Repeats;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.query.sql.SqlPlanner;
import io.varve.schema.TableSchema;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Creates, shows, alters and drops tables. */
record TableRoutes(CatalogLink catalog) {
  private record Changed(String table, long commit) {}

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/v1/tables", Access.TENANT, this::list);
    routes.add("GET", "/v1/tables/{table}?snapshot", Access.TENANT, this::get);
    routes.add("PUT", "/v1/tables/{table}?reopen", Access.ADMIN, this::put);
    routes.add("POST", "/v1/tables/{table}/columns", Access.ADMIN, this::alter);
    routes.addWithoutBody(
        "DELETE", "/v1/tables/{table}", Access.ADMIN, request -> drop(request.path("table")));
    routes.addWithoutBody(
        "DELETE",
        "/v1/tables/{table}/tombstones",
        Access.ADMIN,
        request -> dropTombstones(request.path("table")));
    routes.addWithoutBody(
        "DELETE", "/v1/tables/{table}/archives?interval&reopen", Access.ADMIN, this::dropArchives);
  }

  private CompletableFuture<HttpResponse> list(HttpRequest request) {
    return catalog.show(timeline ->
        Map.of(
            "tables",
            timeline.tables().stream()
                .map(TableView::name)
                .filter(name -> mayRead(request, name))
                .toList()));
  }

  private CompletableFuture<HttpResponse> get(HttpRequest request) {
    String name = request.path("table");
    // To a tenant, another's table is missing in just the way that one which never existed is.
    Function<Timeline, Object> view =
        timeline ->
            TableDefinition.of(
                (mayRead(request, name) ? timeline : Timeline.EMPTY).requireTable(name).schema());
    String snapshot = request.query("snapshot");
    return snapshot == null
        ? catalog.show(view)
        : catalog
            .queries()
            .named(snapshot)
            .thenCombine(catalog.latest(), (past, today) -> past.through(today.views()))
            .thenApply(view)
            .thenApply(HttpResponse::json);
  }

  private static boolean mayRead(HttpRequest request, String table) {
    Tenant tenant = request.tenant();
    return tenant == null || tenant.tables().containsKey(table);
  }

  private CompletableFuture<HttpResponse> put(HttpRequest request) {
    String name = request.path("table");
    TableSchema schema = request.json(TableDefinition.class).toSchema();
    Consumer<@Nullable TableSchema> refuseNewSlips = SqlPlanner.checkTransform(schema);
    boolean reopen = request.queryFlag("reopen");
    Function<Timeline, Command> change =
        timeline -> {
          TableView current = timeline.table(name);
          if (current != null && "*".equals(request.header("If-None-Match"))) {
            throw new VarveException(ErrorCode.CONFLICT, "Table " + name + " exists already");
          }
          refuseNewSlips.accept(current == null ? null : current.schema());
          if (current != null) {
            LeftOut.refuse(current.schema(), schema, request.json(JsonNode.class));
          }
          return new Command.PutTable(CatalogLink.newRequest(), name, schema)
              .reopeningIf(reopen, request.askedBy());
        };
    return put(name, current -> keepsRows(current, schema), change)
        .thenApply(commit -> changed(name, commit));
  }

  /** {@code keepsRows} tells whether streams may go on with the rows of a present definition. */
  CompletableFuture<Long> put(
      String name, Predicate<TableSchema> keepsRows, Function<Timeline, Command> change) {
    return catalog
        .latest()
        .thenCompose(timeline -> {
          var _ = change.apply(timeline); // A request that is refused should pause no stream.
          TableView meant = timeline.table(name);
          return handOverUnless(meant == null || keepsRows.test(meant.schema()), meant)
              .thenCompose(_ -> catalog.define(name, DefinitionChange.onlyOf(meant, change)))
              .thenCompose(commit -> awaitStreams(meant, commit));
        });
  }

  /** A definition from a user has no gaps. */
  private static boolean keepsRows(TableSchema current, TableSchema given) {
    return given.columns().size() == current.liveColumns().size() && given.keepsValuesOf(current);
  }

  private CompletableFuture<HttpResponse> alter(HttpRequest request) {
    String name = request.path("table");
    return alter(name, request.json(ColumnChanges.class), request.askedBy())
        .thenApply(commit -> changed(name, commit));
  }

  CompletableFuture<Long> alter(String name, ColumnChanges asked, String askedBy) {
    RequestKey key = asked.key(name);
    Function<Timeline, Command> change =
        timeline ->
            asked
                .commandFor(timeline.requireTable(name))
                .reopeningIf(asked.reopen(), askedBy)
                .asTryOf(key);
    return catalog
        .latest()
        .thenCompose(timeline ->
            Repeats.once(
                    catalog.metadata(),
                    key,
                    () -> defineOrHandOver(timeline.requireTable(name), change))
                .thenCompose(catalog::observe)
                .thenCompose(commit -> awaitStreams(timeline.table(name), commit)));
  }

  /** Streams pause only for a change that is waiting for nothing else. */
  private CompletableFuture<Long> defineOrHandOver(
      TableView table, Function<Timeline, Command> change) {
    Function<Timeline, Command> meant = DefinitionChange.onlyOf(table, change);
    return new DefinitionChange(catalog.metadata(), catalog.feed(), table.name())
        .attempt(meant)
        .thenCompose(outcome ->
            outcome instanceof Outcome.Refused refused
                    && refused.reason() == Outcome.Reason.NOT_READY
                ? handOverUnless(false, table).thenCompose(_ -> catalog.define(table.name(), meant))
                : catalog.observe(outcome.expect(Outcome.Done.class).commit()));
  }

  /** A table that the request has created has no streams. */
  private CompletableFuture<Long> awaitStreams(@Nullable TableView table, long commit) {
    return table == null
        ? CompletableFuture.completedFuture(commit)
        : catalog
            .waitWhile(table, commit, TableRoutes::mayReadByOldDefinition)
            .thenApply(_ -> commit);
  }

  /** Has the tasks commit what they have shown, if nobody will read it that way again. */
  private CompletableFuture<?> handOverUnless(boolean sameRows, @Nullable TableView table) {
    if (table == null || sameRows) {
      return CompletableFuture.completedFuture(null);
    }
    return Futures.allOf(
        table.streams().stream()
            .map(stream ->
                new Command.HandOver(CatalogLink.newRequest(), table.name(), stream.name())
                    .meantFor(table))
            .map(command ->
                catalog
                    .write(command)
                    .thenCompose(
                        flush -> catalog.waitWhile(table, flush, view -> view.flushing(flush))))
            .toList());
  }

  /** A repeated request changes nothing, but must wait as the first did. */
  private static boolean mayReadByOldDefinition(TableView table) {
    return table.tasks().stream().anyMatch(task -> task.notice() != null);
  }

  private CompletableFuture<HttpResponse> drop(String name) {
    return catalog
        .define(name, _ -> new Command.DropTable(CatalogLink.newRequest(), name))
        .thenApply(commit -> changed(name, commit));
  }

  private CompletableFuture<HttpResponse> dropTombstones(String name) {
    return catalog
        .latest()
        .thenApply(timeline -> timeline.requireTable(name))
        .thenCompose(table ->
            catalog
                .write(new Command.DropTombstones(CatalogLink.newRequest(), name).meantFor(table))
                .thenCompose(commit -> awaitStreams(table, commit)))
        .thenApply(commit -> changed(name, commit));
  }

  private CompletableFuture<HttpResponse> dropArchives(HttpRequest request) {
    String name = request.path("table");
    String interval = request.query("interval");
    if (interval == null) {
      throw VarveException.badInput("'interval' is required: it names the days that are given up");
    }
    var drop = new Command.DropArchives(CatalogLink.newRequest(), name, Intervals.parse(interval));
    return catalog
        .write(drop.reopeningIf(request.queryFlag("reopen"), request.askedBy()))
        .thenApply(commit -> changed(name, commit));
  }

  private static HttpResponse changed(String name, long commit) {
    return HttpResponse.json(new Changed(name, commit));
  }
}
