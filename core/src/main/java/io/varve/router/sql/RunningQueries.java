package io.varve.router.sql;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The queries that clients gave an id, so that they can cancel them. Several may share one. */
final class RunningQueries {
  private record Running(String id, CompletableFuture<Void> cancellation) {}

  private final Set<Running> running = ConcurrentHashMap.newKeySet();

  /** Lists a query until its answer comes. */
  <T> CompletableFuture<T> track(
      String id, CompletableFuture<Void> cancellation, CompletableFuture<T> answer) {
    Running query = new Running(id, cancellation);
    running.add(query);
    return answer.whenComplete((_, _) -> running.remove(query));
  }

  /** Whether any query had that id. */
  boolean cancel(String id) {
    boolean found = false;
    for (Running query : running) {
      if (query.id().equals(id)) {
        query.cancellation().complete(null);
        found = true;
      }
    }
    return found;
  }
}
