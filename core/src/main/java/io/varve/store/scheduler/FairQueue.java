package io.varve.store.scheduler;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A hierarchical fair queue. At each level of a flow's path, the branch that has used the least
 * time goes next. A branch is forgotten as soon as it has no work. Not safe for several threads.
 */
@SuppressWarnings("ReferenceEquality") // Branches are things, not values.
public final class FairQueue<T> {
  /** The charge where all turns count alike. It is divided among branches, so 1 would be lost. */
  public static final long TURN = 1 << 20;

  /** A name in a path whose time counts several times against that of the names beside it. */
  public interface Priced {
    int price();
  }

  /** A task, and the flow to {@link #charge} for it. */
  public record Turn<T>(T task, Branch<T> flow) {}

  public static final class Branch<T> {
    private final @Nullable Branch<T> parent;
    private final Object name;
    private final long serial;
    private final Map<Object, Branch<T>> children = new HashMap<>(0);
    private final TreeSet<Branch<T>> ready = new TreeSet<>(Branch::compare);
    private final Deque<T> tasks = new ArrayDeque<>(0);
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

    private static int compare(Branch<?> one, Branch<?> other) {
      return one.usedNanos == other.usedNanos
          ? Long.compare(one.serial, other.serial)
          : Long.compare(one.usedNanos, other.usedNanos);
    }
  }

  private final Branch<T> root = new Branch<>(null, "", 0, 0);
  private final long headStartNanos;
  private long serials;

  /** A branch that was idle begins {@code headStartNanos} ahead of those that were busy. */
  public FairQueue(long headStartNanos) {
    this.headStartNanos = headStartNanos;
  }

  int size() {
    return root.waiting;
  }

  /** All paths have the same length. */
  public void add(List<?> path, T task) {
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
    branch.tasks.add(task);
  }

  /** Takes out a task that is waiting. */
  public void remove(List<?> path, T task) {
    Branch<T> branch = Objects.requireNonNull(find(path));
    branch.tasks.remove(task);
    root.waiting--;
    for (Branch<T> parent = branch.parent; parent != null; parent = branch.parent) {
      if (--branch.waiting == 0) {
        parent.ready.remove(branch);
        if (branch.running == 0) {
          parent.children.remove(branch.name);
        }
      }
      branch = parent;
    }
  }

  /** How many tasks wait at the end of a path, or how many branches do at the end of its start. */
  public int breadth(List<?> path) {
    Branch<T> branch = find(path);
    return branch == null ? 0 : branch.ready.size() + branch.tasks.size();
  }

  private @Nullable Branch<T> find(List<?> path) {
    Branch<T> branch = root;
    for (int i = 0; i < path.size() && branch != null; i++) {
      branch = branch.children.get(path.get(i));
    }
    return branch;
  }

  public @Nullable Turn<T> poll() {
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
    return new Turn<>(branch.tasks.remove(), branch);
  }

  /** Ends a turn. */
  public void charge(Turn<T> turn, long nanos) {
    Branch<T> branch = turn.flow;
    for (Branch<T> parent = branch.parent; parent != null; parent = branch.parent) {
      long cost = branch.name instanceof Priced priced ? nanos * priced.price() : nanos;
      parent.levelNanos += cost / parent.children.size();
      boolean ready = branch.waiting > 0 && parent.ready.remove(branch);
      branch.usedNanos += cost;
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
