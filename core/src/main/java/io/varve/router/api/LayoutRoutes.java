package io.varve.router.api;

import io.varve.base.Futures;
import io.varve.base.VarveException;
import io.varve.cluster.api.StoreApi;
import io.varve.http.Access;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shows the layouts that stores have chosen from a table's queries. */
record LayoutRoutes(CatalogLink catalog, Rpc rpc) {
  private static final Duration WAIT = Duration.ofSeconds(2);

  /** A store that does not answer has an error in place of its layouts. */
  record StoreLayouts(
      String store, @Nullable List<StoreApi.LayoutUse> layouts, @Nullable String error) {}

  void addTo(HttpRoutes routes) {
    routes.add(
        "GET",
        "/v1/tables/{table}/layouts",
        Access.READ,
        request -> catalog.latest().thenCompose(timeline -> show(timeline, request.path("table"))));
  }

  private CompletableFuture<HttpResponse> show(Timeline timeline, String name) {
    long table = timeline.requireTable(name).id();
    List<CompletableFuture<StoreLayouts>> stores =
        StoreApi.stores(timeline).stream().map(store -> ask(store, table)).toList();
    return Futures.allOf(stores)
        .thenApply(_ -> stores.stream().map(CompletableFuture::join).toList())
        .thenApply(all -> HttpResponse.json(Map.of("stores", all)));
  }

  private CompletableFuture<StoreLayouts> ask(Node store, long table) {
    return rpc.call(store.rpc(), StoreApi.LAYOUTS, table, WAIT)
        .thenApply(uses -> new StoreLayouts(store.name(), uses.layouts(), null))
        .exceptionally(failure ->
            new StoreLayouts(store.name(), null, VarveException.of(failure).getMessage()));
  }
}
