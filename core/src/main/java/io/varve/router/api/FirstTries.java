package io.varve.router.api;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Clock;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Repeats;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.RequestKey;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Knows when the requests that cut a table came. If the catalog may not have heard of one, this
 * router stands in for it until it can tell it.
 */
final class FirstTries {
  private static final int MAX_UNLOGGED = 65_536;
  private static final Executor IN_A_SECOND =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, CatalogLink.SLOW);

  /**
   * One try.
   *
   * @param commit the latest that this router had seen as it came
   */
  record Try(@Nullable RequestKey key, long commit, long nanos) {
    boolean isLate() {
      return Clock.SYSTEM.nanos() - nanos > Duration.ofMillis(BackfillCut.STEP_MILLIS).toNanos();
    }
  }

  private final CatalogLink catalog;
  private final Map<RequestKey, Long> unlogged =
      Caffeine.newBuilder().maximumSize(MAX_UNLOGGED).<RequestKey, Long>build().asMap();

  FirstTries(CatalogLink catalog) {
    this.catalog = catalog;
  }

  /**
   * As {@link Repeats#once}.
   *
   * @param firstTriedAt what the client knows of an earlier try
   * @param repeated makes the answer from the commit of that try
   */
  <T> CompletableFuture<T> once(
      @Nullable RequestKey key,
      @Nullable Long firstTriedAt,
      Function<Try, CompletableFuture<T>> work,
      Function<Long, T> repeated) {
    Timeline seen = catalog.feed().current();
    var now = new Try(key, seen == null ? 0 : seen.commit(), Clock.SYSTEM.nanos());
    if (key == null) {
      if (firstTriedAt != null) {
        throw VarveException.badInput("'firstTriedAt' needs a 'backfillId' or a 'requestId'");
      }
      return work.apply(now);
    }
    Long since = earlier(firstTriedAt, unlogged.get(key));
    return Repeats.once(
            catalog.metadata(),
            key,
            since,
            () -> work.apply(now),
            it -> repeated.apply(it.commit()))
        .whenComplete((_, failure) -> {
          if (failure != null && Repeats.invitesARetry(failure)) {
            remember(key, since == null ? now.commit : Math.min(since, now.commit));
          }
        });
  }

  private static @Nullable Long earlier(@Nullable Long one, @Nullable Long other) {
    return one == null || (other != null && other < one) ? other : one;
  }

  private void remember(RequestKey key, long commit) {
    if (unlogged.putIfAbsent(key, commit) == null) {
      log(key, commit);
    }
  }

  private void log(RequestKey key, long commit) {
    var _ =
        catalog
            .metadata()
            .submit(new Command.RecallRequest(key, commit, null))
            .whenComplete((_, failure) -> {
              if (failure == null) {
                unlogged.remove(key);
              } else if (unlogged.containsKey(key)) {
                IN_A_SECOND.execute(() -> log(key, commit));
              }
            });
  }
}
