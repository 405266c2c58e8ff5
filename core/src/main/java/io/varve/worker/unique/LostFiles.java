package io.varve.worker.unique;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.varve.base.VarveException;
import io.varve.schema.Slots;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.TableView;
import io.varve.worker.env.Run;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Passes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of one table's files are lost. It reads each itself, since a store may fail for
 * reasons of its own. It runs on the loop.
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

  /**
   * Looks at those of a seal's probed files that its failure names, and for others that are gone.
   */
  void suspect(List<Entry> probed, VarveException failure) {
    Map<String, List<Entry>> byObject =
        probed.stream()
            .collect(groupingBy(each -> each.stored().file().key(), TreeMap::new, toList()));
    List<List<Entry>> others = new ArrayList<>();
    byObject.forEach((key, entries) -> {
      if (failure.getMessage().contains(key)) {
        entries.forEach(this::read);
      } else {
        others.add(entries);
      }
    });
    if (others.size() < byObject.size() && !lost.isEmpty()) {
      var _ = context.fetches().forEach(others, this::readUnlessThere);
    }
  }

  /** It blocks, and so does not run on the loop. */
  private void readUnlessThere(List<Entry> entries) {
    try {
      var _ = context.objects().get(entries.getFirst().stored().file().key(), 0, 1);
    } catch (VarveException _) {
      context.loop().execute(() -> entries.forEach(this::read));
    }
  }

  /** Takes an entry that is set aside, and whose file a seal has found to be lost. */
  void add(Entry entry) {
    lost.put(entry.origin(), entry);
  }

  boolean contains(Entry entry) {
    return lost.containsKey(entry.origin());
  }

  /** For each bucket whose new rows cannot be checked, the key of an object that it has lost. */
  Map<Long, String> closedBuckets(TableView table) {
    Map<Long, String> closed = new TreeMap<>();
    for (Entry entry : List.copyOf(lost.values())) {
      long start = Run.bucketOf(table.schema(), List.of(entry));
      Bucket bucket = table.bucket(start);
      boolean sealed = bucket != null && bucket.findCommitted(entry.key()) != null;
      List<Inbox.Append> parts = table.inbox().asidesOf(start);
      if (!sealed
          && parts.stream()
              .flatMap(part -> part.entries().stream())
              .noneMatch(each -> each.origin() == entry.origin())) {
        lost.remove(entry.origin());
        continue;
      }
      if (sealed || isOnRecord(entry, parts.getFirst().mark().loss())) {
        closed.putIfAbsent(start, entry.stored().file().key());
      }
      read(entry);
    }
    return closed;
  }

  /** Until then a seal must try the part, or no reset could give the entry up. */
  private static boolean isOnRecord(Entry entry, Inbox.@Nullable Loss loss) {
    return loss != null && loss.origins().contains(entry.origin());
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
