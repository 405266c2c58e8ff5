package io.varve.store.scheduler;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Clock;
import io.varve.base.Loop;
import io.varve.cluster.api.Braking;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Divides a store's cores among its kinds of work.
 *
 * <p>Ingestion and background work never wait for scans, since what they have left undone makes
 * scans dearer. They take their cores from the {@link RunQueue}, which keeps at least half. While
 * scans want more than they get, ingestion is held to its share at its source: the store {@link
 * #ingestionMustYield tells} its writers.
 */
public final class CoreShares {
  /** What a core's time goes to. */
  public enum Work {
    SCANS,
    /** Taking in, sorting and loading rows. */
    INGESTION,
    /** Deriving layouts. */
    BACKGROUND
  }

  /** Scans get this many times what ingestion does, when both want more. */
  private static final int SCANS_TO_INGESTION = 3;

  /** Longer than a stall, and than the time that writers take to hear and slow down. */
  private static final Duration AVERAGED_OVER = Duration.ofSeconds(1);

  /** Fewer scans a second fit on any store, even if each must read a whole backlog. */
  private static final int MANY_SCANS = 30;

  private final Clock clock;
  private final RunQueue scans;
  private final Map<Work, LongAdder> spentNanos = new EnumMap<>(Work.class);

  private final LongAdder newScans = new LongAdder();
  private double scansASecond;
  private long sampledAtNanos;
  private long brakedUntilNanos;
  private double crowdedPart;
  private long excessNanos;
  private double recentExcessNanos;

  public CoreShares(Clock clock, RunQueue scans) {
    this.clock = clock;
    this.scans = scans;
    sampledAtNanos = clock.nanos();
    brakedUntilNanos = sampledAtNanos;
    for (Work work : Work.values()) {
      spentNanos.put(work, new LongAdder());
    }
  }

  public RunQueue scans() {
    return scans;
  }

  public void count(Work work, long nanos) {
    spent(work).add(nanos);
  }

  /** Runs tasks on some threads, and takes a core from the scans for each while it runs. */
  public Executor onCores(Work work, Executor threads) {
    return task -> threads.execute(() -> scans.runBeside(timed(work, clock::nanos, task)));
  }

  /** For threads that mostly wait, and so take no core. {@code cpu} gives the caller's CPU time. */
  public Executor counted(Work work, Executor threads, LongSupplier cpu) {
    return task -> threads.execute(timed(work, cpu, task));
  }

  /** For a loop. Its one thread gets a core from the system soon enough, and so takes none. */
  public Loop counted(Work work, Loop loop) {
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        loop.execute(timed(work, clock::nanos, task));
      }

      @Override
      public void schedule(Duration delay, Runnable task) {
        loop.schedule(delay, timed(work, clock::nanos, task));
      }

      @Override
      public long nanos() {
        return loop.nanos();
      }

      @Override
      public long wallMillis() {
        return loop.wallMillis();
      }
    };
  }

  public void noteScan() {
    newScans.increment();
  }

  /** Scans that a router refuses want a core as much as those that wait here. */
  public synchronized void noteBraking() {
    brakedUntilNanos = clock.nanos() + Braking.BELIEVED.toNanos();
  }

  /**
   * Whether there have lately been more scans than cores most of the time, or a router is refusing
   * some, while ingestion had its whole share or scans {@link #hasManyScans were many}. Each call
   * is a sample, so it should be called often while rows come.
   *
   * @param demand how many scans have or want a core just now
   */
  public synchronized boolean ingestionMustYield(int demand) {
    long now = clock.nanos();
    double kept = Math.exp((double) (sampledAtNanos - now) / (double) AVERAGED_OVER.toNanos());
    sampledAtNanos = now;
    crowdedPart = kept * crowdedPart + (demand > scans.cores() ? 1 - kept : 0);
    scansASecond = kept * (scansASecond + (double) newScans.sumThenReset());
    long excess = SCANS_TO_INGESTION * spent(Work.INGESTION).sum() - spent(Work.SCANS).sum();
    recentExcessNanos = kept * recentExcessNanos + (double) (excess - excessNanos);
    excessNanos = excess;
    boolean crowded = crowdedPart > 0.5 || now - brakedUntilNanos < 0;
    return crowded && (recentExcessNanos >= 0 || hasManyScans());
  }

  /**
   * As of the last sample. If so, most of what more rows cost is the time that scans spend in them
   * until they are merged, and none of that is counted as ingestion.
   */
  public synchronized boolean hasManyScans() {
    return scansASecond >= MANY_SCANS;
  }

  public void export(MeterRegistry metrics) {
    spentNanos.forEach((work, nanos) ->
        FunctionCounter.builder("varve.store.work.seconds", nanos, it -> it.doubleValue() / 1e9)
            .tag("work", work.name().toLowerCase(Locale.ROOT))
            .register(metrics));
  }

  private Runnable timed(Work work, LongSupplier nanos, Runnable task) {
    return () -> {
      long start = nanos.getAsLong();
      try {
        task.run();
      } finally {
        count(work, nanos.getAsLong() - start);
      }
    };
  }

  private LongAdder spent(Work work) {
    return Objects.requireNonNull(spentNanos.get(work));
  }
}
