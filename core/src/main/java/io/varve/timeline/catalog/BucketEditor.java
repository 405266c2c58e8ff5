package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.schema.TableSchema;
import io.varve.segment.SegmentSummary;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.index.Index;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Changes the buckets of one table. Nothing reaches the state before {@link #save}. */
final class BucketEditor {
  static final int MAX_SEGMENTS_A_COMMAND = 100_000;

  /** Keeps bucket arithmetic clear of overflow. */
  private static final long MAX_TIME = 1L << 62;

  private final State state;
  private final TableView table;

  /** What its new versions mean for rollups. */
  private final List<Consumer<RollupRules>> changes = new ArrayList<>(0);

  private Index<Long, Bucket> buckets;

  BucketEditor(State state, String table) {
    this.state = state;
    this.table = state.table(table);
    this.buckets = this.table.bucketIndex();
  }

  /** The start of the one bucket that holds a segment's rows. */
  static long bucketOf(TableSchema schema, StoredSegment segment) {
    SegmentSummary summary = segment.summary();
    Interval bucket = schema.segmentGranularity().bucketOf(requireInRange(summary.minTime()));
    if (summary.rows() <= 0 || !bucket.contains(summary.maxTime())) {
      throw Refusal.invalid("A segment must hold rows of exactly one bucket, not " + summary);
    }
    return bucket.start();
  }

  TableSchema schema() {
    return table.schema();
  }

  private static long requireInRange(long time) {
    if (time < -MAX_TIME || time > MAX_TIME) {
      throw Refusal.invalid("The time " + time + " is out of range");
    }
    return time;
  }

  long bucketOf(StoredSegment segment) {
    if (state.rules.since(Rules.V3)
        && segment.summary().totals().length > 2 * table.schema().columns().size()) {
      throw new Refusal(
          Outcome.Reason.EXPIRED, "The segment has columns that a restore took from the table");
    }
    return bucketOf(table.schema(), segment);
  }

  void requireIn(long bucket, StoredSegment segment) {
    if (bucketOf(segment) != bucket) {
      throw Refusal.invalid(
          "A segment of " + Instant.ofEpochMilli(bucket) + " holds rows of another bucket");
    }
  }

  /** The bucket, or an empty one at the version where it was left. */
  Bucket open(long start) {
    Bucket bucket = buckets.find(start);
    if (bucket != null) {
      return bucket;
    }
    if (table.schema().segmentGranularity().floor(requireInRange(start)) != start) {
      throw Refusal.invalid(Instant.ofEpochMilli(start) + " is not the start of a bucket");
    }
    TableBook.Replaced replaced = state.book(table.name()).replacedIndex().find(start);
    return Bucket.empty(start, replaced == null ? 0 : replaced.version());
  }

  void put(Bucket bucket) {
    buckets = bucket.isEmpty() ? buckets.without(bucket.start()) : buckets.with(bucket);
  }

  void dropPending(TaskBook.Allocation allocation) {
    put(open(allocation.bucket()).without(new Entry.Key(0, allocation.origin())));
  }

  /** Drops all that some tasks have allocated: one by one, or if that is more work, in one pass. */
  void dropAllPending(List<TaskBook> owners) {
    long allocations = owners.stream().mapToLong(owner -> owner.allocations().size()).sum();
    if (allocations <= buckets.size()) {
      owners.forEach(owner -> owner.allocations().forEach(this::dropPending));
      return;
    }
    LongSet ids = LongOpenHashSet.toSet(owners.stream().mapToLong(TaskBook::id));
    List<Bucket> kept = new ArrayList<>(buckets.size());
    for (Bucket bucket : buckets) {
      Bucket rest = bucket.withoutPendingOf(ids);
      if (!rest.isEmpty()) {
        kept.add(rest);
      }
    }
    buckets = Index.of(Bucket.ORDER, kept);
  }

  /** Makes a new version of a bucket, with other entries for those through a cut. */
  void replace(long start, long version, long cut, List<Entry> output) {
    compact(start, version, cut, output);
    changes.add(rollups -> rollups.bucketReplaced(table.name(), start));
  }

  /** The same for entries with the same rows. See {@link RollupRules#bucketCompacted}. */
  void compact(long start, long version, long cut, List<Entry> output) {
    putVersion(open(start).replaced(version, cut, output));
  }

  /** Makes a new version of a bucket, with other entries for some of its own. */
  void edit(long start, long version, List<Entry> inputs, List<Entry> output) {
    putVersion(swapped(open(start).renamed(version), inputs, output));
  }

  /** The same within the version that this commit has made already. */
  void swap(long start, List<Entry> inputs, List<Entry> output) {
    put(swapped(open(start), inputs, output));
  }

  /**
   * Gives some entries a later commit, as if they were appended then. That counts as a replace,
   * since an earlier commit no longer tells which rows a query at it has read.
   */
  void postdate(long start, List<Entry> entries, long commit) {
    Bucket bucket = open(start);
    List<Entry> later = new ArrayList<>();
    for (Entry entry : entries) {
      later.add(
          new Entry(
              state.nextId++,
              bucket.version(),
              Entry.Source.MERGE,
              0,
              entry.stored(),
              commit,
              commit));
    }
    putVersion(swapped(bucket, entries, later));
  }

  /**
   * A new entry as it enters a bucket. One that is early for a cut takes that commit, as if it had
   * been merged at once. That counts as a replace, since the commits in between no longer tell
   * which rows a query at them has read. Only retention can have cut a bucket later.
   */
  Entry onSide(long side, Bucket bucket, Entry entry) {
    if (side == BackfillCuts.LATE || side < bucket.undoCut()) {
      return entry;
    }
    noteReplaced(bucket);
    return entry.backdatedTo(side, state.nextId++, bucket.version());
  }

  private Bucket swapped(Bucket before, List<Entry> inputs, List<Entry> output) {
    long start = before.start();
    Bucket bucket = before;
    for (Entry input : inputs) {
      bucket = bucket.without(input.key());
    }
    for (Entry entry : output) {
      bucket = bucket.with(entry);
    }
    List<Entry> changed = Stream.concat(inputs.stream(), output.stream()).toList();
    changes.add(rollups -> rollups.bucketEdited(table.name(), start, changed));
    return bucket;
  }

  private void putVersion(Bucket bucket) {
    put(bucket);
    noteReplaced(bucket);
  }

  private void noteReplaced(Bucket bucket) {
    state.put(
        state
            .book(table.name())
            .with(new TableBook.Replaced(bucket.start(), bucket.version(), state.commit)));
  }

  void save() {
    TableView now = state.table(table.name());
    state.put(now.withBuckets(buckets).withRollups(now.rollups()));
    if (!changes.isEmpty()) {
      RollupRules rollups = new RollupRules(state, new FileRules(state));
      changes.forEach(change -> change.accept(rollups));
      if (table.schema().hasIdentity()) {
        state.put(state.table(table.name()).with(now.inbox().changedIn(state.commit)));
      }
    }
  }
}
