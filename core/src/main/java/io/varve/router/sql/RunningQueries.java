package io.varve.router.sql;

import io.varve.base.Tenant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The queries that clients gave an id, so that they can cancel them. Several may share one. */
final class RunningQueries {
  private record Running(String id, @Nullable Tenant tenant, CompletableFuture<Void> cancellation) {
    boolean yieldsTo(@Nullable Tenant caller) {
      return caller == null || (tenant != null && tenant.name().equals(caller.name()));
    }
  }

  private final Set<Running> running = ConcurrentHashMap.newKeySet();

  /** Lists a query until its answer comes. */
  <T> CompletableFuture<T> track(
      String id,
      @Nullable Tenant tenant,
      CompletableFuture<Void> cancellation,
      CompletableFuture<T> answer) {
    Running query = new Running(id, tenant, cancellation);
    running.add(query);
    return answer.whenComplete((_, _) -> running.remove(query));
  }

  /** Whether any query had that id. A tenant finds only its own. */
  boolean cancel(String id, @Nullable Tenant caller) {
    boolean found = false;
    for (Running query : running) {
      if (query.id().equals(id) && query.yieldsTo(caller)) {
        query.cancellation().complete(null);
        found = true;
      }
    }
    return found;
  }
}
