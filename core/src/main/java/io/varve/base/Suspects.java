package io.varve.base;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of a node's running work has allocated enough to be suspected if its heap runs out,
 * and which is blamed because a node's did. Any thread may call it.
 */
public final class Suspects {
  public static final Duration BLAMED_FOR = Duration.ofMinutes(10);

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /**
   * Some running work.
   *
   * @param name a word for each thing that it works on. They are the same on every node, and hold
   *     nothing of users' data.
   * @param scan the id that a query's router gave this attempt, or 0
   * @param routine whether it is a merge, a seal, a rollup or a request's body. Their size is
   *     bounded, so they are suspected only if no query, job or record is.
   */
  public record Suspect(String name, long scan, boolean routine) {
    public Suspect(String name, long scan) {
      this(name, scan, false);
    }

    public List<String> names() {
      return List.of(name.split(" "));
    }
  }

  private record Blame(String victim, long untilNanos) {}

  private record Warning(Set<String> names, long untilNanos) {}

  private final Clock clock;
  private final long suspiciousBytes;
  private final Set<Watched> running = ConcurrentHashMap.newKeySet();
  private final Map<String, Blame> blamed = new ConcurrentHashMap<>();
  private final Map<String, Warning> warnings = new ConcurrentHashMap<>();
  private volatile @Nullable Thread idleSampler;

  public Suspects(Clock clock, long suspiciousBytes) {
    this.clock = clock;
    this.suspiciousBytes = suspiciousBytes;
  }

  /** One that never suspects anything. */
  public static Suspects none() {
    return new Suspects(Clock.SYSTEM, Long.MAX_VALUE);
  }

  /** {@code identity} is asked only once the work is suspect, and until it gives an answer. */
  public Work watch(Supplier<@Nullable Suspect> identity) {
    return add(new Work(identity));
  }

  public Work watchRoutine(Supplier<Stream<String>> names) {
    return watch(() -> new Suspect(names.get().collect(Collectors.joining(" ")), 0, true));
  }

  /**
   * For numbered items that this thread takes one by one, and that are too many to measure each.
   */
  public Cursor follow(IntFunction<String> names) {
    return add(new Cursor(names));
  }

  private <W extends Watched> W add(W watched) {
    running.add(watched);
    LockSupport.unpark(idleSampler);
    return watched;
  }

  /** What is suspect now. It is for one thread, which should call it often. */
  public Set<Suspect> sample() {
    return running.stream()
        .map(Watched::sample)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /** Lets that thread rest while nothing runs. */
  public void awaitWork() {
    idleSampler = Thread.currentThread();
    if (running.isEmpty()) {
      LockSupport.park(this);
    }
    idleSampler = null;
  }

  public void blame(List<String> names, String victim, Duration time) {
    names.forEach(name -> blamed.put(name, new Blame(victim, clock.nanos() + time.toNanos())));
  }

  public boolean blamesAny() {
    if (!blamed.isEmpty()) {
      blamed.values().removeIf(blame -> clock.nanos() - blame.untilNanos >= 0);
    }
    return !blamed.isEmpty();
  }

  /** The node whose death some work is blamed for, or null. */
  public @Nullable String victimOf(String name) {
    Blame blame = blamesAny() ? blamed.get(name) : null;
    return blame == null ? null : blame.victim;
  }

  /**
   * Takes another node's word for the routine work under which its heap is filling, in place of its
   * last. A node that dies cannot take that back, so it tells of a death before the node is back.
   */
  public void hear(String node, List<String> names) {
    if (names.isEmpty()) {
      warnings.remove(node);
    } else {
      warnings.put(node, new Warning(Set.copyOf(names), clock.nanos() + BLAMED_FOR.toNanos()));
    }
  }

  /** If not, nobody need work out a name. */
  public boolean knowsAny() {
    if (!warnings.isEmpty()) {
      warnings.values().removeIf(warning -> clock.nanos() - warning.untilNanos >= 0);
    }
    return !warnings.isEmpty() || blamesAny();
  }

  /** The nodes whose last word was that their heaps were filling under some work. */
  public List<String> warnersOf(String name) {
    return warnings.entrySet().stream()
        .filter(each -> each.getValue().names.contains(name))
        .filter(each -> clock.nanos() - each.getValue().untilNanos < 0)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Whether routine work must not be begun. One warning may be that of a node that was killed. */
  public boolean bars(String name) {
    return victimOf(name) != null || warnersOf(name).size() > 1;
  }

  interface Watched {
    @Nullable Suspect sample();
  }

  /** A thread, and what it had allocated at some moment. */
  private record Mark(long thread, long bytes) {
    long since() {
      return THREADS.getThreadAllocatedBytes(thread) - bytes;
    }
  }

  /** Work that runs in steps, on any threads, until it is closed. */
  public final class Work implements Watched, AutoCloseable {
    private final Supplier<@Nullable Suspect> identity;
    private final List<Mark> steps = new ArrayList<>(1);
    private long allocated;
    private @Nullable Suspect suspect;

    private Work(Supplier<@Nullable Suspect> identity) {
      this.identity = identity;
    }

    public <T> T step(Supplier<T> step) {
      Mark start =
          new Mark(Thread.currentThread().threadId(), THREADS.getCurrentThreadAllocatedBytes());
      synchronized (this) {
        steps.add(start);
      }
      try {
        return step.get();
      } finally {
        synchronized (this) {
          steps.remove(start);
          allocated += THREADS.getCurrentThreadAllocatedBytes() - start.bytes;
        }
      }
    }

    public Runnable asStep(Runnable task) {
      return () ->
          step(() -> {
            task.run();
            return task;
          });
    }

    /** Closes this once the steps that {@code start} sets off have ended. */
    public <T> CompletableFuture<T> during(Supplier<CompletableFuture<T>> start) {
      CompletableFuture<T> ended = null;
      try {
        ended = step(start);
        var _ = ended.whenComplete((_, _) -> close());
        return ended;
      } finally {
        if (ended == null) {
          close();
        }
      }
    }

    @Override
    public @Nullable Suspect sample() {
      if (suspect == null && allocated() >= suspiciousBytes) {
        suspect = identity.get();
      }
      return suspect;
    }

    private synchronized long allocated() {
      return allocated + steps.stream().mapToLong(Mark::since).sum();
    }

    @Override
    public void close() {
      running.remove(this);
    }
  }

  /** An item is measured from the first sample that finds it. */
  public final class Cursor implements Watched, AutoCloseable {
    private static final int NO_ITEM = -1;

    private final long thread = Thread.currentThread().threadId();
    private final IntFunction<String> names;
    private final AtomicInteger current = new AtomicInteger(NO_ITEM);
    private int sampled = NO_ITEM;
    private Mark start = new Mark(thread, 0);

    private Cursor(IntFunction<String> names) {
      this.names = names;
    }

    public void moveTo(int item) {
      current.setRelease(item);
    }

    @Override
    public @Nullable Suspect sample() {
      int item = current.get();
      if (item != sampled) {
        sampled = item;
        start = new Mark(thread, THREADS.getThreadAllocatedBytes(thread));
      }
      return item != NO_ITEM && start.since() >= suspiciousBytes
          ? new Suspect(names.apply(item), 0)
          : null;
    }

    @Override
    public void close() {
      running.remove(this);
    }
  }
}
