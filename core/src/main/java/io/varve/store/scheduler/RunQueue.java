package io.varve.store.scheduler;

import io.varve.base.Clock;
import io.varve.base.ThreadLoop;
import io.varve.store.scheduler.FairQueue.Turn;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Shares a store's cores among the tasks of the scans that run, fairly by their clients' paths.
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

  /**
   * A longer turn went in a pause, in loading classes or in waiting for the processor. Charged for
   * that, a key would wait until every other had had as much.
   */
  private static final long MOST_CHARGED_NANOS = 4 * SUSPEND_AFTER_NANOS;

  /** Whose tasks they are. It is told things on their threads, and under no lock. */
  public interface Client {
    /** Its place in a {@link FairQueue}. */
    List<?> path();

    /** One of its tasks has had a core for this much longer. */
    void spent(long nanos);

    /** One of its tasks is about to wait for object storage. */
    void blocks();
  }

  /** What waits for a core. */
  private sealed interface Job {}

  private record Task(Client client, Runnable work) implements Job {}

  private record Suspended(CompletableFuture<@Nullable Turn<Job>> resumed) implements Job {}

  private final Clock clock;
  private final Executor threads;
  private final int cores;
  private final int maxSuspended;
  private final FairQueue<Job> queue = new FairQueue<>(SLICE.toNanos());
  private volatile int waiting;
  private volatile int busyCores;

  /** The threads that have been woken, and have yet to look for work. */
  private int waking;

  private int suspended;

  /** The threads that are doing other work than scans. */
  private int beside;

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

  public int cores() {
    return cores;
  }

  /** Queues a task of a scan that has none running. */
  public void start(Client client, Runnable work) {
    add(client, new Task(client, work));
    wakeUnlessWaking();
  }

  /** Queues a task to run beside the caller. */
  public void fork(Client client, Runnable work) {
    add(client, new Task(client, work));
    wake();
  }

  /** Queues the rest of the calling task, which is about to return. */
  public void proceed(Client client, Runnable work) {
    boolean freesCore = Checkpoint.lender() instanceof Worker worker && worker.turn != null;
    add(client, new Task(client, work));
    if (!freesCore) {
      wakeUnlessWaking();
    }
  }

  /** Does other work on the calling thread at once. Scans leave it a core, but always keep half. */
  void runBeside(Runnable work) {
    synchronized (this) {
      beside++;
    }
    try {
      work.run();
    } finally {
      synchronized (this) {
        beside--;
      }
      wakeUnlessWaking();
    }
  }

  /** How many tasks of scans wait for a core. */
  public int waiting() {
    return waiting;
  }

  /**
   * How many tasks of scans have a core or wait for one. It takes no lock, so it is only a hint.
   */
  public int demand() {
    return busyCores + waiting;
  }

  private int coresForScans() {
    return cores - Math.min(beside, cores / 2);
  }

  private synchronized void add(Client client, Job job) {
    queue.add(client.path(), job);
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
      if (busyCores >= coresForScans()) {
        return;
      }
      busyCores++;
      waking++;
    }
    threads.execute(new Worker());
  }

  /** A thread, for as long as it holds a core or a task. */
  private final class Worker implements Runnable, Checkpoint.Lender {
    /** Null after giving up the core. */
    private @Nullable Turn<Job> turn;

    private @Nullable Client client;
    private boolean hasCore = true;
    private long sinceNanos;
    private long reportedAtNanos;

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
      if (!hasCore) {
        return null;
      }
      long now = clock.nanos();
      report(now);
      synchronized (RunQueue.this) {
        endTurn(now);
        sinceNanos = now;
        for (Turn<Job> next; busyCores <= coresForScans() && (next = queue.poll()) != null; ) {
          waiting = queue.size();
          if (next.task() instanceof Task task) {
            turn = next;
            client = task.client;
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

    private void report(long now) {
      if (client != null) {
        client.spent(now - reportedAtNanos);
      }
      reportedAtNanos = now;
    }

    private void endTurn(long now) {
      if (turn != null) {
        queue.charge(turn, Math.min(now - sinceNanos, MOST_CHARGED_NANOS));
        turn = null;
      }
    }

    @Override
    public void stillRunning() {
      long now = clock.nanos();
      if (!hasCore) {
        suspend(now);
      } else if (now - reportedAtNanos > SUSPEND_AFTER_NANOS) {
        report(now);
        if (waiting > 0) {
          suspend(now);
        }
      }
    }

    @Override
    public void aboutToBlock() {
      if (hasCore) {
        long now = clock.nanos();
        report(now);
        leaveCore(now);
        running().blocks();
        wake();
      }
    }

    private Client running() {
      return Objects.requireNonNull(client);
    }

    private void leaveCore(long now) {
      synchronized (RunQueue.this) {
        if (hasCore) {
          endTurn(now);
          hasCore = false;
          busyCores--;
        }
      }
    }

    /** Waits for another turn. */
    private void suspend(long now) {
      var job = new Suspended(new CompletableFuture<>());
      synchronized (RunQueue.this) {
        if (suspended >= maxSuspended) {
          return;
        }
        suspended++;
        add(running(), job);
        leaveCore(now);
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
      reportedAtNanos = sinceNanos;
    }
  }
}
