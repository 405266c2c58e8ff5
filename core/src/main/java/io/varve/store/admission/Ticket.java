package io.varve.store.admission;

import io.varve.base.Suspects;
import io.varve.store.admission.Line.Claim;
import io.varve.store.scheduler.IoThread;
import io.varve.store.scheduler.RunQueue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request's way through the {@link ScanGate}, and its scan's way to the cores. Any of the
 * scan's threads may use it. It has a claim in one line at a time, until it is refused or closed.
 */
public final class Ticket implements RunQueue.Client, AutoCloseable {
  final long query;
  final Flow flow;
  final long deadlineNanos;

  private final ScanGate gate;
  private final IoThread home;
  private final LongConsumer meter;
  private final AtomicLong spentNanos = new AtomicLong();
  private final AtomicLong waitedNanos = new AtomicLong();
  private Suspects.@Nullable Work work;
  private volatile Claim claim;
  private volatile boolean readsWave;
  private boolean closed;

  Ticket(
      ScanGate gate,
      IoThread home,
      Line first,
      long query,
      Flow flow,
      long deadlineNanos,
      LongConsumer meter) {
    this.gate = gate;
    this.home = home;
    this.query = query;
    this.flow = flow;
    this.deadlineNanos = deadlineNanos;
    this.meter = meter;
    claim = first.new Claim(this, 0);
  }

  /** Has all its tasks count as steps of some work. Call it before the first. */
  public void countTowards(Suspects.Work whole) {
    work = whole;
  }

  private Runnable counted(Runnable task) {
    return work == null ? task : work.asStep(task);
  }

  /** Ends once the scan has a place, or fails with a {@link Refusal}. */
  public CompletableFuture<@Nullable Void> enter() {
    CompletableFuture<@Nullable Void> admitted = moveTo(gate.likelyClass(flow), 0);
    // The flood that it is part of may show only while it waits.
    return admitted.isDone()
        ? admitted
        : admitted.thenCompose(_ -> moveTo(gate.likelyClass(flow), 0));
  }

  /** Runs the scan's first step on a core, once it has a place. */
  public <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> step) {
    return after(enter(), step);
  }

  /**
   * The same, but on the thread that read the request if the scan may be short. Call it there.
   * {@code step} fails its future and never throws, and may have to begin again.
   */
  public <T> CompletableFuture<T> startHere(Supplier<CompletableFuture<T>> step) {
    CompletableFuture<@Nullable Void> admitted = enter();
    if (claim.scanClass() != ScanClass.SHORT || !(admitted.isDone() || home.hasLoop())) {
      return after(admitted, step);
    }
    return admitted.thenComposeAsync(
        _ -> {
          CompletableFuture<T> begun =
              claim.scanClass() == ScanClass.SHORT && !isQuickerElsewhere()
                  ? home.tryStart(
                      flow.shape(), this, () -> work == null ? step.get() : work.step(step))
                  : null;
          return begun != null ? begun : start(step);
        },
        home);
  }

  /**
   * Whether its I/O thread is behind while other cores are free, as when few connections bring most
   * of the scans. Once those cores are taken too, changing threads would only add to the work.
   */
  private boolean isQuickerElsewhere() {
    return home.hasLoop() && claim.isFollowed() && gate.hasSpareCores();
  }

  /** Runs a step once the scan has a place for fetching so many files, which it then keeps. */
  public <T> CompletableFuture<T> lacking(int files, Supplier<CompletableFuture<T>> step) {
    return after(moveTo(ScanClass.lacking(files).after(spentNanos.get()), files), step);
  }

  /** Runs a step on a core once something has ended. */
  public <T> CompletableFuture<T> after(
      CompletableFuture<?> awaited, Supplier<CompletableFuture<T>> step) {
    return awaited.thenComposeAsync(_ -> step.get(), task -> gate.queue.start(this, counted(task)));
  }

  /**
   * The same for a step that reads a wave. It waits for no place until it has ended, since the
   * scans that have the places may be waiting for the wave's room in the cache.
   */
  public <T> CompletableFuture<T> afterWave(
      CompletableFuture<?> fetched, Supplier<CompletableFuture<T>> step) {
    readsWave = true;
    return after(fetched, step).whenComplete((_, _) -> readsWave = false);
  }

  /** Queues a task to run beside the caller. */
  public void fork(Runnable task) {
    gate.queue.fork(this, counted(task));
  }

  /** Queues the rest of the calling task, which waits if the scan has no place and no wave. */
  public void proceed(Runnable task, Consumer<Throwable> onRefusal) {
    CompletableFuture<@Nullable Void> admitted = claim.admitted;
    if (admitted.state() == CompletableFuture.State.SUCCESS || (readsWave && !admitted.isDone())) {
      gate.queue.proceed(this, counted(task));
      return;
    }
    var _ =
        admitted.whenComplete((_, refusal) -> {
          if (refusal == null) {
            gate.queue.start(this, counted(task));
          } else {
            onRefusal.accept(refusal);
          }
        });
  }

  public String tenant() {
    return flow.tenant();
  }

  /** Throws if the scan was refused in the middle of a task. */
  public void check() {
    claim.admitted.getNow(null);
  }

  /** How long it has waited for places in all. For when its last wait has ended. */
  public long waitedNanos() {
    return waitedNanos.get();
  }

  void waited(long nanos) {
    waitedNanos.addAndGet(nanos);
  }

  @Override
  public List<?> path() {
    return List.of(flow.tenant(), flow.table(), claim.scanClass(), flow.key());
  }

  @Override
  public void spent(long nanos) {
    meter.accept(nanos);
    var _ = moveTo(claim.scanClass().after(spentNanos.addAndGet(nanos)), 0);
  }

  @Override
  public void blocks() {
    var _ = moveTo(ScanClass.FETCHING, 0);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    claim.leave();
    gate.noteClosed();
  }

  /** Asks for a place in a class, unless it has one in that or a later one. */
  private CompletableFuture<@Nullable Void> moveTo(ScanClass to, int lackedFiles) {
    Claim left = null;
    synchronized (this) {
      if (to.compareTo(claim.scanClass()) > 0
          && !closed
          && !claim.admitted.isCompletedExceptionally()) {
        left = claim;
        claim = gate.line(to).new Claim(this, lackedFiles);
      }
    }
    Claim own = claim;
    own.join();
    if (left != null) {
      left.leave();
    }
    return own.admitted;
  }
}
