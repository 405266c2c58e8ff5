package io.varve.router.scatter;

import io.varve.router.scatter.StoreLink.Health;
import io.varve.schema.ShardRange;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Divides one attempt's slots among few and good stores, so that each shard is in exactly one leg.
 *
 * @param fetching whether stores lack room for what is read. Each slot then keeps to one of its
 *     copies, so that its pages are cached once.
 */
@SuppressWarnings("ReferenceEquality") // A link is a thing, not a value.
record Routing(
    List<StoreLink> links, ScanPlan plan, Collection<StoreLink> avoided, boolean fetching) {
  /** The ways to choose more legs than this by load are too many for results to be cached. */
  private static final int MAX_LEGS_BY_LOAD = 2;

  /** A store straggles with more than so many calls waiting, beyond twice the others' mean. */
  private static final int STRAGGLER_CALLS = 3;

  /** While stores are fetching, a slot leaves its copy only if that has so many more legs. */
  private static final int LEGS_TO_LEAVE = 64;

  /** Gives null if all stores are to be avoided. */
  @Nullable List<Leg> legsFor(long slots) {
    long split = 0;
    for (StoreLink link : links) {
      split |= slots & link.status().holding().at(plan.commit()).splitSlots();
    }
    List<Leg> parts = new ArrayList<>(0);
    long whole = slots;
    for (long left = split; left != 0; left &= left - 1) {
      long slot = Long.lowestOneBit(left);
      List<Leg> cover = cover(ShardRange.whole(slot));
      if (cover.size() > 1) {
        parts.addAll(cover);
        whole &= ~slot;
      }
    }
    List<Leg> legs = wholeSlots(whole);
    if (legs != null) {
      legs.addAll(parts);
    }
    return legs;
  }

  /** The same for one leg's shards. */
  @Nullable List<Leg> legsFor(ShardRange range) {
    List<Leg> legs = range.isWhole() ? legsFor(range.slots()) : cover(range);
    return legs == null || legs.isEmpty() ? null : legs;
  }

  /** The best store for a run of one slot's stripes, or those for its halves if they are better. */
  private List<Leg> cover(ShardRange range) {
    Leg one = leastBusy(range);
    int lower = ShardRange.lowerHalf(range.stripes());
    if (one == null || lower == 0 || one.drawbacks(plan) == 0) {
      return one == null ? List.of() : List.of(one);
    }
    List<Leg> halves = new ArrayList<>(cover(new ShardRange(range.slots(), lower)));
    halves.addAll(cover(new ShardRange(range.slots(), ShardRange.upperHalf(range.stripes()))));
    int toBeat = one.drawbacks(plan);
    boolean better =
        halves.stream().allMatch(leg -> leg.drawbacks(plan) < toBeat)
            && halves.stream().mapToInt(leg -> leg.range().stripes()).sum() == range.stripes();
    return better ? halves : List.of(one);
  }

  private @Nullable List<Leg> wholeSlots(long slots) {
    List<Leg> few = fetching && Long.bitCount(slots) > 1 ? null : byLoad(slots, MAX_LEGS_BY_LOAD);
    List<Leg> legs = few != null ? few : spread(slots);
    return legs != null ? legs : byLoad(slots, Integer.MAX_VALUE);
  }

  /** Gives the least busy store of a slot all that it can take, and so on with what is left. */
  private @Nullable List<Leg> byLoad(long slots, int maxLegs) {
    List<Leg> legs = new ArrayList<>(1);
    for (long left = slots; left != 0; left &= ~legs.getLast().range().slots()) {
      Leg leg = bestFor(left);
      if (leg == null || legs.size() == maxLegs) {
        return null;
      }
      legs.add(leg.followed(plan.commit()) ? leg : join(leg, legs));
    }
    return legs;
  }

  private @Nullable Leg leastBusy(ShardRange range) {
    long slot = range.slots();
    Leg usual = fetching ? best(range, link -> link.rankFor(slot)) : null;
    return usual == null
        ? best(range, link -> link.load() + link.handicapFor(slot))
        : best(range, link -> link.outstanding() + (link == usual.store() ? 0 : LEGS_TO_LEAVE));
  }

  private @Nullable Leg bestFor(long left) {
    long slot = Long.lowestOneBit(left);
    Leg best = leastBusy(ShardRange.whole(slot));
    if (best == null || left == slot || !best.followed(plan.commit())) {
      return best;
    }
    var holding = best.store().status().holding();
    long followed = holding.at(plan.commit()).slotsOf(Shards.ALL_STRIPES);
    long warm = followed & holding.warm().slotsOf(Shards.ALL_STRIPES);
    long held = (warm & slot) != 0 ? warm : followed;
    return new Leg(best.store(), ShardRange.whole(slot | (left & held)));
  }

  /**
   * Gives each slot to the store that it prefers, whatever the load. The stores then get like
   * shares, and the same slots every time, without which their cached results would be no use. Only
   * stragglers are passed over. It gives null unless every slot has a store that follows it.
   */
  private @Nullable List<Leg> spread(long slots) {
    List<Leg> legs = new ArrayList<>();
    List<StoreLink> stragglers = stragglers();
    long rest = plan.slots() == Slots.ALL ? slots : coverWithFew(slots, stragglers, legs);
    for (long left = rest; left != 0; left &= left - 1) {
      long slot = Long.lowestOneBit(left);
      Leg leg =
          best(
              ShardRange.whole(slot),
              link -> link.rankFor(slot) / 2 + (stragglers.contains(link) ? 1 << 30 : 0));
      if (leg == null || !leg.followed(plan.commit())) {
        return null;
      }
      legs.add(join(leg, legs));
    }
    return legs;
  }

  /**
   * A leg with a few of a list's keys costs little more than an empty one. So the store that has
   * most of the slots takes them, and so on. It gives those that no near and good store has.
   */
  private long coverWithFew(long slots, List<StoreLink> stragglers, List<Leg> legs) {

    List<StoreLink> good = new ArrayList<>(links);
    good.removeIf(link -> link.far || stragglers.contains(link) || avoided.contains(link));
    long[] ready = good.stream().mapToLong(this::readySlots).toArray();
    long left = slots;
    while (left != 0) {
      int best = -1;
      long bestRank = 0;
      for (int i = 0; i < ready.length; i++) {
        long rank =
            ((long) Long.bitCount(ready[i] & left) << Integer.SIZE) - good.get(i).rankFor(left);
        if (rank > bestRank) {
          best = i;
          bestRank = rank;
        }
      }
      if (best < 0) {
        break;
      }
      legs.add(new Leg(good.get(best), ShardRange.whole(ready[best] & left)));
      left &= ~ready[best];
    }
    return left;
  }

  /** The whole slots for which a store has no {@link Leg#drawbacks}. */
  private long readySlots(StoreLink link) {
    var holding = link.status().holding();
    long slots =
        holding.at(plan.commit()).slotsOf(Shards.ALL_STRIPES)
            & holding.warm().slotsOf(Shards.ALL_STRIPES);
    return new Leg(link, ShardRange.whole(slots)).drawbacks(plan) == 0 ? slots : 0;
  }

  /**
   * The stores that have far more legs in flight than the others. Passed over for as long as that
   * lasts, each gets as many wide queries as it can answer.
   */
  private List<StoreLink> stragglers() {
    int all = 0;
    int others = -1;
    for (StoreLink link : links) {
      if (link.health() == Health.ANSWERING) {
        all += link.outstanding();
        others++;
      }
    }
    List<StoreLink> stragglers = new ArrayList<>(0);
    for (StoreLink link : links) {
      int waiting = link.outstanding();
      if ((waiting - STRAGGLER_CALLS) * others > 2 * (all - waiting)) {
        stragglers.add(link);
      }
    }
    return stragglers;
  }

  /** Takes in the store's earlier leg of the same kind: each costs a scan, or an ad hoc image. */
  private Leg join(Leg leg, List<Leg> legs) {
    for (int i = 0; i < legs.size(); i++) {
      if (legs.get(i).store() == leg.store()
          && legs.get(i).followed(plan.commit()) == leg.followed(plan.commit())) {
        long slots = leg.range().slots() | legs.remove(i).range().slots();
        return new Leg(leg.store(), ShardRange.whole(slots));
      }
    }
    return leg;
  }

  /** Of the stores with the fewest drawbacks, the one with the lowest cost. */
  private @Nullable Leg best(ShardRange range, ToIntFunction<StoreLink> cost) {
    Leg best = null;
    long bestRank = Long.MAX_VALUE;
    for (StoreLink link : links) {
      Leg leg = new Leg(link, range);
      long rank = ((long) leg.drawbacks(plan) << Integer.SIZE) + cost.applyAsInt(link);
      if (rank < bestRank && !avoided.contains(link)) {
        best = leg;
        bestRank = rank;
      }
    }
    return best;
  }
}
