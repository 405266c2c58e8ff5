package io.varve.meta.placement;

import io.varve.base.Clock;
import io.varve.cluster.api.StoreApi;
import io.varve.timeline.Assignment;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Decides which stores count as holders of shards. A lost one does for a while. */
final class Members {
  /** A lost store will often be back, and moving its shards costs every other store. */
  private static final Duration GRACE = Duration.ofSeconds(45);

  /**
   * The grace while a replace runs. A store that takes shards then must fetch both versions, and
   * every append that the replace keeps from being merged.
   */
  private static final Duration GRACE_DURING_A_REPLACE = Duration.ofSeconds(105);

  /**
   * The grace when several are lost, counted from the latest coming or going. Stores that stopped
   * together come back one by one, and the first must not be given everything.
   */
  private static final Duration GRACE_FOR_SEVERAL = Duration.ofSeconds(2);

  private final Clock clock;
  private final Map<String, Long> seenNanos = new HashMap<>();
  private final Set<String> drained = new TreeSet<>();
  private List<Node> present = List.of();
  private long changedNanos;

  Members(Clock clock) {
    this.clock = clock;
    changedNanos = clock.nanos();
  }

  /** The names of the stores that are to hold shards. */
  Set<String> at(Timeline timeline) {
    long now = clock.nanos();
    List<Node> stores = StoreApi.stores(timeline);
    if (!stores.equals(present)) {
      present = stores;
      changedNanos = now;
    }
    Set<String> lost = new TreeSet<>();
    timeline.placement().stream().map(Assignment::store).forEach(lost::add);
    seenNanos.keySet().retainAll(lost);
    drained.retainAll(lost);
    Set<String> members = new TreeSet<>();
    for (Node store : stores) {
      lost.remove(store.name());
      seenNanos.put(store.name(), now);
      drained.remove(store.name());
      (store.draining() ? drained : members).add(store.name());
    }
    // Without a store that could take shards, all stay where they are.
    boolean nobodyStays = members.isEmpty();
    lost.removeAll(drained);
    boolean hurry = lost.size() > 1 && now - changedNanos >= GRACE_FOR_SEVERAL.toNanos();
    Duration grace = timeline.locks().isEmpty() ? GRACE : GRACE_DURING_A_REPLACE;
    for (String store : lost) {
      if (!hurry && now - seenNanos.computeIfAbsent(store, _ -> now) < grace.toNanos()) {
        members.add(store);
      }
    }
    return nobodyStays ? Set.of() : members;
  }
}
