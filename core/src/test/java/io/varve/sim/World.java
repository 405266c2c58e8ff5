package io.varve.sim;

import io.varve.cluster.MergeBacklog;
import io.varve.timeline.catalog.Rules;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual time and chance. Each step runs one task, so a seed decides all that happens. */
final class World {
  static final long MILLI = 1_000_000;

  private record Event(long nanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos
          ? Long.compare(nanos, other.nanos)
          : Long.compare(order, other.order);
    }
  }

  final SplittableRandom random;
  final StorageLink storage = new StorageLink(this);

  final long seed;

  /** Those of a cluster whose upgrade is not finalized are earlier. */
  Rules rules = Rules.CURRENT;

  /** The protocol in whose layouts messages are packed. Unless it is set, they have their first. */
  int layouts;

  /** See {@link MergeBacklog}. Stores read it as they start. */
  int maxUnmergedSegments = MergeBacklog.MAX_SEGMENTS;

  private final Thread thread = Thread.currentThread();
  private final Queue<Event> events = new PriorityQueue<>();
  private final Map<String, Long> tally = new TreeMap<>();
  private long now;
  private long scheduled;
  private long fingerprint;
  private @Nullable Consumer<String> tracer;
  private volatile @Nullable Violation violation;

  World(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  /** Seeds below zero have remote storage, which is slow and can be cut off. */
  boolean hasRemoteStorage() {
    return seed < 0;
  }

  long now() {
    return now;
  }

  void after(long nanos, Runnable task) {
    if (!Thread.currentThread().equals(thread)) {
      brokeDown(
          "a real thread entered the simulation",
          new IllegalStateException(Thread.currentThread().toString()));
      return;
    }
    events.add(new Event(now + Math.max(0, nanos), scheduled++, task));
  }

  /** Lets time pass within a step that runs {@link #aside}. */
  void spend(long nanos) {
    now += nanos;
  }

  /**
   * Runs a step whose time passes for its own thread alone, and tells how long it took. What the
   * step sends or schedules is that much later, and no other thread or host waits for it.
   */
  long aside(Runnable step) {
    long start = now;
    step.run();
    long took = now - start;
    now = start;
    return took;
  }

  void afterMillis(long millis, Runnable task) {
    after(millis * MILLI, task);
  }

  /** Takes every step of the next milliseconds, and throws the first violation. */
  void run(long millis) {
    long end = now + millis * MILLI;
    while (violation == null && !events.isEmpty() && events.element().nanos <= end) {
      Event event = events.remove();
      now = Math.max(now, event.nanos);
      fingerprint = fingerprint * 31 + now;
      try {
        event.task.run();
      } catch (RuntimeException failure) {
        brokeDown("a task threw", failure);
      }
    }
    verify();
    now = Math.max(now, end);
  }

  /** Runs until a condition holds, and tells whether it did so in time. */
  boolean runUntil(BooleanSupplier condition, long maxMillis) {
    long end = now + maxMillis * MILLI;
    while (!condition.getAsBoolean() && now < end) {
      run(5);
    }
    return condition.getAsBoolean();
  }

  /** Notes a violation. It is not thrown here, where a future might swallow it. */
  void broken(Promise promise, String detail) {
    if (violation == null) {
      violation = new Violation(promise, seed, now / MILLI, detail, null);
    }
  }

  void brokeDown(String what, Throwable cause) {
    if (violation == null) {
      violation =
          new Violation(Promise.NOTHING_BREAKS_DOWN, seed, now / MILLI, what + ": " + cause, cause);
    }
  }

  void verify() {
    if (violation != null) {
      throw violation;
    }
  }

  boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Counts something that happened, to show that runs reach what they are meant to. */
  void count(String what) {
    tally.merge(what, 1L, Long::sum);
  }

  void countOnce(String what) {
    tally.put(what, 1L);
  }

  Map<String, Long> tally() {
    return tally;
  }

  /** Depends on the time of every step, so two runs that share it went the same way. */
  long fingerprint() {
    return fingerprint;
  }

  void traceTo(Consumer<String> lines) {
    tracer = lines;
  }

  void trace(Supplier<String> line) {
    if (tracer != null) {
      tracer.accept("%9.3f %s".formatted((double) now / MILLI, line.get()));
    }
  }
}
