package io.varve.store.scheduler;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.ThreadLoop;
import io.varve.base.VarveException;
import io.varve.store.scheduler.FairQueue.Turn;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A store's one queue of work for its cores. Tenants share them equally, then each tenant's tables,
 * and then each table's keys.
 *
 * <p>A task should end within a {@link #SLICE} and queue the rest of its work. One that cannot,
 * because its rows are costly or it must wait for object storage, keeps its thread and gives its
 * core to another at a {@link Checkpoint}. So no work is lost, and nothing waits behind it.
 */
public final class RunQueue {
  public static final Duration SLICE = Duration.ofMillis(1);

  /** Changing threads costs more than changing tasks, so a task is first given time to end. */
  private static final long SUSPEND_AFTER_NANOS = 4 * SLICE.toNanos();

  /** A suspended thread may hold a lock that those with the cores need, so it goes on by itself. */
  private static final Duration LONGEST_SUSPENSION = Duration.ofSeconds(1);

  /** Background work that has begun holds memory, so it keeps a small share of the time. */
  private static final int BACKGROUND_PRICE = 16;

  /** What waits for a core. */
  private sealed interface Job {}

  private record Task(List<?> flow, Runnable work) implements Job {}

  private record Suspended(List<?> flow, CompletableFuture<@Nullable Turn<Job>> resumed)
      implements Job {}

  /** The work of one tenant on one key of a table. */
  public final class Flow {
    private final List<?> path;

    private final LongConsumer spent;

    private final BooleanSupplier overdue;

    private Flow(List<?> path, LongConsumer spent, BooleanSupplier overdue) {
      this.path = path;
      this.spent = spent;
      this.overdue = overdue;
    }

    /** The same flow, for a scan that is not worth beginning in earnest after a time. */
    public Flow until(long nanos) {
      return new Flow(path, spent, () -> clock.nanos() - nanos > 0);
    }

    /** Whether that time has passed. */
    public boolean overdue() {
      return overdue.getAsBoolean();
    }

    /** How a scan ends that was still waiting then. */
    public static VarveException refusal() {
      return new VarveException(
          ErrorCode.OVERLOADED,
          "The query waited for half of its time at a store. Try again shortly.");
    }

    /** Reports the time since some of this flow's work began. */
    void endedSince(long startNanos) {
      spent.accept(clock.nanos() - startNanos);
    }

    private Task task(Runnable work) {
      return new Task(
          path,
          () -> {
            long start = clock.nanos();
            work.run();
            endedSince(start);
          });
    }

    /** Queues a scan's first task. A flow's scans start in order, and a few at a time. */
    public void start(Runnable work) {
      add(task(work), false);
      wakeUnlessWaking();
    }

    /** Queues a task to run beside the caller. */
    public void fork(Runnable work) {
      add(task(work), true);
      wake();
    }

    /** Queues the rest of the calling task, which is about to return. */
    public void proceed(Runnable work) {
      boolean freesCore = Checkpoint.lender() instanceof Worker worker && worker.turn != null;
      add(task(work), true);
      if (!freesCore) {
        wakeUnlessWaking();
      }
    }
  }

  private final Clock clock;
  private final Executor threads;
  private final int cores;
  private final int maxSuspended;
  private final FairQueue<Job> queue = new FairQueue<>(SLICE.toNanos());
  private final Deque<Runnable> background = new ArrayDeque<>();
  private volatile int waiting;
  private int busyCores;

  /** The threads that have been woken, and have yet to look for work. */
  private int waking;

  private int inBackground;
  private int suspended;

  /**
   * @param threads starts each task at once
   * @param cores how many tasks run at a time
   * @param maxSuspended how many threads may wait in the middle of a task
   */
  public RunQueue(Clock clock, Executor threads, int cores, int maxSuspended) {
    this.clock = clock;
    this.threads = threads;
    this.cores = cores;
    this.maxSuspended = maxSuspended;
  }

  /** {@code spent} is told the nanoseconds that each of its tasks took. */
  public Flow flow(String tenant, long table, long key, LongConsumer spent) {
    return new Flow(List.of(tenant, table, key), spent, () -> false);
  }

  /**
   * Runs tasks in order, on up to half the cores, when no scan is waiting. A task of over a few
   * milliseconds should call {@link Checkpoint#reach}, where it leaves its core to any that is.
   */
  public Executor background() {
    return task -> {
      synchronized (this) {
        background.add(task);
      }
      wake();
    };
  }

  /** How many tasks of scans wait for a core. */
  public int waiting() {
    return waiting;
  }

  /** Whether a task waits and no core is free for it. */
  public boolean full() {
    if (waiting == 0) {
      return false;
    }
    synchronized (this) {
      return busyCores >= cores;
    }
  }

  private synchronized void add(Task task, boolean started) {
    queue.add(task.flow, task, started);
    waiting = queue.size();
  }

  /**
   * A wake-up costs as much as a small scan, and a running thread often takes the task first. So
   * one thread is woken at a time, and wakes the next if work is left.
   */
  private void wakeUnlessWaking() {
    synchronized (this) {
      if (waking > 0 || waiting == 0) {
        return;
      }
    }
    wake();
  }

  private void wake() {
    synchronized (this) {
      if (busyCores >= cores) {
        return;
      }
      busyCores++;
      waking++;
    }
    threads.execute(new Worker());
  }

  /** A thread, for as long as it holds a core or a task. */
  private final class Worker implements Runnable, Checkpoint.Lender {
    /** Null in the background, and after giving up the core. */
    private @Nullable Turn<Job> turn;

    private @Nullable List<?> flow;
    private boolean hasCore = true;
    private long sinceNanos;

    @Override
    public void run() {
      boolean _ = Checkpoint.under(this, this::drain);
    }

    private boolean drain() {
      synchronized (RunQueue.this) {
        waking--;
      }
      Runnable first = next();
      wakeUnlessWaking();
      for (Runnable work = first; work != null; work = next()) {
        ThreadLoop.run(work);
      }
      return true;
    }

    /** Ends the last turn and begins another. With null, this thread no longer has a core. */
    private @Nullable Runnable next() {
      long now = clock.nanos();
      synchronized (RunQueue.this) {
        endTurn(now);
        if (!hasCore) {
          return null;
        }
        sinceNanos = now;
        while (busyCores <= cores) {
          Turn<Job> next = queue.poll();
          waiting = queue.size();
          if (next == null) {
            return nextInBackground();
          } else if (next.task() instanceof Task task) {
            turn = next;
            flow = task.flow;
            return task.work;
          } else if (((Suspended) next.task()).resumed.complete(next)) {
            return null;
          }
          queue.charge(next, 0);
        }
        busyCores--;
        return null;
      }
    }

    private @Nullable Runnable nextInBackground() {
      if (background.isEmpty() || inBackground >= Math.ceilDiv(cores, 2)) {
        busyCores--;
        return null;
      }
      inBackground++;
      flow = null;
      Runnable work = background.remove();
      return () -> {
        try {
          work.run();
        } finally {
          synchronized (RunQueue.this) {
            inBackground--;
          }
          if (!hasCore) {
            wake();
          }
        }
      };
    }

    private void endTurn(long now) {
      if (turn != null) {
        queue.charge(turn, (now - sinceNanos) * (flow == null ? BACKGROUND_PRICE : 1));
        turn = null;
      }
    }

    @Override
    public void stillRunning() {
      if (!hasCore || (waiting > 0 && clock.nanos() - sinceNanos > SUSPEND_AFTER_NANOS)) {
        suspend();
      }
    }

    @Override
    public void aboutToBlock() {
      synchronized (RunQueue.this) {
        leaveCore();
      }
      wake();
    }

    private void leaveCore() {
      if (hasCore) {
        endTurn(clock.nanos());
        hasCore = false;
        busyCores--;
      }
    }

    /** Waits for another turn. Background work gets them as a tenant would, at a higher price. */
    private void suspend() {
      var job = new Suspended(flow == null ? List.of(0, 0, 0) : flow, new CompletableFuture<>());
      synchronized (RunQueue.this) {
        if (suspended >= maxSuspended) {
          return;
        }
        suspended++;
        queue.add(job.flow, job, true);
        waiting = queue.size();
        leaveCore();
      }
      wake();
      Turn<Job> resumed =
          job.resumed
              .completeOnTimeout(null, LONGEST_SUSPENSION.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      synchronized (RunQueue.this) {
        suspended--;
        busyCores += resumed == null ? 1 : 0;
        turn = resumed;
        hasCore = true;
      }
      sinceNanos = clock.nanos();
    }
  }
}
