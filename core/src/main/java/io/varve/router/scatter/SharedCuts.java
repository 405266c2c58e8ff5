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

  private record Key(long table, List<Leg> legs) {}

  /**
   * A cut suits only its own commit: a task that was idle then may have old rows at a later one.
   */
  private record Agreed(LiveCut cut, long commit, long untilNanos) {}

  private final Clock clock;
  private final Cache<Key, Agreed> cuts =
      Caffeine.newBuilder().maximumSize(MAX_CUTS).executor(Runnable::run).build();

  SharedCuts(Clock clock) {
    this.clock = clock;
  }

  long nanos() {
    return clock.nanos();
  }

  /** A cut that these stores have reached, and that needs no mark on the answer. */
  @Nullable LiveCut find(Plan plan, List<Leg> legs) {
    Agreed agreed = cuts.getIfPresent(new Key(plan.table().id(), legs));
    return agreed != null
            && clock.nanos() - agreed.untilNanos < 0
            && agreed.commit == plan.snapshot().commit()
        ? agreed.cut
        : null;
  }

  void forget(Plan plan, List<Leg> legs) {
    cuts.invalidate(new Key(plan.table().id(), legs));
  }

  /** Offers a cut, unless another is in use. */
  void offer(Plan plan, List<Leg> legs, LiveCut cut, long wholeUntilNanos) {
    if (find(plan, legs) == null) {
      long until =
          Math.min(wholeUntilNanos, clock.nanos() + LivePace.USUAL.chunkPeriod().toNanos());
      cuts.put(new Key(plan.table().id(), legs), new Agreed(cut, plan.snapshot().commit(), until));
    }
  }
}
