package io.varve.router.scatter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.Clock;
import io.varve.cluster.api.LiveCut;
import io.varve.cluster.api.LivePace;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cuts that stores have lately agreed on. Queries on one commit use the same for up to about as
 * long as a task takes to make a chunk. That spares each a round trip, and lets them share the
 * stores' results for the fresh rows, which otherwise cost the rate of queries times that of
 * events.
 */
final class SharedCuts {
  private static final int MAX_CUTS = 256;

  /**
   * A cut suits only its own commit: a task that was idle then may have old rows at a later one.
   */
  record Key(long table, long commit, List<Leg> legs) {}

  private record Agreed(LiveCut cut, long untilNanos) {}

  private final Clock clock;
  private final LivePace pace;
  private final Cache<Key, Agreed> cuts;

  SharedCuts(Clock clock, LivePace pace) {
    this.clock = clock;
    this.pace = pace;
    // Without expiry, the much used cuts of past commits would keep a new one out.
    cuts =
        Caffeine.newBuilder()
            .maximumSize(MAX_CUTS)
            .ticker(clock::nanos)
            .expireAfterWrite(pace.chunkPeriod())
            .executor(Runnable::run)
            .build();
  }

  long nanos() {
    return clock.nanos();
  }

  /** A cut that these stores have reached, and that needs no mark on the answer. */
  @Nullable LiveCut find(Key key) {
    Agreed agreed = cuts.getIfPresent(key);
    return agreed != null && clock.nanos() - agreed.untilNanos < 0 ? agreed.cut : null;
  }

  void forget(Key key) {
    cuts.invalidate(key);
  }

  /** Offers a cut, unless another is in use. */
  void offer(Key key, LiveCut cut, long wholeUntilNanos) {
    if (find(key) == null) {
      long until = Math.min(wholeUntilNanos, clock.nanos() + pace.chunkPeriod().toNanos());
      cuts.put(key, new Agreed(cut, until));
    }
  }
}
