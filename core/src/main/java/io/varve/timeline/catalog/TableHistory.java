package io.varve.timeline.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import io.varve.timeline.Bucket;
import io.varve.timeline.Change;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.TableView;
import io.varve.timeline.index.Index;
import io.varve.timeline.index.Order;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What can be undone of one table. It outlives the table.
 *
 * @param table the table's id
 * @param revisions oldest first. They end in that order, so a later one is never missing.
 * @param segments what the revisions {@link Revision#size keep} in all
 * @param dropped what the last revision needs beside buckets, if that dropped the table
 */
record TableHistory(
    long table, String name, List<Revision> revisions, long segments, @Nullable Dropped dropped) {
  static final Order<Long, TableHistory> ORDER = Order.byLong(TableHistory::table);
  private static final Order<Long, Revision> REVISIONS = Order.byLong(Revision::commit);

  /** About what an entry takes. */
  private static final int SEGMENT_BYTES = 256;

  /**
   * One replace, retention step or drop. It counts as a reference to each entry that it keeps.
   *
   * @param at the lease clock at its commit
   * @param before the buckets that it switched, with their entries through its cut
   * @param size one for itself, and one for each of those buckets and entries
   * @param lostEnd of a retention step, the {@link TableBook#lostEnd} without it and later ones
   */
  record Revision(
      Change change, long cut, long at, List<Bucket> before, long size, @Nullable Long lostEnd) {
    Revision {
      before = Index.of(Bucket.ORDER, before);
    }

    long commit() {
      return change.commit();
    }

    static Revision of(Change change, long cut, long at, List<Bucket> before) {
      long size = 1 + before.stream().mapToLong(bucket -> 1 + bucket.committed().size()).sum();
      return new Revision(change, cut, at, before, size, null);
    }

    Revision withLostEnd(@Nullable Long end) {
      return new Revision(change, cut, at, before, size, end);
    }

    boolean overlaps(Revision other) {
      return other.before.stream()
          .anyMatch(bucket -> Index.of(Bucket.ORDER, before).has(bucket.start()));
    }
  }

  /**
   * A table without its buckets and tasks but with its archives, and its other {@link TableFacts}.
   * It counts as a reference to the files of its rejected records.
   */
  record Dropped(
      TableView table,
      TableBook book,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<RejectBook> rejects,
      @Since(7) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> formerNames) {
    List<RejectBook> keptRejects() {
      return Objects.requireNonNullElse(rejects, List.of());
    }

    long size() {
      return Sizes.of(table) / SEGMENT_BYTES
          + 4L * book.producers().size()
          + book.offsets().size()
          + keptRejects().stream().mapToLong(each -> each.files().size()).sum()
          + table.tombstones().stream().mapToLong(each -> each.sums().length).sum()
              * Long.BYTES
              / SEGMENT_BYTES;
    }
  }

  TableHistory {
    revisions = Index.of(REVISIONS, revisions);
  }

  Index<Long, Revision> revisionIndex() {
    return Index.of(REVISIONS, revisions);
  }

  /** For each revision that later ones stand in the way of, the latest of those. */
  Map<Long, Long> blockers() {
    Map<Long, Long> blockers = new HashMap<>();
    Map<Long, Long> latestByBucket = new HashMap<>();
    long drop = 0;
    for (Revision revision : revisions.reversed()) {
      long blocker = drop;
      for (Bucket bucket : revision.before()) {
        Long later = latestByBucket.putIfAbsent(bucket.start(), revision.commit());
        blocker = later == null ? blocker : Math.max(blocker, later);
      }
      if (blocker != 0) {
        blockers.put(revision.commit(), blocker);
      }
      if (revision.change().kind() == Change.Kind.DROP) {
        drop = revision.commit();
      }
    }
    return blockers;
  }

  HiddenRows hiddenAfter(long commit) {
    return revisionIndex().between(commit + 1, Long.MAX_VALUE).stream()
        .filter(revision -> revision.change().kind() != Change.Kind.DROP)
        .map(revision -> new HiddenRows(revision.commit(), revision.before()))
        .findFirst()
        .orElse(HiddenRows.NONE);
  }

  TableHistory with(Revision latest) {
    return new TableHistory(
        table, name, revisionIndex().with(latest), segments + latest.size(), dropped);
  }

  TableHistory without(Revision gone) {
    return new TableHistory(
        table, name, revisionIndex().without(gone.commit()), segments - gone.size(), dropped);
  }

  TableHistory with(Dropped remains) {
    return new TableHistory(table, name, revisions, segments + remains.size(), remains);
  }

  /** For a dropped table, and a book of the same size. */
  TableHistory withBook(TableBook other) {
    Dropped old = Objects.requireNonNull(dropped);
    var changed = new Dropped(old.table(), other, old.rejects(), old.formerNames());
    return new TableHistory(table, name, revisions, segments, changed);
  }

  TableHistory named(String other) {
    return new TableHistory(table, other, revisions, segments, dropped);
  }

  /** The history of a dropped table that is back under another id. */
  TableHistory revivedAs(long id) {
    return new TableHistory(
        id, name, revisions, segments - (dropped == null ? 0 : dropped.size()), null);
  }
}
