package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Job;
import io.varve.timeline.TableView;
import io.varve.timeline.WaitingBackfill;
import java.util.List;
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

  static List<WaitingBackfill> waitingIn(State state, TableView table) {
    return state.rules.since(Rules.V5) ? WaitingBackfill.of(state.jobs, table) : List.of();
  }

  /** Those whose later rows a replace of these hours may mix with their earlier ones. */
  List<WaitingBackfill> endangeredBy(TableView table, Interval hours) {
    return waitingIn(state, table).stream()
        .filter(each -> each.interval().overlaps(hours))
        .map(each -> new WaitingBackfill(each.id(), each.interval().intersect(hours)))
        .filter(each -> each.hasLaterAppendsIn(table))
        .toList();
  }

  void overtake(TableView table, Interval hours) {
    for (WaitingBackfill backfill : endangeredBy(table, hours)) {
      Job job = Objects.requireNonNull(state.jobs.find(backfill.id()));
      records.put(job.stopped(Job.State.FAILED, OVERTAKEN));
    }
  }
}
