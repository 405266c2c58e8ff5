package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Job;
import io.varve.timeline.TableView;
import io.varve.timeline.WaitingBackfill;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link WaitingBackfill} carries the rows that were appended since its request, or fails. */
record BackfillRules(State state, JobRecords records) {
  static final String OVERTAKEN =
      "rows were appended to its hours while it waited, and another replace of them came first. It would have discarded those rows, so nothing was changed";

  @Nullable WaitingBackfill waiting(Job job) {
    return state.rules.since(Rules.V5)
            && job.attempts() == 0
            && WaitingBackfill.isOne(job.spec(), state.table(job.spec().table()))
        ? new WaitingBackfill(job.id(), job.spec().interval())
        : null;
  }

  /** A unique table's replace may have dropped a later row as a repeat of its own output. */
  boolean canCut(WaitingBackfill backfill, TableView table) {
    Interval hours = backfill.interval();
    return backfill.canCut(table)
        && (!table.schema().hasIdentity()
            || state.book(table.name()).replacedIndex().between(hours.start(), hours.end()).stream()
                .allMatch(replaced -> replaced.commit() < backfill.id()));
  }

  /** Fails those whose later rows a new lock may mix with their earlier ones. */
  void overtake(TableView table, Interval locked) {
    if (!state.rules.since(Rules.V5)) {
      return;
    }
    for (WaitingBackfill backfill : WaitingBackfill.of(state.jobs, table)) {
      if (backfill.interval().overlaps(locked)
          && new WaitingBackfill(backfill.id(), backfill.interval().intersect(locked))
              .hasLaterAppendsIn(table)) {
        Job job = Objects.requireNonNull(state.jobs.find(backfill.id()));
        records.put(job.stopped(Job.State.FAILED, OVERTAKEN));
      }
    }
  }
}
