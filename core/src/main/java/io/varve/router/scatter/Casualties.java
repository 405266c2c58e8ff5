package io.varve.router.scatter;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.SuspectApi.SuspectScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The stores that one query has lost after they had said that their heaps were filling under it.
 * One such loss may be any crash. A second, over the same shards, ends the query.
 */
final class Casualties {
  private final Set<SuspectScan> suspects;
  private final List<Leg> lost = new ArrayList<>(0);

  Casualties(Set<SuspectScan> suspects) {
    this.suspects = suspects;
  }

  /** Throws if the query must go to no further store. */
  synchronized void note(Leg leg, long scan, VarveException failure) {
    if (!leg.store().wasLostBy(failure)
        || !suspects.contains(new SuspectScan(leg.store().name, scan))) {
      return;
    }
    for (Leg earlier : lost) {
      if (!earlier.store().name.equals(leg.store().name)
          && (earlier.range().slots() & leg.range().slots()) != 0
          && (earlier.range().stripes() & leg.range().stripes()) != 0) {
        throw new VarveException(
            ErrorCode.TOO_LARGE,
            "The heaps of %s and %s filled while they ran this query, and both were lost. So it is sent to no other store. See their logs before you repeat it."
                .formatted(earlier.store().name, leg.store().name));
      }
    }
    lost.add(leg);
  }
}
