package io.varve.router.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.Completeness;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes, lists and deletes named snapshots. */
record SnapshotRoutes(CatalogLink catalog, UnreadRecords unread) {
  private record PutRequest(
      @Nullable List<@Nullable String> tables,
      @Nullable Boolean caughtUp,
      @Nullable String interval,
      @Nullable String completeThrough,
      @Nullable List<@Nullable String> accept) {
    @Nullable Completeness completeness() {
      if (accept != null && (completeThrough == null || accept.contains(null))) {
        throw VarveException.badInput(
            "'accept' must list names of gaps, and needs 'completeThrough'");
      }
      return completeThrough == null
          ? null
          : new Completeness(
              Intervals.time(completeThrough, "completeThrough"),
              accept == null ? List.of() : accept.stream().map(String::valueOf).toList(),
              Boolean.FALSE.equals(caughtUp));
    }

    @Nullable List<String> sortedTables() {
      if (tables != null && (tables.isEmpty() || tables.contains(null))) {
        throw VarveException.badInput("'tables' must list names. Leave it out to keep all tables");
      }
      return tables == null
          ? null
          : tables.stream().map(String::valueOf).distinct().sorted().toList();
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private record SnapshotView(
      String name,
      long commit,
      @Nullable String at,
      @Nullable List<String> tables,
      @Nullable String interval,
      @Nullable String completeThrough,
      List<String> accepted,
      Map<String, Map<String, Map<Integer, Long>>> offsets) {
    static SnapshotView of(NamedSnapshot snapshot) {
      Completeness complete = snapshot.complete();
      Map<String, Map<String, Map<Integer, Long>>> offsets = new TreeMap<>();
      snapshot.originsByTable().forEach((table, origins) -> offsets.put(table, origins.offsets()));
      offsets.values().removeIf(Map::isEmpty);
      return new SnapshotView(
          snapshot.name(),
          snapshot.commit(),
          JobView.time(snapshot.millis()),
          snapshot.tables(),
          snapshot.interval() == null ? null : snapshot.interval().toString(),
          complete == null ? null : Instant.ofEpochMilli(complete.through()).toString(),
          complete == null ? List.of() : complete.accept(),
          offsets);
    }
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/v1/snapshots", Access.READ, _ -> list());
    routes.add("PUT", "/v1/snapshots/{name}", Access.WRITE, this::put);
    routes.addWithoutBody(
        "DELETE",
        "/v1/snapshots/{name}",
        Access.ADMIN,
        request -> write(new Command.DropSnapshot(CatalogLink.newRequest(), request.path("name"))));
  }

  private CompletableFuture<HttpResponse> list() {
    return catalog
        .metadata()
        .snapshots()
        .thenApply(all -> all.snapshots().stream().map(SnapshotView::of).toList())
        .thenApply(snapshots -> HttpResponse.json(Map.of("snapshots", snapshots)));
  }

  CompletableFuture<HttpResponse> put(HttpRequest request) {
    PutRequest asked = request.json(PutRequest.class);
    var put =
        new Command.PutSnapshot(
            CatalogLink.newRequest(),
            request.path("name"),
            asked.sortedTables(),
            asked.interval() == null ? null : Intervals.parse(asked.interval()),
            asked.completeness());
    if (Boolean.FALSE.equals(asked.caughtUp())) {
      return write(put);
    }
    // A repeat answers with the first commit, whatever streams have come to since.
    // Without a quorum the list comes from object storage, so the leader is asked beside it.
    CompletableFuture<NamedSnapshot.All> known = catalog.metadata().snapshots();
    return catalog
        .latest()
        .thenCompose(_ -> known)
        .thenCompose(all ->
            all.snapshots().stream().anyMatch(each -> each.name().equals(put.name()))
                ? write(put)
                : catchUp(put.tables()).thenCompose(tables -> write(put.meantFor(tables))));
  }

  /** Gives the tables that have caught up. */
  private CompletableFuture<List<TableView>> catchUp(@Nullable List<String> names) {
    return catalog
        .latest()
        .thenApply(timeline ->
            names == null ? timeline.tables() : names.stream().map(timeline::requireTable).toList())
        .thenCompose(tables -> requireCaughtUp(tables).thenApply(_ -> tables));
  }

  private CompletableFuture<?> requireCaughtUp(List<TableView> tables) {
    return unread
        .awaitAll(tables)
        .thenAccept(found ->
            found.ifPresent(behind -> {
              throw new VarveException(
                  ErrorCode.UNAVAILABLE,
                  "No snapshot was taken, since it would lack rows. %s Try again, leave that table out of \"tables\", or give \"caughtUp\": false to take the rows as they are."
                      .formatted(behind.why()));
            }));
  }

  private CompletableFuture<HttpResponse> write(Command command) {
    return catalog.write(command).thenApply(commit -> HttpResponse.json(Map.of("commit", commit)));
  }
}
