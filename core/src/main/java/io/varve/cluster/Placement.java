package io.varve.cluster;

import io.varve.schema.Slots;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which stores keep which slots loaded. It affects speed alone: any store can serve any slot.
 *
 * <p>Each slot ranks the stores by a hash of the pair, and goes to the best two that are not full.
 * The ranking keeps most slots where they are when a store joins or leaves, and the cap evens out
 * what hashing so few slots would leave lumpy.
 */
public final class Placement {
  public static final int COPIES = 2;

  private Placement() {}

  /** Each store's slots, by its name. */
  public static Map<String, Long> of(Collection<String> stores) {
    Map<String, Long> slots = new TreeMap<>();
    stores.forEach(store -> slots.put(store, 0L));
    int cap = Math.ceilDiv(Slots.COUNT * COPIES, Math.max(1, slots.size()));
    for (int slot = 0; slot < Slots.COUNT; slot++) {
      Comparator<String> hasRoom =
          Comparator.comparing(store -> Long.bitCount(slots.getOrDefault(store, 0L)) >= cap);
      Comparator<String> bestFirst = hasRoom.thenComparing(rankingOf(slot));
      List<String> candidates = new ArrayList<>(slots.keySet());
      for (int copy = 0; copy < COPIES && !candidates.isEmpty(); copy++) {
        String store = Collections.min(candidates, bestFirst);
        candidates.remove(store);
        slots.merge(store, Slots.only(slot), (held, added) -> held | added);
      }
    }
    return slots;
  }

  private static Comparator<String> rankingOf(int slot) {
    return Comparator.comparingLong(
        store -> HashCommon.murmurHash3((long) store.hashCode() * Slots.COUNT + slot));
  }
}
