package io.varve.bench.meta;

import static io.varve.bench.meta.MetaUser.HOUR;
import static io.varve.bench.meta.MetaUser.TABLE;

import io.varve.base.Interval;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** Replaces one hour again and again, and times each from its lock to its commit. */
record SmallReplaces(MetaUser user, long hour) {
  /** An action's result, and microseconds for each replace that ran beside it. */
  record Beside<T>(T result, Histogram replaces) {}

  <T> Beside<T> beside(Supplier<T> action) {
    CompletableFuture<T> acting = CompletableFuture.supplyAsync(action);
    Histogram micros = new Histogram(3);
    while (!acting.isDone()) {
      long start = System.nanoTime();
      replace();
      micros.recordValue((System.nanoTime() - start) / 1000);
    }
    return new Beside<>(acting.join(), micros);
  }

  private void replace() {
    Interval interval = new Interval(hour * HOUR, (hour + 1) * HOUR);
    long lock =
        user.run(
            new Command.LockReplace(
                MetaUser.request(), TABLE, interval, null, Duration.ofMinutes(1)));
    Command part = new Command.StagePart(lock, 0, List.of(user.segment(hour)));
    user.meta().submit(part, Outcome.Staged.class).join();
    user.run(new Command.CommitReplace(lock, 1));
  }
}
