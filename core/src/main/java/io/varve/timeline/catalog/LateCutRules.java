package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.JobSpec;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cut that was found well after its request came stands only if it makes no difference: its hours
 * have gained no row in between, and gain none from a stream while it fills.
 */
record LateCutRules(State state) {
  static final String ROWS_SINCE =
      "The interval has got rows or changed since the request was first sent, and its cut of then is not known. To replace those rows too, start anew with another id";

  static final String EVENTS_SINCE =
      "Where Kafka ended was not known in time, or an open transaction lay before that end, so events that came after the request might have been replaced. To replace those too, start anew with another id";

  /** For an arrival that this commit has made. */
  void requireNoneSince(String name, long id, long since) {
    Arrival arrival = requireNonNull(state.table(name).arrivalIndex().find(id));
    if (hasRowsSince(state.table(name), arrival, since)) {
      throw Refusal.conflict(ROWS_SINCE);
    }
    markLate(name, arrival);
  }

  /**
   * A REPLACE has no cut until its job locks, so a repeat has none to keep. One that only maps its
   * own rows treats the later ones as an UPDATE would. A live row's age is not known.
   */
  void admitRepeat(JobSpec job, long firstTried) {
    if (job.kind() != JobSpec.Kind.REPLACE || !job.changesRows() || job.footprint() != null) {
      return;
    }
    TableView table = state.table(job.table());
    if (hasRowsBetween(table, job.interval(), firstTried, state.commit)
        || table.buckets(job.interval()).stream().anyMatch(each -> !each.pending().isEmpty())) {
      throw Refusal.conflict(ROWS_SINCE);
    }
  }

  Outcome doubt(Command.DoubtCut command) {
    TableView table = state.table(command.table());
    Arrival arrival = table.arrivalIndex().find(command.arrival());
    if (arrival == null || arrival.taken() || arrival.id() <= command.firstTriedAt()) {
      return state.done();
    }
    if (hasRowsSince(table, arrival, command.firstTriedAt())) {
      new BackfillRules(state).end(table.name(), arrival, ROWS_SINCE);
    } else {
      markLate(table.name(), arrival);
    }
    return state.done();
  }

  Outcome noteTransaction(Command.NoteLateTransaction command) {
    String name = new TaskRules(state).book(command.task()).table();
    state.table(name).arrivals().stream()
        .filter(arrival -> command.arrivals().contains(arrival.id()))
        .forEach(arrival -> markLate(name, arrival));
    return state.done();
  }

  private boolean hasRowsSince(TableView table, Arrival arrival, long since) {
    return hasRowsBetween(table, arrival.interval(), since, arrival.position());
  }

  private boolean hasRowsBetween(TableView table, Interval hours, long since, long through) {
    return new BackfillRules(state).isReplacedSince(since, table, hours)
        || new BackfillCuts(table).haveRowsBetween(hours, since, through)
        || table.inbox().appends().stream()
            .filter(append -> append.read() != null && append.commit() > since)
            .flatMap(append -> append.entries().stream())
            .anyMatch(entry -> hours.contains(entry.stored().summary().minTime()));
  }

  private void markLate(String name, Arrival arrival) {
    if (arrival.fills()) {
      new BackfillRules(state).put(name, arrival.with(requireNonNull(arrival.cut()).foundLate()));
    }
  }

  /** Call it when a task confirms a notice, or commits without having done so. */
  void noteUnheard(String name) {
    for (Arrival arrival : state.table(name).arrivals()) {
      BackfillCut cut = arrival.cut();
      if (cut != null
          && arrival.fills()
          && state.rules.since(Rules.V7)
          && state.wallMillis - cut.beganMillis() > 2 * BackfillCut.STEP_MILLIS) {
        new BackfillRules(state).put(name, arrival.with(cut.withSlowTask()));
      }
    }
  }

  /** Notes the cuts to which a stream's commit gives early rows. */
  void noteAppend(String name, Task task, @Nullable String topicId, Command.CommitAppend command) {
    if (task.notice() != null) {
      noteUnheard(name);
    }
    List<Long> lateFor = Objects.requireNonNullElse(command.lateFor(), List.of());
    for (Arrival arrival : state.table(name).arrivals()) {
      if (arrival.fills()
          && !lateFor.contains(arrival.id())
          && segmentsOf(command)
              .anyMatch(segment -> arrival.interval().contains(segment.summary().minTime()))) {
        BackfillCut cut = requireNonNull(arrival.cut()).withEarlyRows();
        boolean late = cut.heardLate() && topicId != null && passes(command, arrival, topicId);
        new BackfillRules(state).put(name, arrival.with(late ? cut.foundLate() : cut));
      }
    }
  }

  private static boolean passes(Command.CommitAppend command, Arrival arrival, String topicId) {
    return arrival.divides(topicId)
        && command.advances().stream()
            .anyMatch(each -> each.to().offset() > arrival.endOf(topicId, each.partition()));
  }

  private static Stream<StoredSegment> segmentsOf(Command.CommitAppend command) {
    return Stream.concat(
        command.segments().stream().map(Command.Sealed::data),
        Stream.ofNullable(command.backlog()).flatMap(List::stream));
  }
}
