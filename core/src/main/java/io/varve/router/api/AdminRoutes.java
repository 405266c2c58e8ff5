package io.varve.router.api;

import io.varve.http.Access;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.command.Command;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Tells the catalog what only an operator can know. */
record AdminRoutes(CatalogLink catalog) {
  void addTo(HttpRoutes routes) {
    routes.addWithoutBody(
        "DELETE",
        "/v1/nodes/{name}",
        Access.ADMIN,
        request -> write(new Command.ForgetNode(CatalogLink.newRequest(), request.path("name"))));
    routes.addWithoutBody(
        "POST",
        "/v1/clock/accept",
        Access.ADMIN,
        _ -> write(new Command.AcceptCalendar(System.currentTimeMillis())));
  }

  private CompletableFuture<HttpResponse> write(Command command) {
    return catalog.write(command).thenApply(commit -> HttpResponse.json(Map.of("commit", commit)));
  }
}
