package io.varve.store.replica;

import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.segment.Segment;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.tail.FreshOrigin;
import io.varve.store.tail.Tail;
import io.varve.timeline.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Moves origins that have waited long for a merge from the tail to their files. */
final class Settler {
  /** A smaller origin costs less in the tail than as a file, so it waits there for its merge. */
  private static final int MIN_SETTLED_ROWS = 1_024;

  /** When merges lag, thousands of small files would slow queries far more than the tail does. */
  private static final int ROUNDS_BEFORE_SETTLING = 60;

  /**
   * Writers wait meanwhile, which usually lets merges make room. An append's file has every slot,
   * and costs far more than waiting.
   */
  private static final int ROUNDS_WHEN_SHORT_OF_ROOM = 10;

  private static final int ROUNDS_WHEN_FULL = 2;

  private final Loop loop;
  private final SegmentCache cache;
  private final Tail tail;
  private final Consumer<Entry> onMoved;
  private boolean settling;

  Settler(Loop loop, SegmentCache cache, Tail tail, Consumer<Entry> onMoved) {
    this.loop = loop;
    this.cache = cache;
    this.tail = tail;
    this.onMoved = onMoved;
  }

  /** One round: loads the files of those that are due, and then retires their copies. */
  void settle() {
    int rounds =
        tail.full()
            ? ROUNDS_WHEN_FULL
            : tail.shortOfRoom() ? ROUNDS_WHEN_SHORT_OF_ROOM : ROUNDS_BEFORE_SETTLING;
    List<FreshOrigin> due = new ArrayList<>();
    for (FreshOrigin copy : tail.copies()) {
      boolean worthIt = copy.rows >= MIN_SETTLED_ROWS || tail.shortOfRoom();
      if (copy.committed != null && worthIt && ++copy.age >= rounds && !copy.settled) {
        due.add(copy);
      }
    }
    if (!settling && !due.isEmpty()) {
      settleTogether(due);
    }
  }

  /** One at a time, each origin would have the blocks that hold its rows copied again. */
  private void settleTogether(List<FreshOrigin> copies) {
    List<Entry> entries =
        copies.stream().map(copy -> Objects.requireNonNull(copy.committed)).toList();
    List<CachedSegment> files =
        entries.stream().map(entry -> cache.hold(entry.stored().file())).toList();
    List<CompletableFuture<Segment>> loads = files.stream().map(cache::load).toList();
    Runnable retire =
        () -> {
          for (int i = 0; i < loads.size(); i++) {
            if (!loads.get(i).isCompletedExceptionally()) {
              copies.get(i).settled = true;
              onMoved.accept(entries.get(i));
            }
          }
          loop.schedule(Arrivals.HOLD, () -> files.forEach(cache::release));
          settling = false;
        };
    settling = true;
    loop.await(Futures.allOf(loads), _ -> retire.run(), _ -> retire.run());
  }
}
