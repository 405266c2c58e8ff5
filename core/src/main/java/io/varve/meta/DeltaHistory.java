package io.varve.meta;

import io.varve.timeline.Delta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest deltas of one feed. Each is encoded once, when the first follower asks for it. */
final class DeltaHistory {
  /** About 40 s at the highest rate of entries, in which a newcomer can load a snapshot. */
  static final int MAX_DELTAS = 8192;

  /** A delta that becomes its encoding. */
  static final class Item {
    private final long to;
    private Object content;

    private Item(Delta delta) {
      to = delta.to();
      content = delta;
    }

    long to() {
      return to;
    }

    synchronized byte[] encoded() {
      if (content instanceof Delta delta) {
        content = delta.encode();
      }
      return (byte[]) content;
    }
  }

  private final Deque<Item> items = new ArrayDeque<>();
  private long floor = Long.MAX_VALUE;

  void reset(long commit) {
    items.clear();
    floor = commit;
  }

  void add(Delta delta) {
    items.add(new Item(delta));
    if (items.size() > MAX_DELTAS) {
      floor = items.removeFirst().to();
    }
  }

  /** Followers from before this delta must then load the timeline. */
  void forgetThrough(Item last) {
    items.removeIf(item -> item.to() <= last.to());
    floor = Math.max(floor, last.to());
  }

  /**
   * The deltas after a commit and through another, oldest first, or null if some of them are gone.
   */
  @Nullable List<Item> between(long commit, long last) {
    if (commit < floor) {
      return null;
    }
    List<Item> newestFirst = new ArrayList<>();
    for (Item item : items.reversed()) {
      if (item.to() <= commit) {
        break;
      }
      if (item.to() <= last) {
        newestFirst.add(item);
      }
    }
    return newestFirst.reversed();
  }
}
