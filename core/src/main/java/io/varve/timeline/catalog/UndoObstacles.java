package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Bucket;
import io.varve.timeline.Job;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.TableView;
import io.varve.timeline.catalog.TableHistory.Revision;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** What stands in the way of undoing a revision that no later one does. */
record UndoObstacles(State state) {
  Optional<String> of(TableHistory past, Revision revision) {
    if (past.dropped() != null) {
      return state.tables.has(past.name())
          ? Optional.of("Another table is named " + past.name() + " now: drop that first")
          : Optional.empty();
    }
    return ofRows(state.table(past.name()), revision).or(() -> lock(past.name(), revision));
  }

  /** Those that may arise while a unique table's undo waits as a job. */
  Optional<String> ofRows(TableView table, Revision revision) {
    return retention(table, revision).or(() -> DimensionRules.whyNoUndo(table, revision.commit()));
  }

  /**
   * Retention would drop the rows again at its next step, or has left an archive in their place.
   */
  private Optional<String> retention(TableView table, Revision revision) {
    for (Bucket bucket : revision.before()) {
      for (StoredRollup rollup : table.rollups().over(bucket.start())) {
        if (rollup.isArchive() && rollup.archivedIn() != revision.commit()) {
          return Optional.of(
              "Commit %d has left only rollups of %s"
                  .formatted(rollup.archivedIn(), rollup.span()));
        }
      }
    }
    Duration retention = table.schema().retention();
    Interval first =
        table.schema().segmentGranularity().bucketOf(revision.change().interval().start());
    return retention != null && first.end() <= state.retentionMillis() - retention.toMillis()
        ? Optional.of(
            Instant.ofEpochMilli(first.start())
                + " lies behind the table's retention: lengthen that first")
        : Optional.empty();
  }

  private Optional<String> lock(String table, Revision revision) {
    return locksOn(table, revision).stream()
        .filter(this::changesRows)
        .findFirst()
        .map(lock -> "Replace " + lock.id() + " is changing those hours: end it, or undo it first");
  }

  List<ReplaceLock> locksOn(String table, Revision revision) {
    return state.locks.stream()
        .filter(lock -> lock.table().equals(table))
        .filter(lock ->
            revision.before().stream().anyMatch(each -> lock.interval().contains(each.start())))
        .toList();
  }

  private boolean changesRows(ReplaceLock lock) {
    Job job = state.jobs.find(lock.job());
    return job == null || job.spec().changesRows();
  }
}
