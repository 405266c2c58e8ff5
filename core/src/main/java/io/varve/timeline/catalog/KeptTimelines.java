package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Delta;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.index.Index;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores the timelines that locks or named snapshots keep, so that what they share is written once
 * and shared again when it is read. Each table is a change from the last version of it that came
 * before, in whichever timeline. A writer and its reader go through the same ones, in one order.
 */
final class KeptTimelines {
  /**
   * One timeline, which has only tables.
   *
   * @param span outside which it has no rows, other than those of dimension tables
   * @param unchanged the ids of the tables that are as they last came
   */
  record Stored(
      long commit,
      long nextOrigin,
      @Nullable Interval span,
      long[] unchanged,
      List<Changed> changed) {}

  /** The delta is between timelines that have this table alone. */
  record Changed(long table, Delta delta) {}

  private final Map<Long, TableView> latest = new HashMap<>();

  KeptTimelines(List<TableView> current) {
    current.forEach(table -> latest.put(table.id(), table));
  }

  Stored write(Timeline timeline, @Nullable Interval span) {
    Stored stored = differences(timeline, span);
    timeline.tables().forEach(table -> remember(table, span));
    return stored;
  }

  Timeline read(Stored stored) {
    List<TableView> tables = new ArrayList<>();
    for (long id : stored.unchanged()) {
      tables.addAll(lastOf(id, stored.span()).tables());
    }
    for (Changed each : stored.changed()) {
      tables.addAll(lastOf(each.table(), stored.span()).apply(each.delta()).tables());
    }
    tables.forEach(table -> remember(table, stored.span()));
    return Timeline.ofTables(stored.commit(), stored.nextOrigin(), tables);
  }

  /** An equal timeline that shares what it can with those before it. */
  Timeline shared(Timeline timeline, @Nullable Interval span) {
    return read(differences(timeline, span));
  }

  private Stored differences(Timeline timeline, @Nullable Interval span) {
    List<Long> unchanged = new ArrayList<>();
    List<Changed> changed = new ArrayList<>();
    for (TableView table : timeline.tables()) {
      Delta delta = Delta.between(lastOf(table.id(), span), alone(table));
      if (delta.changesNothing()) {
        unchanged.add(table.id());
      } else {
        changed.add(new Changed(table.id(), delta));
      }
    }
    long[] ids = unchanged.stream().mapToLong(Long::longValue).toArray();
    return new Stored(timeline.commit(), timeline.nextOrigin(), span, ids, changed);
  }

  private Timeline lastOf(long id, @Nullable Interval span) {
    TableView table = latest.get(id);
    if (table == null) {
      return Timeline.EMPTY;
    }
    return alone(
        span == null || table.schema().keyed()
            ? table
            : table.withBuckets(table.buckets(span)).withRollups(table.rollups()));
  }

  /** A part of a table takes the place of that part alone. */
  private void remember(TableView table, @Nullable Interval span) {
    TableView before = latest.get(table.id());
    if (before == null || span == null) {
      latest.put(table.id(), table);
      return;
    }
    Index<Long, Bucket> buckets = before.bucketIndex();
    for (Bucket bucket : table.buckets()) {
      buckets = bucket.equals(buckets.find(bucket.start())) ? buckets : buckets.with(bucket);
    }
    latest.put(table.id(), table.withBuckets(buckets).withRollups(before.rollups()));
  }

  private static Timeline alone(TableView table) {
    return Timeline.ofTables(Timeline.EMPTY.commit(), Timeline.EMPTY.nextOrigin(), List.of(table));
  }
}
