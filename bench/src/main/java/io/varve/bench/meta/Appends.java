package io.varve.bench.meta;

import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Stream tasks that commit at a set rate. Each commit's time counts from when it was due. */
final class Appends {
  private final List<Committer> tasks;
  private long commits;

  Appends(List<Committer> tasks) {
    this.tasks = tasks;
  }

  /** One task: each commit seals a pending segment, moves an offset and allocates a successor. */
  static final class Committer {
    private final MetaUser owner;
    private final Task task;
    private final long hour;
    private CompletableFuture<Long> pendingOrigin;
    private long seq;

    Committer(MetaUser owner, Task task, long hour) {
      this.owner = owner;
      this.task = task;
      this.hour = hour;
      pendingOrigin = originOf(new Command.Allocate(task.id(), 1, List.of(hour * MetaUser.HOUR)));
    }

    /** Commits once the task's last commit has ended. */
    CompletableFuture<?> commit() {
      long number = ++seq;
      pendingOrigin = pendingOrigin.thenCompose(origin -> originOf(sealing(origin, number)));
      return pendingOrigin;
    }

    private Command sealing(long origin, long number) {
      long rows = MetaUser.ROWS_A_SEGMENT;
      return new Command.CommitAppend(
          task.id(),
          number,
          List.of(new Command.Sealed(origin, owner.segment(hour))),
          List.of(),
          List.of(
              new Command.Advance(
                  task.partitions().getFirst(),
                  (number - 1) * rows,
                  LogPosition.at(number * rows))),
          0,
          null,
          List.of(hour * MetaUser.HOUR),
          0,
          number,
          0);
    }

    private CompletableFuture<Long> originOf(Command command) {
      return owner.meta().submit(command, Outcome.Allocated.class).thenApply(a -> a.origin(0));
    }
  }

  /** How many commits have been acknowledged. */
  long commits() {
    return commits;
  }

  /** Microseconds for each commit of a run. */
  Histogram run(int perSecond, Duration length) {
    return runDuring(perSecond, length, () -> {});
  }

  /** Commits for at least that long, and until the action, begun a moment later, has ended. */
  Histogram runDuring(int perSecond, Duration least, Runnable action) {
    Histogram micros = new ConcurrentHistogram(3);
    CompletableFuture<?> acting =
        CompletableFuture.runAsync(
            action, CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS));
    CompletableFuture<?>[] latest = new CompletableFuture<?>[tasks.size()];
    Arrays.fill(latest, acting);
    long start = System.nanoTime();
    for (long n = 0, due = start; due - start < least.toNanos() || !acting.isDone(); n++) {
      due = start + n * 1_000_000_000L / perSecond;
      while (due - System.nanoTime() > 0) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      int task = (int) (commits++ % tasks.size());
      long since = due;
      latest[task] =
          tasks
              .get(task)
              .commit()
              .thenRun(() -> micros.recordValue((System.nanoTime() - since) / 1000));
    }
    CompletableFuture.allOf(latest).join();
    acting.join();
    return micros;
  }
}
