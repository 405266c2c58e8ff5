package io.varve.worker.unique;

import io.varve.base.VarveException;
import io.varve.schema.Slots;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Passes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Knows which of one table's sealed files are lost. It reads each itself, since a store may fail
 * for reasons of its own. It runs on the loop.
 */
final class LostFiles {
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);

  /** A damaged file is fetched whole each time. */
  private static final int PAUSE_PER_READ = 4;

  private final WorkerContext context;
  private final Runnable tendAgain;
  private final Map<Long, Entry> lost = new TreeMap<>();
  private final Set<Long> justRead = new HashSet<>();

  LostFiles(WorkerContext context, Runnable tendAgain) {
    this.context = context;
    this.tendAgain = tendAgain;
  }

  /** Looks at those of a seal's probed files that its failure names. */
  void suspect(List<Entry> probed, VarveException failure) {
    probed.stream()
        .filter(entry -> String.valueOf(failure.getMessage()).contains(entry.stored().file().key()))
        .forEach(this::read);
  }

  /** For each bucket whose new rows cannot be checked, the key of an object that it has lost. */
  Map<Long, String> closedBuckets(TableView table) {
    Map<Long, String> closed = new TreeMap<>();
    for (Entry entry : List.copyOf(lost.values())) {
      Bucket bucket = table.bucket(Run.bucketOf(table.schema(), List.of(entry)));
      if (bucket == null || bucket.findCommitted(entry.key()) == null) {
        lost.remove(entry.origin());
      } else {
        closed.putIfAbsent(bucket.start(), entry.stored().file().key());
        read(entry);
      }
    }
    return closed;
  }

  private void read(Entry entry) {
    if (!justRead.add(entry.origin())) {
      return;
    }
    long start = context.loop().nanos();
    CompletableFuture<?> noted =
        new Passes(context, context.prompt(), context.fetches(), -1, true)
            .runInOne(
                new InputSplit(List.of(List.of(entry)), Slots.ALL),
                (_, fetched, _) ->
                    CompletableFuture.runAsync(() -> note(entry, fetched), context.loop()));
    context.loop().await(noted, _ -> rest(entry, start), _ -> rest(entry, context.loop().nanos()));
  }

  private void note(Entry entry, Inputs fetched) {
    if (fetched.damageOf(entry) == null) {
      lost.remove(entry.origin());
    } else if (fetched.isLost(entry)) {
      lost.put(entry.origin(), entry);
    }
  }

  private void rest(Entry entry, long start) {
    Duration pause = LEAST_PAUSE.plusNanos(PAUSE_PER_READ * (context.loop().nanos() - start));
    context
        .loop()
        .schedule(
            pause,
            () -> {
              justRead.remove(entry.origin());
              tendAgain.run();
            });
  }
}
