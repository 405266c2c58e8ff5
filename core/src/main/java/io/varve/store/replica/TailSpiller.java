package io.varve.store.replica;

import io.varve.base.Loop;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.tail.Tail;
import io.varve.timeline.Bucket;
import io.varve.timeline.Cuts;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves origins that have waited long for a merge from the tail to their files. */
final class TailSpiller {
  /** A smaller origin costs less in the tail than as a file, so it waits there for its merge. */
  private static final int MIN_SPILLED_ROWS = 1_024;

  /** When merges lag, thousands of small files would slow queries far more than the tail does. */
  private static final int ROUNDS_BEFORE_SPILLING = 60;

  /**
   * Counted since merges last took the oldest append. Writers wait meanwhile. Spilling would let
   * them outrun the merges further, and load the storage that merges wait for.
   */
  private static final int ROUNDS_WHEN_SHORT_OF_ROOM = 10;

  private static final int ROUNDS_WHEN_FULL = 2;

  private final Loop loop;
  private final SegmentCache cache;
  private final Tail tail;
  private final Consumer<Entry> toFile;

  /** The commit that was published at each of the latest rounds. */
  private final List<Long> commits = new ArrayList<>();

  private boolean spilling;

  /** The append that has waited longest for a merge, and for how many rounds it has been that. */
  private @Nullable Entry oldest;

  private int roundsAsOldest;

  /** {@code toFile} is given each entry whose file has been loaded. */
  TailSpiller(Loop loop, SegmentCache cache, Tail tail, Consumer<Entry> toFile) {
    this.loop = loop;
    this.cache = cache;
    this.tail = tail;
    this.toFile = toFile;
  }

  void round(Timeline epoch, TableView table) {
    commits.addFirst(epoch.commit());
    if (commits.size() > ROUNDS_BEFORE_SPILLING) {
      commits.removeLast();
    }
    Predicate<Entry> frozen =
        epoch.locks().isEmpty() && table.arrivals().isEmpty() ? _ -> false : frozenIn(epoch, table);

    // One that was spilled is no sign of merges.
    roundsAsOldest =
        oldest != null && isIn(table, oldest) && !frozen.test(oldest) ? roundsAsOldest + 1 : 1;
    oldest =
        roundsAsOldest > 1
            ? oldest
            : tail.committed().filter(frozen.negate()).findFirst().orElse(null);
    if (spilling) {
      return;
    }
    Predicate<Entry> due;
    if (tail.full()) {
      due = frozen.or(olderThan(ROUNDS_WHEN_FULL));
    } else if (tail.shortOfRoom()) {
      boolean stuck = roundsAsOldest >= ROUNDS_WHEN_SHORT_OF_ROOM;
      due = stuck ? frozen.or(olderThan(ROUNDS_WHEN_SHORT_OF_ROOM)) : frozen;
    } else {
      due =
          olderThan(ROUNDS_BEFORE_SPILLING)
              .and(entry -> entry.stored().summary().rows() >= MIN_SPILLED_ROWS);
    }
    spill(tail.committed().filter(due).toList());
  }

  private static boolean isIn(TableView table, Entry entry) {
    Bucket bucket = table.bucket(bucketOf(table, entry));
    return bucket != null && bucket.findCommitted(entry.key()) != null;
  }

  private static long bucketOf(TableView table, Entry entry) {
    return table.schema().segmentGranularity().floor(entry.stored().summary().minTime());
  }

  private Predicate<Entry> olderThan(int rounds) {
    long through = commits.size() < rounds ? 0 : commits.get(rounds - 1);
    return entry -> entry.lastCommit() <= through;
  }

  /** No merge may take these until an edit has ended, so no writer should wait for one. */
  private static Predicate<Entry> frozenIn(Timeline epoch, TableView table) {
    Map<Long, Cuts> cuts = new HashMap<>();
    return entry ->
        cuts.computeIfAbsent(
                bucketOf(table, entry),
                start -> Cuts.of(epoch, table, Objects.requireNonNull(table.bucket(start))))
            .freezes(entry);
  }

  /** One at a time, each origin would have the blocks that hold its rows copied again. */
  private void spill(List<Entry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    List<CachedSegment> files = entries.stream().map(entry -> cache.hold(entry.stored())).toList();
    Runnable move =
        () -> {
          for (int i = 0; i < files.size(); i++) {
            if (files.get(i).segment != null) {
              toFile.accept(entries.get(i));
            }
          }
          files.forEach(cache::release);
          spilling = false;
        };
    spilling = true;
    loop.await(cache.loadAll(files), _ -> move.run(), _ -> move.run());
  }
}
