package io.varve.worker.unique;

import io.varve.base.VarveException;
import io.varve.schema.Slots;
import io.varve.timeline.Closures.Closure;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Passes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Closes the buckets whose files are lost, and opens them when those are back. It reads each file
 * itself, since a store may fail for reasons of its own. It runs on the loop.
 */
final class LostFiles {
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(2);

  /** A damaged file is fetched whole each time. */
  private static final int PAUSE_PER_READ = 20;

  private final WorkerContext context;
  private final Runnable tendAgain;
  private final Set<Closure> recent = new HashSet<>();

  LostFiles(WorkerContext context, Runnable tendAgain) {
    this.context = context;
    this.tendAgain = tendAgain;
  }

  /** Looks at those of a seal's probed files that its failure names. */
  void suspect(TableView table, List<Entry> probed, VarveException failure) {
    probed.stream()
        .filter(entry -> String.valueOf(failure.getMessage()).contains(entry.stored().file().key()))
        .forEach(entry -> reportIf(true, table, entry));
  }

  void tend(TableView table) {
    for (Closure closure : table.inbox().closures().buckets()) {
      Entry entry = recent.contains(closure) ? null : closure.entryIn(table);
      if (entry != null) {
        reportIf(false, table, entry);
      }
    }
  }

  private void reportIf(boolean lost, TableView table, Entry entry) {
    long time = entry.stored().summary().minTime();
    var closure =
        new Closure(table.schema().segmentGranularity().bucketOf(time), entry.stored().file());
    if (!recent.add(closure)) {
      return;
    }
    var report = new Command.ReportFile(table.name(), closure, lost);
    long start = context.loop().nanos();
    CompletableFuture<?> reported =
        new Passes(context, context.prompt(), context.fetches(), -1, true)
            .runInOne(
                new InputSplit(List.of(List.of(entry)), Slots.ALL),
                (_, fetched, _) ->
                    (lost ? fetched.isLost(entry) : fetched.damageOf(entry) == null)
                        ? context.metadata().submit(report)
                        : CompletableFuture.completedFuture(true));
    context
        .loop()
        .await(reported, _ -> rest(closure, start), _ -> rest(closure, context.loop().nanos()));
  }

  private void rest(Closure closure, long start) {
    Duration pause = LEAST_PAUSE.plusNanos(PAUSE_PER_READ * (context.loop().nanos() - start));
    context
        .loop()
        .schedule(
            pause,
            () -> {
              recent.remove(closure);
              tendAgain.run();
            });
  }
}
