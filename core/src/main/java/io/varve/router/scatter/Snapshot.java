package io.varve.router.scatter;

import io.varve.base.Interval;
import io.varve.cluster.BucketArray;
import io.varve.cluster.api.ScanReply;
import io.varve.router.freshness.OlderMarks;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A timeline to plan on, with the coverage that replies must show for each of its buckets. */
record Snapshot(
    Timeline timeline,
    Map<Long, BucketArray<Long>> coverages,
    Map<Long, LiveRows> liveRows,
    OlderMarks olderMarks,
    @Nullable NamedSnapshot named) {
  static final Snapshot EMPTY =
      new Snapshot(Timeline.EMPTY, Map.of(), Map.of(), OlderMarks.NONE, null);

  /** What every query needs to know of a table's cuts. See {@link TableView#lacksLiveRows}. */
  record LiveRows(long coverage, boolean lacking) {
    static LiveRows of(TableView table) {
      return new LiveRows(ScanReply.coverageOf(table.cuts()), table.lacksLiveRows());
    }
  }

  static Snapshot of(NamedSnapshot named, Timeline tables) {
    Snapshot plain = EMPTY.advancedTo(tables);
    return new Snapshot(tables, plain.coverages, plain.liveRows, OlderMarks.NONE, named);
  }

  /** Refuses a scan of times that it has not kept. */
  void requireCovers(TableView table, Interval read) {
    if (named != null) {
      named.requireCovers(table, table.name(), read);
    }
  }

  long commit() {
    return timeline.commit();
  }

  /** The snapshot of another timeline, in time proportional to the buckets that differ. */
  Snapshot advancedTo(Timeline next) {
    Map<Long, BucketArray<Long>> advanced = new HashMap<>();
    Map<Long, LiveRows> live = new HashMap<>();
    for (TableView table : next.tables()) {
      TableView earlier = timeline.tableOnceNamed(table.name(), table.id());
      if (earlier == null) {
        earlier = table.withBuckets(List.of());
      }
      SortedMap<Long, Optional<Long>> changes = new TreeMap<>();
      table.forEachChangedBucket(
          earlier,
          (before, after) ->
              changes.put(
                  Objects.requireNonNullElse(after, before).start(),
                  Optional.ofNullable(after).map(ScanReply::coverageOf)));
      advanced.put(table.id(), coveragesOf(table).with(changes));
      live.put(table.id(), LiveRows.of(table));
    }
    return new Snapshot(next, advanced, live, OlderMarks.NONE, null);
  }

  /** The same for the snapshot being served, which was still current at some time. */
  Snapshot advancedTo(Timeline next, long currentAtNanos) {
    Snapshot plain = advancedTo(next);
    return new Snapshot(
        next,
        plain.coverages,
        plain.liveRows,
        olderMarks.advanced(timeline, currentAtNanos, next),
        null);
  }

  LiveRows liveRowsOf(TableView table) {
    return Objects.requireNonNull(liveRows.get(table.id()));
  }

  long coverage(TableView table, Interval interval) {
    long sum = 0;
    for (long bucket :
        coveragesOf(table).overlapping(interval, table.schema().segmentGranularity())) {
      sum += bucket;
    }
    return sum;
  }

  private BucketArray<Long> coveragesOf(TableView table) {
    BucketArray<Long> known = coverages.get(table.id());
    return known == null ? BucketArray.empty() : known;
  }
}
