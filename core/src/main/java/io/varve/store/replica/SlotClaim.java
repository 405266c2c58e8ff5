package io.varve.store.replica;

import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.cluster.Placement;
import io.varve.cluster.StoreApi;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The slots that this store follows: its place among the stores, and after a change also its
 * earlier slots, until the stores that take them over have loaded them.
 */
@SuppressWarnings("ReferenceEquality") // What a snapshot did not change is the same object.
public final class SlotClaim {
  private static final Duration CHECK_EVERY = Duration.ofSeconds(1);

  /**
   * A lost store keeps its slots for one to two of these, since it will often be back, and moving
   * them costs every other store. Each waits a different time, to spread that cost.
   */
  static final Duration GRACE = Duration.ofSeconds(30);

  /**
   * How much longer it keeps them while a replace runs. A store that moves slots then must fetch
   * both versions, and every append that the replace keeps from being merged.
   */
  private static final Duration GRACE_FOR_A_REPLACE = Duration.ofSeconds(60);

  private final Loop loop;
  private final Rpc rpc;
  private final String self;
  private final CompletableFuture<Void> handedOver = new CompletableFuture<>();
  private List<Node> nodes = List.of();
  private Map<String, Long> placement = Map.of();
  private long slots;
  private boolean draining;
  private boolean replacing;
  private @Nullable String lost;
  private long lostUntilNanos;

  public SlotClaim(Loop loop, Rpc rpc, String self) {
    this.loop = loop;
    this.rpc = rpc;
    this.self = self;
  }

  boolean draining() {
    return draining;
  }

  /** Ends when other stores have loaded this one's slots, once the timeline shows it draining. */
  public CompletableFuture<Void> handedOver() {
    return handedOver;
  }

  long slotsAt(Timeline timeline) {
    replacing = !timeline.locks().isEmpty();
    boolean givenUp = lost != null && graceIsOver();
    if (timeline.nodes() != nodes || placement.isEmpty() || givenUp) {
      nodes = timeline.nodes();
      place(StoreApi.stores(timeline));
    }
    return slots;
  }

  private void place(List<Node> stores) {
    // Without a session, as when there is no quorum, it still takes its place.
    Set<String> names = new TreeSet<>(Set.of(self));
    stores.forEach(store -> names.add(store.name()));
    stores.stream().filter(Node::draining).forEach(store -> names.remove(store.name()));
    draining = !names.contains(self);
    lost = stillAwaited(stores);
    if (lost != null) {
      names.add(lost);
    }
    if (!names.isEmpty() && names.equals(placement.keySet())) {
      return;
    }
    Map<String, Long> next = Placement.of(names);
    if (next.equals(placement)) {
      return;
    }
    placement = next;
    slots |= next.getOrDefault(self, 0L);
    if (draining || slots != next.getOrDefault(self, 0L)) {
      letGoWhenWarm(next, stores.stream().filter(store -> names.contains(store.name())).toList());
    }
  }

  /** The one store that has gone without draining, while its slots' other copies will do. */
  private @Nullable String stillAwaited(List<Node> stores) {
    Set<String> gone = new TreeSet<>(placement.keySet());
    gone.remove(self);
    stores.forEach(store -> gone.remove(store.name()));
    if (gone.size() != 1) {
      return null;
    }
    String name = gone.iterator().next();
    if (!name.equals(lost)) {
      long extra = Math.floorMod(HashCommon.murmurHash3((long) self.hashCode()), GRACE.toNanos());
      lostUntilNanos = loop.nanos() + GRACE.toNanos() + extra;
    }
    return graceIsOver() ? null : name;
  }

  private boolean graceIsOver() {
    return loop.nanos() - lostUntilNanos >= (replacing ? GRACE_FOR_A_REPLACE.toNanos() : 0);
  }

  private void letGoWhenWarm(Map<String, Long> awaited, List<Node> stores) {
    if (awaited != placement) {
      return;
    }
    List<CompletableFuture<Boolean>> answers =
        stores.stream()
            .map(store -> isWarm(store, awaited.getOrDefault(store.name(), 0L)))
            .toList();
    Runnable again = () -> loop.schedule(CHECK_EVERY, () -> letGoWhenWarm(awaited, stores));
    loop.await(
        Futures.allOf(answers).thenApply(_ -> true),
        _ -> {
          if (awaited != placement || !answers.stream().allMatch(CompletableFuture::join)) {
            again.run();
          } else if (draining) {
            handedOver.complete(null);
          } else {
            slots = awaited.getOrDefault(self, 0L);
          }
        },
        _ -> again.run());
  }

  private CompletableFuture<Boolean> isWarm(Node store, long itsSlots) {
    return rpc.call(store.rpc(), StoreApi.STATUS, StoreApi.Watch.AT_ONCE, CHECK_EVERY)
        .thenApply(status -> (itsSlots & ~status.warmSlots()) == 0);
  }
}
