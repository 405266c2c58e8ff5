package io.varve.store.scheduler;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A hierarchical fair queue. At each level of a flow's path, the branch that has used the least
 * time goes next. A branch is forgotten as soon as it has no work. Not safe for several threads.
 */
@SuppressWarnings("ReferenceEquality") // Branches are things, not values.
final class FairQueue<T> {
  /** So many started tasks of a flow take turns. The rest wait unstarted, and hold no memory. */
  static final int STARTED_IN_TURN = 8;

  /** A task, and the flow to {@link #charge} for it. */
  record Turn<T>(T task, Branch<T> flow) {}

  static final class Branch<T> {
    private final @Nullable Branch<T> parent;
    private final Object name;
    private final long serial;
    private final Map<Object, Branch<T>> children = new HashMap<>(0);
    private final TreeSet<Branch<T>> ready =
        new TreeSet<>(
            Comparator.<Branch<T>>comparingLong(child -> child.usedNanos)
                .thenComparingLong(child -> child.serial));
    private final Deque<T> started = new ArrayDeque<>(0);
    private final Deque<T> unstarted = new ArrayDeque<>(0);
    private long usedNanos;

    /** What a child would have used by now, had it always had work. */
    private long levelNanos;

    private int waiting;
    private int running;

    private Branch(@Nullable Branch<T> parent, Object name, long serial, long usedNanos) {
      this.parent = parent;
      this.name = name;
      this.serial = serial;
      this.usedNanos = usedNanos;
    }
  }

  private final Branch<T> root = new Branch<>(null, "", 0, 0);
  private final long headStartNanos;
  private long serials;

  /** A branch that was idle begins {@code headStartNanos} ahead of those that were busy. */
  FairQueue(long headStartNanos) {
    this.headStartNanos = headStartNanos;
  }

  int size() {
    return root.waiting;
  }

  /** All paths have the same length. */
  void add(List<?> path, T task, boolean started) {
    Branch<T> branch = root;
    root.waiting++;
    for (Object name : path) {
      Branch<T> parent = branch;
      long earliest = parent.levelNanos - headStartNanos;
      branch =
          parent.children.computeIfAbsent(
              name, _ -> new Branch<>(parent, name, ++serials, earliest));
      if (branch.waiting++ == 0) {
        branch.usedNanos = Math.max(branch.usedNanos, earliest);
        parent.ready.add(branch);
      }
    }
    (started ? branch.started : branch.unstarted).add(task);
  }

  @Nullable Turn<T> poll() {
    if (root.waiting == 0) {
      return null;
    }
    Branch<T> branch = root;
    root.waiting--;
    while (!branch.children.isEmpty()) {
      Branch<T> least = branch.ready.first();
      branch.levelNanos = Math.max(branch.levelNanos, least.usedNanos);
      least.running++;
      if (--least.waiting == 0) {
        branch.ready.pollFirst();
      }
      branch = least;
    }
    while (branch.started.size() < STARTED_IN_TURN && !branch.unstarted.isEmpty()) {
      branch.started.add(branch.unstarted.remove());
    }
    return new Turn<>(branch.started.remove(), branch);
  }

  /** Ends a turn. */
  void charge(Turn<T> turn, long nanos) {
    Branch<T> branch = turn.flow;
    for (Branch<T> parent = branch.parent; parent != null; parent = branch.parent) {
      parent.levelNanos += nanos / parent.children.size();
      boolean ready = branch.waiting > 0 && parent.ready.remove(branch);
      branch.usedNanos += nanos;
      branch.running--;
      if (ready) {
        parent.ready.add(branch);
      } else if (branch.running == 0) {
        parent.children.remove(branch.name);
      }
      branch = parent;
    }
  }
}
