package io.varve.meta.placement;

import static java.util.Objects.requireNonNull;

import io.varve.schema.ShardRange;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Improves a placement by small steps, so that most shards stay where they are. It moves whole
 * slots while that helps, and halves a slot by stripes only when it is too heavy for one store:
 * each part of a slot costs the queries on its keys another request. Keeping copies in different
 * zones comes before even loads.
 */
final class Planner {
  /** A step must take this share of the mean load off the busier of two stores. */
  private static final double LEAST_STEP = 0.02;

  /** Parts are swapped or halved only for a store with more than this times the mean load. */
  private static final double TOLERATED = 1.15;

  /** A slot is joined again once it weighs less than this share of the mean load. */
  private static final double JOIN_BELOW = 0.5;

  /** Some stripes of one slot, and the stores that hold them. */
  private static final class Part {
    final int slot;
    final Set<String> holders = new TreeSet<>();
    int stripes;

    Part(int slot, int stripes) {
      this.slot = slot;
      this.stripes = stripes;
    }
  }

  private final double[] weights;
  private final Map<String, Double> loads = new LinkedHashMap<>();
  private final List<Part> parts = new ArrayList<>();
  private final Spread spread;
  private final int copies;
  private final double mean;

  /** The slots that stay where they are while loads are evened out. */
  private long pinned;

  /**
   * @param placement every store that is to hold shards, with those that it holds now
   * @param weights what each slot costs a store that holds all of it
   */
  Planner(Map<String, Shards> placement, double[] weights, Spread spread) {
    this.weights = weights;
    this.spread = spread;
    copies = Math.min(spread.copies(), placement.size());
    placement.keySet().forEach(store -> loads.put(store, 0.0));
    double total = 0;
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      total += weights[slot];
      divide(slot, Shards.ALL_STRIPES, placement);
    }
    mean = total * copies / placement.size();
  }

  /** Finds the largest parts of which each store holds all or nothing. */
  private void divide(int slot, int stripes, Map<String, Shards> placement) {
    if (placement.values().stream()
        .map(shards -> shards.stripesOf(slot) & stripes)
        .anyMatch(held -> held != 0 && held != stripes)) {
      divide(slot, ShardRange.lowerHalf(stripes), placement);
      divide(slot, ShardRange.upperHalf(stripes), placement);
      return;
    }
    Part part = new Part(slot, stripes);
    parts.add(part);
    placement.forEach((store, shards) -> {
      if (shards.contains(Slots.only(slot), stripes)) {
        give(part, store);
      }
    });
  }

  /** Gives every shard exactly its copies in as many zones as there are, the heaviest first. */
  void complete() {
    for (Part part : parts.stream().sorted(byWeight().reversed()).toList()) {
      while (part.holders.size() > copies) {
        take(part, Collections.max(part.holders, byFitness(part)));
      }
      while (part.holders.size() < copies) {
        give(part, Collections.min(without(part), byFitness(part).thenComparing(byHash(part))));
      }
      while (spreadOneCopy(part)) {}
    }
  }

  private boolean spreadOneCopy(Part part) {
    String giver = Collections.max(part.holders, byFitness(part));
    String taker =
        spread.neighbours(giver, part.holders) == 0 ? null : idlestTaker(part, giver, -1);
    if (taker != null) {
      move(part, giver, taker);
    }
    return taker != null;
  }

  /** Hands a store that has come back the parts that its disk still holds. */
  void giveBack(String store, Shards former) {
    for (Part part : parts) {
      if (former.contains(Slots.only(part.slot), part.stripes) && !part.holders.contains(store)) {
        List<String> others = List.copyOf(part.holders);
        give(part, store);
        if (others.size() >= copies) {
          take(part, Collections.max(others, byFitness(part)));
        }
      }
    }
  }

  /** Evens out the loads of a complete placement. */
  void balance(boolean maySplit) {
    joinLightSlots();
    do {
      while (moveOnePart()) {}
    } while (relieveBusiest(maySplit));
  }

  /** The same, by moving only whole parts of other slots than these. */
  void balanceAround(long slots) {
    pinned = slots;
    do {
      while (moveOnePart()) {}
    } while (relieveBusiest(false));
  }

  /** The stores' loads, as multiples of the mean. */
  DoubleSummaryStatistics loads() {
    return loads.values().stream().mapToDouble(load -> load / mean).summaryStatistics();
  }

  SortedMap<String, Shards> placement() {
    SortedMap<String, Shards> placement = new TreeMap<>();
    loads.keySet().forEach(store -> placement.put(store, Shards.NONE));
    for (Part part : parts) {
      Shards shards = Shards.of(Slots.only(part.slot), part.stripes);
      part.holders.forEach(store -> placement.merge(store, shards, Shards::plus));
    }
    return placement;
  }

  private void joinLightSlots() {
    for (Part part : List.copyOf(parts)) {
      if (part.stripes == Shards.ALL_STRIPES || weights[part.slot] >= JOIN_BELOW * mean) {
        continue;
      }
      if (Shards.hasStripe(part.stripes, 0)) {
        resize(part, Shards.ALL_STRIPES);
      } else {
        resize(part, 0);
        parts.remove(part);
      }
    }
  }

  /** Moves the part that helps most, off the busiest store that has one worth moving. */
  private boolean moveOnePart() {
    double least = Collections.min(loads.values());
    for (String giver : loads.keySet().stream().sorted(byLoad().reversed()).toList()) {
      Part best = bestToMove(giver, loadOf(giver) - least);
      if (best != null) {
        move(best, giver, requireNonNull(idlestTaker(best, giver, 0)));
        return true;
      }
    }
    return false;
  }

  private @Nullable Part bestToMove(String giver, double lighterThan) {
    Part best = null;
    double bestGain = 0;
    for (Part part : parts) {
      boolean light = weightOf(part) < lighterThan - LEAST_STEP * mean;
      String taker = light && mayGive(giver, part) ? idlestTaker(part, giver, 0) : null;
      if (taker != null && !wouldHoard(part, giver, taker)) {
        double spare = loadOf(giver) - loadOf(taker) - weightOf(part);
        double gain = Math.min(weightOf(part), spare);
        if (spare > LEAST_STEP * mean && gain > bestGain) {
          best = part;
          bestGain = gain;
        }
      }
    }
    return best;
  }

  private boolean mayGive(String store, Part part) {
    return part.holders.contains(store) && !Slots.contains(pinned, part.slot);
  }

  /** Slots that no table's group lies at weigh next to nothing, but only until a table widens. */
  private boolean wouldHoard(Part part, String giver, String taker) {
    return weightOf(part) < LEAST_STEP * mean / 2 && partsOf(taker) + 1 >= partsOf(giver);
  }

  private long partsOf(String store) {
    return parts.stream().filter(part -> part.holders.contains(store)).count();
  }

  /** For a store that stays well above the mean, although none of its parts fits elsewhere. */
  private boolean relieveBusiest(boolean maySplit) {
    String busiest = Collections.max(loads.keySet(), byLoad());
    return loadOf(busiest) > TOLERATED * mean
        && (swapOnePart(busiest) || (maySplit && splitOnePart(busiest)));
  }

  private boolean swapOnePart(String busiest) {
    for (Part heavy : parts.stream().filter(part -> mayGive(busiest, part)).toList()) {
      for (Part light : parts) {
        double relief = weightOf(heavy) - weightOf(light);
        if (relief <= LEAST_STEP * mean || light.holders.contains(busiest)) {
          continue;
        }
        for (String other : light.holders) {
          if (mayGive(other, light)
              && !heavy.holders.contains(other)
              && loadOf(other) + relief < loadOf(busiest) - LEAST_STEP * mean
              && spread.crowdingOfMove(heavy.holders, busiest, other) <= 0
              && spread.crowdingOfMove(light.holders, other, busiest) <= 0) {
            move(heavy, busiest, other);
            move(light, other, busiest);
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean splitOnePart(String busiest) {
    Part heaviest =
        parts.stream()
            .filter(part -> part.holders.contains(busiest) && Integer.bitCount(part.stripes) > 1)
            .max(byWeight())
            .orElse(null);
    if (heaviest == null || weightOf(heaviest) < JOIN_BELOW * mean) {
      return false;
    }
    Part upper = new Part(heaviest.slot, ShardRange.upperHalf(heaviest.stripes));
    resize(heaviest, ShardRange.lowerHalf(heaviest.stripes));
    parts.add(upper);
    heaviest.holders.forEach(store -> give(upper, store));
    return true;
  }

  private @Nullable String idlestTaker(Part part, String giver, int mostCrowding) {
    return without(part).stream()
        .filter(store -> spread.crowdingOfMove(part.holders, giver, store) <= mostCrowding)
        .min(byLoad().thenComparing(byHash(part)))
        .orElse(null);
  }

  private List<String> without(Part part) {
    return loads.keySet().stream().filter(store -> !part.holders.contains(store)).toList();
  }

  /** The store that suits a part best comes first. */
  private Comparator<String> byFitness(Part part) {
    return Comparator.<String>comparingInt(store -> spread.neighbours(store, part.holders))
        .thenComparing(byLoad());
  }

  /** Ties go by hash, so that stores do not pair up and a lost one's queries go to many others. */
  private static Comparator<String> byHash(Part part) {
    return Comparator.comparingInt(
        store -> HashCommon.mix(store.hashCode() * Slots.COUNT + part.slot));
  }

  private void resize(Part part, int stripes) {
    List<String> holders = List.copyOf(part.holders);
    holders.forEach(store -> take(part, store));
    part.stripes = stripes;
    holders.forEach(store -> give(part, store));
  }

  private void move(Part part, String from, String to) {
    take(part, from);
    give(part, to);
  }

  private void give(Part part, String store) {
    part.holders.add(store);
    loads.merge(store, weightOf(part), Double::sum);
  }

  private void take(Part part, String store) {
    part.holders.remove(store);
    loads.merge(store, -weightOf(part), Double::sum);
  }

  private double weightOf(Part part) {
    return weights[part.slot] * Integer.bitCount(part.stripes) / Shards.STRIPES;
  }

  private double loadOf(String store) {
    return loads.getOrDefault(store, 0.0);
  }

  private Comparator<String> byLoad() {
    return Comparator.comparingDouble(this::loadOf);
  }

  private Comparator<Part> byWeight() {
    return Comparator.comparingDouble(this::weightOf);
  }
}
