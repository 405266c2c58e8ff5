package io.varve.store.admission;

import io.varve.base.Suspects;
import io.varve.store.scheduler.FairQueue;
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
 * scan's threads may use it.
 *
 * <pre>
 * OUTSIDE  to PLACED or WAITING  when it enters
 * WAITING  to PLACED             in its turn
 * PLACED   to PLACED or WAITING  in another line, when it outgrows its class or must fetch files
 * PLACED   to OUTSIDE            while its thread blocks
 * any      to ENDED              when it is closed, or is refused or cancelled while WAITING
 * </pre>
 */
public final class Ticket implements RunQueue.Client, AutoCloseable {
  enum State {
    OUTSIDE,
    WAITING,
    PLACED,
    ENDED
  }

  static final CompletableFuture<@Nullable Void> HAS_PLACE =
      CompletableFuture.completedFuture(null);

  final long query;
  final Flow flow;

  private final long deadlineNanos;
  private final ScanGate gate;
  private final RunQueue queue;
  private final LongConsumer meter;
  private final AtomicLong spentNanos = new AtomicLong();

  private Suspects.@Nullable Work work;

  // Only the gate changes the rest, under its lock.
  volatile State state = State.OUTSIDE;
  volatile ScanClass scanClass;

  /** It ends when the wait does, and fails if that was in vain. */
  volatile CompletableFuture<@Nullable Void> admitted = HAS_PLACE;

  /** Where it waits or has a place, and since when. */
  @Nullable Line line;

  long sinceNanos;
  long admissionsBefore;
  FairQueue.@Nullable Turn<Ticket> turn;

  long waitedNanos;

  Ticket(
      ScanGate gate,
      RunQueue queue,
      long query,
      Flow flow,
      ScanClass scanClass,
      long deadlineNanos,
      LongConsumer meter) {
    this.gate = gate;
    this.queue = queue;
    this.query = query;
    this.flow = flow;
    this.scanClass = scanClass;
    this.deadlineNanos = deadlineNanos;
    this.meter = meter;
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
    return state == State.PLACED ? HAS_PLACE : gate.enter(this);
  }

  /** Whether it has a place at once. If not, it is now waiting for one. */
  public boolean tryEnter() {
    var _ = enter();
    return state == State.PLACED;
  }

  /** Runs the scan's first step on a core, once it has a place. */
  public <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> step) {
    return enter().thenComposeAsync(_ -> step.get(), task -> queue.start(this, counted(task)));
  }

  /** Queues a task to run beside the caller. */
  public void fork(Runnable task) {
    queue.fork(this, counted(task));
  }

  /** Queues the rest of the calling task, which waits if the scan has no place. */
  public void proceed(Runnable task, Consumer<Throwable> onRefusal) {
    if (state == State.PLACED) {
      queue.proceed(this, counted(task));
      return;
    }
    var _ =
        enter()
            .whenComplete((_, refusal) -> {
              if (refusal == null) {
                queue.start(this, counted(task));
              } else {
                onRefusal.accept(refusal);
              }
            });
  }

  /**
   * Gives up the scan's place while it fetches some of so many files, and then runs its next step
   * on a core.
   */
  public <T> CompletableFuture<T> afterFetching(
      int files, Supplier<CompletableFuture<?>> fetch, Supplier<CompletableFuture<T>> next) {
    return gate.beginFetching(this, files)
        .thenComposeAsync(_ -> fetch.get(), this::fork)
        .thenCompose(_ -> {
          gate.leavePlace(this);
          return start(next);
        });
  }

  public String tenant() {
    return flow.tenant();
  }

  /** Throws if the scan was refused in the middle of a task. */
  public void check() {
    if (state == State.ENDED) {
      admitted.join();
    }
  }

  /** How long it has waited for places in all. For when its last wait has ended. */
  public long waitedNanos() {
    return waitedNanos;
  }

  /** Half of the time that it had left when its wait began. */
  long halfOfItsTimeNanos() {
    return (deadlineNanos - sinceNanos) / 2;
  }

  @Override
  public List<?> path() {
    return List.of(flow.tenant(), flow.table(), scanClass, flow.key());
  }

  @Override
  public void spent(long nanos) {
    meter.accept(nanos);
    long total = spentNanos.addAndGet(nanos);
    if (state != State.ENDED && scanClass.after(total) != scanClass) {
      gate.outgrow(this, total);
    }
  }

  @Override
  public void blocks() {
    gate.leavePlace(this);
  }

  @Override
  public void close() {
    gate.close(this);
  }
}
