package io.varve.cluster;

import io.varve.timeline.Bucket;
import io.varve.timeline.Cuts;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.index.Index;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Counts the small appends that wait for merges. Each takes heap on every node until then, whatever
 * its rows, so stores ask writers to hold back the tables that have too many.
 *
 * <p>A bucket's first does not count, since no merge could make it fewer. A table may have twice
 * what all leave free, so one that floods the cluster leaves room for the others.
 *
 * <p>One thread gives it the timelines, and any may ask.
 */
public final class MergeBacklog {
  /** A store needs about 600 bytes for each. */
  public static final int MAX_SEGMENTS = 200_000;

  private static final int HELD_PER_FREE = 2;

  /** A table with no more is never held back for the sake of others. */
  private static final int FEW_SEGMENTS = 32;

  /** Merges stop resting well before any writer has to wait for them. */
  private static final int PRESSING_SHARE = 4;

  private static final class Counts {
    final Long2IntOpenHashMap freshByBucket = new Long2IntOpenHashMap();
    long waiting;
  }

  private final long limit;
  private final Map<Long, Counts> tables = new HashMap<>();
  private Timeline timeline = Timeline.EMPTY;
  private long waiting;

  public MergeBacklog() {
    this(MAX_SEGMENTS);
  }

  public MergeBacklog(long limit) {
    this.limit = limit;
  }

  /** Takes time in proportion to what has changed. */
  public synchronized void follow(Timeline next) {
    Index.of(TableView.ORDER, timeline.tables())
        .compareWith(Index.of(TableView.ORDER, next.tables()), this::follow);
    timeline = next;
  }

  private void follow(@Nullable TableView before, @Nullable TableView after) {
    if (before != null && after != null && before.id() == after.id()) {
      count(before, after);
      return;
    }
    // Counts are sums, so it does not matter which name of a renamed table comes first.
    if (before != null) {
      count(before, before.withBuckets(List.of()));
    }
    if (after != null) {
      count(after.withBuckets(List.of()), after);
    }
  }

  private void count(TableView earlier, TableView table) {
    Counts counts = tables.computeIfAbsent(table.id(), _ -> new Counts());
    waiting -= counts.waiting;
    table.forEachChangedBucket(
        earlier,
        (before, after) -> {
          long start = Objects.requireNonNullElse(after, before).start();
          int had = counts.freshByBucket.remove(start);
          int[] has = {had};
          Bucket.compare(
              before, after, lost -> has[0] -= freshIn(lost), gained -> has[0] += freshIn(gained));
          if (has[0] > 0) {
            counts.freshByBucket.put(start, has[0]);
          }
          counts.waiting += beyondTheFirst(has[0]) - beyondTheFirst(had);
        });
    waiting += counts.waiting;
    if (counts.freshByBucket.isEmpty()) {
      tables.remove(table.id());
    }
  }

  private static int freshIn(Entry entry) {
    return entry.data() != null && entry.fresh() ? 1 : 0;
  }

  private static int beyondTheFirst(int segments) {
    return Math.max(0, segments - 1);
  }

  public synchronized long waiting() {
    return waiting;
  }

  /** Whether merges should go as fast as they can. */
  public synchronized boolean presses() {
    return waiting >= limit / PRESSING_SHARE;
  }

  /** Whether a table should take no more rows until merges have caught up. */
  public synchronized boolean holdsBack(long table) {
    Counts counts = tables.get(table);
    return counts != null && isTooMany(counts, 0) && isTooMany(counts, frozenIn(table, counts));
  }

  private boolean isTooMany(Counts counts, long leftOut) {
    long own = counts.waiting - leftOut;
    return own > FEW_SEGMENTS && own >= HELD_PER_FREE * (limit - waiting + leftOut);
  }

  /** No merge may take these until an edit has ended, so no writer should wait for one. */
  private long frozenIn(long id, Counts counts) {
    TableView table =
        timeline.locks().stream()
            .map(lock -> timeline.table(lock.table()))
            .filter(locked -> locked != null && locked.id() == id)
            .findAny()
            .orElse(null);
    if (table == null) {
      return 0;
    }
    return counts
        .freshByBucket
        .keySet()
        .longStream()
        .filter(start -> isFrozen(table, Objects.requireNonNull(table.bucket(start))))
        .map(start -> beyondTheFirst(counts.freshByBucket.get(start)))
        .sum();
  }

  private boolean isFrozen(TableView table, Bucket bucket) {
    return Cuts.of(timeline, table, bucket).freezes(bucket.committed().getFirst());
  }
}
