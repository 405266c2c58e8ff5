package io.varve.store.scan;

import io.varve.base.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * Shares some threads' time equally among the shapes of query that want it.
 *
 * <p>When there is too much to do, only the shapes that ask for more than their share build a
 * queue, and those are the ones that routers then refuse. In one queue for all, a light query would
 * wait for a slice of every heavy one, and its client's other queries behind it.
 */
public final class FairTurns {
  /** So many scans of a shape take turns. The rest wait unstarted, and so hold no memory. */
  static final int SCANS_IN_TURN = 8;

  private static final class Line {
    final int shape;
    final Deque<Runnable> inTurn = new ArrayDeque<>();
    final Deque<Runnable> unstarted = new ArrayDeque<>();
    int running;
    long usedNanos;

    Line(int shape, long usedNanos) {
      this.shape = shape;
      this.usedNanos = usedNanos;
    }

    boolean waiting() {
      return !inTurn.isEmpty() || !unstarted.isEmpty();
    }

    Runnable take() {
      while (inTurn.size() < SCANS_IN_TURN && !unstarted.isEmpty()) {
        inTurn.add(unstarted.remove());
      }
      running++;
      return inTurn.remove();
    }
  }

  private record Turn(Line line, Runnable task) {}

  private final Clock clock;
  private final Executor threads;
  private final Map<Integer, Line> lines = new LinkedHashMap<>();

  /** Where a shape that was idle joins in: level with the one that is next, and not far behind. */
  private long levelNanos;

  public FairTurns(Clock clock, Executor threads) {
    this.clock = clock;
    this.threads = threads;
  }

  /** Runs the first slices of a shape's scans, in the order of their coming. */
  public Executor starts(int shape) {
    return task -> add(shape, task, false);
  }

  /** Runs their later slices. */
  Executor slices(int shape) {
    return task -> add(shape, task, true);
  }

  private void add(int shape, Runnable task, boolean started) {
    synchronized (this) {
      Line line = lines.computeIfAbsent(shape, _ -> new Line(shape, levelNanos));
      (started ? line.inTurn : line.unstarted).add(task);
    }
    threads.execute(this::runNext);
  }

  private void runNext() {
    Turn turn = next();
    long start = clock.nanos();
    try {
      turn.task.run();
    } finally {
      charge(turn.line, clock.nanos() - start);
    }
  }

  private synchronized Turn next() {
    Line least = null;
    for (Line line : lines.values()) {
      if (line.waiting() && (least == null || line.usedNanos < least.usedNanos)) {
        least = line;
      }
    }
    levelNanos = Math.max(levelNanos, Objects.requireNonNull(least).usedNanos);
    return new Turn(least, least.take());
  }

  private synchronized void charge(Line line, long nanos) {
    line.usedNanos += nanos;
    if (--line.running == 0 && !line.waiting()) {
      lines.remove(line.shape);
    }
  }
}
