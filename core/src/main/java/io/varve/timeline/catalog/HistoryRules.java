package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Change;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.TableHistory.Revision;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Keeps what replaces, retention and drops hide, for each table's {@code undoFor}. Merges and
 * compactions leave no history: they keep to one side of a bucket's {@link Bucket#undoCut}.
 */
final class HistoryRules {
  /**
   * Of all tables, beside the largest revision, which may be a whole table. Beyond it the oldest
   * end early.
   */
  private static final long MAX_SEGMENTS = 1_000_000;

  private static final int REVISIONS_ENDED_A_TICK = 64;

  private final State state;
  private final FileRules files;

  HistoryRules(State state, FileRules files) {
    this.state = state;
    this.files = files;
  }

  /**
   * Takes over the references of the entries through a cut in some buckets, which this commit has
   * just switched.
   */
  void record(TableView earlier, Change.Kind kind, long job, long cut, List<Long> starts) {
    List<Bucket> before =
        starts.stream()
            .map(start -> Objects.requireNonNullElse(earlier.bucket(start), Bucket.empty(start, 0)))
            .map(bucket -> bucket.through(cut))
            .toList();
    if (!state.rules.since(Rules.V2)) {
      before.forEach(bucket -> files.hideInBulk(bucket.committed()));
      return;
    }
    if (starts.isEmpty() && kind != Change.Kind.DROP) {
      return;
    }
    Interval interval =
        kind == Change.Kind.DROP
            ? Interval.ALL
            : new Interval(
                starts.getFirst(),
                earlier.schema().segmentGranularity().bucketOf(starts.getLast()).end());
    Change change = new Change(state.commit, kind, job, interval, state.wallMillis);
    Revision revision = Revision.of(change, cut, state.now, before);
    if (kind == Change.Kind.RETENTION && state.rules.since(Rules.V4)) {
      revision = revision.withLostEnd(state.book(earlier.name()).lostEnd());
    }
    put(of(earlier).with(revision));
    if (kind != Change.Kind.DROP) {
      BucketEditor buckets = new BucketEditor(state, earlier.name());
      starts.forEach(start -> buckets.put(buckets.open(start).withUndoCut(cut)));
      buckets.save();
    }
    if (earlier.schema().undoFor().isZero()) {
      endAll(of(earlier));
    }
  }

  /** {@code table} is as it was before its streams and jobs were ended. */
  void recordDrop(TableView table, TableFacts facts) {
    List<Long> starts = table.buckets().stream().map(Bucket::start).toList();
    record(table, Change.Kind.DROP, 0, state.commit, starts);
    if (state.rules.since(Rules.V2)) {
      TableHistory.Dropped dropped = facts.dropped(table, state.rules);
      if (of(table).revisions().isEmpty()) {
        release(dropped);
      }
      put(of(table).with(dropped));
    }
  }

  private void release(TableHistory.Dropped dropped) {
    files.hideUnseen(dropped.table().inbox().entries());
    dropped.table().rollups().built().forEach(files::hide);
    dropped.keptRejects().forEach(book -> files.hideRejects(book.files()));
  }

  private TableHistory of(TableView table) {
    return Objects.requireNonNullElse(
        state.histories.find(table.id()),
        new TableHistory(table.id(), table.name(), List.of(), 0, null));
  }

  void put(TableHistory history) {
    state.histories =
        history.revisions().isEmpty()
            ? state.histories.without(history.table())
            : state.histories.with(history);
  }

  /** Whether the table's {@code undoFor} has passed, as it is now or was when it was dropped. */
  boolean isDue(TableHistory history, Revision revision) {
    TableHistory.Dropped dropped = history.dropped();
    TableView table = dropped == null ? state.table(history.name()) : dropped.table();
    return state.now - revision.at() >= table.schema().undoFor().toMillis();
  }

  /** Ends some revisions that are due, and says whether more may be. */
  boolean expire() {
    int left = REVISIONS_ENDED_A_TICK;
    for (TableHistory history : state.histories) {
      for (Revision oldest : history.revisions()) {
        if (left == 0 || !isDue(history, oldest)) {
          break;
        }
        endOldest(history.table());
        left--;
      }
    }
    for (; left > 0 && isTooLarge(); left--) {
      endOldest(
          state.histories.stream()
              .min(Comparator.comparingLong(history -> history.revisions().getFirst().commit()))
              .orElseThrow()
              .table());
    }
    return left == 0;
  }

  private boolean isTooLarge() {
    long excess = state.histories.stream().mapToLong(TableHistory::segments).sum() - MAX_SEGMENTS;
    return excess > 0
        && state.histories.stream()
            .flatMap(history -> history.revisions().stream())
            .allMatch(revision -> revision.size() < excess);
  }

  /**
   * Ends every revision of every table that has had a name, and of the dropped tables that its
   * present one was swapped with. Nobody can erase from those.
   */
  void erase(String name) {
    List<Long> kin = state.book(name).descent().kin();
    state.histories.stream()
        .filter(history ->
            history.name().equals(name)
                || (history.dropped() != null && kin.contains(history.table())))
        .forEach(this::endAll);
  }

  private void endAll(TableHistory history) {
    history.revisions().forEach(_ -> endOldest(history.table()));
  }

  private void endOldest(long table) {
    TableHistory history = Objects.requireNonNull(state.histories.find(table));
    Revision oldest = history.revisions().getFirst();
    release(oldest);
    put(history.without(oldest));
    if (history.dropped() == null) {
      BucketEditor buckets = new BucketEditor(state, history.name());
      for (Bucket before : oldest.before()) {
        Bucket bucket = buckets.open(before.start());
        if (bucket.undoCut() == oldest.cut()) {
          buckets.put(bucket.withUndoCut(0));
        }
      }
      buckets.save();
      SpareRules spares = new SpareRules(state, files);
      oldest.before().forEach(bucket -> spares.dropUnneeded(history.name(), bucket.start()));
    } else if (oldest.change().kind() == Change.Kind.DROP) {
      release(history.dropped());
    }
  }

  void release(Revision revision) {
    revision.before().forEach(bucket -> files.hideUndoable(bucket.committed(), revision.commit()));
  }
}
