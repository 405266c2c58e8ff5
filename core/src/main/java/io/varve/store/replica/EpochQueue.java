package io.varve.store.replica;

import io.varve.timeline.Timeline;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The epochs that a store has heard of and not begun to load. Any thread adds, and the loop takes.
 *
 * <p>A store that keeps up takes them all. One that is late skips, and so never loads what came and
 * went in between. A query on several stores needs an epoch that they all have, so they skip to the
 * same ones: of the latest few, the one whose commit has the highest hash.
 */
final class EpochQueue {
  /** So many may come together to a store that is not late. */
  private static final int MAX_IN_TURN = 4;

  private static final int CANDIDATES = 12;

  private final Deque<Timeline> waiting = new ArrayDeque<>();

  synchronized void add(Timeline epoch) {
    waiting.add(epoch);
    if (waiting.size() > CANDIDATES) {
      waiting.removeFirst();
    }
  }

  /** The next epoch to load, or null if none waits. */
  synchronized @Nullable Timeline take() {
    if (waiting.size() > MAX_IN_TURN) {
      long chosen = Collections.max(waiting, Comparator.comparingLong(EpochQueue::rank)).commit();
      waiting.removeIf(epoch -> epoch.commit() < chosen);
    }
    return waiting.poll();
  }

  private static long rank(Timeline epoch) {
    return HashCommon.murmurHash3(epoch.commit());
  }
}
