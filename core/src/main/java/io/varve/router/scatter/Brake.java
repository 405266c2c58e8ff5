package io.varve.router.scatter;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.schema.ShardRange;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether legs may be sent. Every attempt, hedge and repeat passes here, so that being late
 * never makes much more work.
 *
 * <p>Each leg needs room in its shape's {@link Credit} at its store. One that may be scanned twice
 * also needs the {@link RetryBudget}.
 */
final class Brake {
  /** Why legs are sent. */
  enum Reason {
    FIRST,
    /** A store refused or failed, or has gone. It is doing no work for the query. */
    MOVE,
    /** A store lacked the commit or live rows. */
    RESTART,
    /** A store is silent, and may yet answer. */
    HEDGE
  }

  private record Counts(Counter attempts, Counter legs) {}

  private final Stores stores;
  private final RetryBudget budget = new RetryBudget();
  private final Map<Reason, Counts> counts = new EnumMap<>(Reason.class);
  private final Counter hedges;

  Brake(Stores stores, MeterRegistry metrics) {
    this.stores = stores;
    for (Reason reason : Reason.values()) {
      String tag = reason.name().toLowerCase(Locale.ROOT);
      counts.put(
          reason,
          new Counts(
              metrics.counter("varve.query.attempts", "reason", tag),
              metrics.counter("varve.query.legs", "reason", tag)));
    }
    hedges = metrics.counter("varve.query.hedges");
  }

  /**
   * The same legs, or others for the same shards at stores that are ready and have room, or null.
   * The caller must send them. All are judged before any is sent, since a query that one store
   * refused half way through would waste the work of the others.
   */
  @Nullable List<Leg> pass(
      Reason reason,
      ScanPlan plan,
      ShardRange shards,
      List<Leg> wanted,
      Collection<StoreLink> avoided) {
    List<Leg> legs = wanted;
    for (Leg leg : wanted) {
      if (!leg.store().admits(plan.flow())) {
        List<StoreLink> full = stores.withoutRoomFor(plan.flow());
        full.addAll(avoided);
        legs = stores.standIns(shards, leg.store(), plan, full);
        break;
      }
    }
    if (legs == null || (reason == Reason.HEDGE && !budget.allows(legs.size()))) {
      return null;
    }
    if (reason == Reason.FIRST) {
      budget.earn(legs.size());
    } else if (reason == Reason.HEDGE) {
      budget.spend(legs.size());
      hedges.increment();
    }
    Counts counted = Objects.requireNonNull(counts.get(reason));
    counted.attempts.increment();
    counted.legs.increment(legs.size());
    return legs;
  }

  /** If not, there is no need to plan one. */
  boolean mayHedge() {
    return budget.allows(1);
  }

  /**
   * Notes the scans of an attempt that was given up.
   *
   * @return whether the budget covered them. If not, the next attempt must wait for a while.
   */
  boolean absorbs(int wastedLegs) {
    boolean covered = budget.allows(wastedLegs);
    budget.spend(wastedLegs);
    return covered;
  }
}
