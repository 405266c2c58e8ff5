package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.base.Digests;
import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Entry;
import io.varve.timeline.Inbox;
import io.varve.timeline.JobSpec;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cut that was found well after its request came stands only if it makes no difference: its hours
 * have gained no row in between, and gain none from a stream while it fills.
 */
record LateCutRules(State state) {
  static final String ROWS_SINCE =
      "The interval has got rows or changed since the request was first sent, and its cut of then is not known. To replace those rows too, start anew with another id";

  static final String EVENTS_SINCE =
      "Where Kafka ended was not known in time, or its open transactions were too large to read, so events that came after the request might have been replaced. To replace those too, start anew with another id";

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

  Outcome pause(Command.PauseForEnds command) {
    TableView table = state.table(command.table());
    Arrival arrival = table.arrivalIndex().find(command.arrival());
    if (arrival != null
        && arrival.fills()
        && requireNonNull(arrival.cut()).pause() == null
        && table.streams().stream()
            .anyMatch(it -> it.topicId() != null && !arrival.divides(it.topicId()))) {
      var paused = arrival.with(requireNonNull(arrival.cut()).with(BackfillCut.Pause.ASKED));
      new BackfillRules(state).put(command.table(), paused);
      new TaskRules(state).giveNotice(command.table());
    }
    return state.done();
  }

  /** How long after it began all tasks must know its ends. */
  private static long dueMillis(BackfillCut cut) {
    return cut.pause() == BackfillCut.Pause.CONFIRMED
        ? BackfillCut.PAUSE_MILLIS
        : 2 * BackfillCut.STEP_MILLIS;
  }

  /** Ends may take long to be logged, as long as they were seen in time and tasks have waited. */
  Arrival judge(Arrival arrival, Command.NoteEnds ends) {
    BackfillCut cut = requireNonNull(arrival.cut());
    long took = state.wallMillis - cut.beganMillis();
    boolean late =
        took - ends.ageMillis() > BackfillCut.STEP_MILLIS
            || took > dueMillis(cut)
            || cut.heardLate()
            || (ends.doubts() != null && ends.doubts().mixed());
    return late ? arrival.with(cut.foundLate()) : arrival;
  }

  private boolean hasRowsSince(TableView table, Arrival arrival, long since) {
    return hasRowsBetween(table, arrival.interval(), since, arrival.position());
  }

  private boolean hasRowsBetween(TableView table, Interval hours, long since, long through) {
    return new BackfillRules(state).isReplacedSince(since, table, hours)
        || new BackfillCuts(table).haveRowsBetween(hours, since, through)
        || table.buckets(hours).stream()
            .map(bucket -> state.lastRepeats.find(keyOf(table, bucket.start())))
            .anyMatch(repeat -> repeat != null && repeat.seq() > since)
        || table.inbox().appends().stream()
            .filter(append -> append.read() != null && append.commit() > since)
            .flatMap(append -> append.entries().stream())
            .anyMatch(entry -> hours.contains(entry.stored().summary().minTime()));
  }

  /** A repeat leaves no row, and yet its event must outlast a replace that cut before it. */
  void noteRepeats(TableView table, Inbox.Append sealed) {
    if (state.rules.since(Rules.V7)) {
      for (Entry entry : sealed.entries()) {
        long bucket = BucketEditor.bucketOf(table.schema(), entry.stored());
        state.lastRepeats =
            state.lastRepeats.with(keyOf(table, bucket), state.commit, state.done());
      }
    }
  }

  private static long keyOf(TableView table, long bucket) {
    return Digests.of(Long.toString(table.id()), Long.toString(bucket));
  }

  private void markLate(String name, Arrival arrival) {
    if (arrival.fills()) {
      new BackfillRules(state).put(name, arrival.with(requireNonNull(arrival.cut()).foundLate()));
    }
  }

  /** Call it when a task confirms a notice, or commits without having done so. */
  void noteUnheard(String name) {
    TableView table = state.table(name);
    for (Arrival arrival : table.arrivals()) {
      BackfillCut cut = arrival.cut();
      if (cut == null || !arrival.fills() || !state.rules.since(Rules.V7) || cut.heardLate()) {
        continue;
      }
      if (state.wallMillis - cut.beganMillis() > dueMillis(cut)) {
        new BackfillRules(state).put(name, arrival.with(cut.withSlowTask()));
      } else if (cut.pause() == BackfillCut.Pause.ASKED
          && table.tasks().stream().allMatch(task -> task.notice() == null)) {
        new BackfillRules(state).put(name, arrival.with(cut.with(BackfillCut.Pause.CONFIRMED)));
      }
    }
  }

  /** Notes the cuts to which a stream's commit gives early rows. */
  void noteAppend(String name, Task task, @Nullable String topicId, Command.CommitAppend command) {
    if (task.notice() != null) {
      noteUnheard(name);
    }
    for (Arrival arrival : state.table(name).arrivals()) {
      if (arrival.fills() && hasEarlyRows(command, arrival)) {
        BackfillCut cut = requireNonNull(arrival.cut()).withEarlyRows();
        boolean late = cut.heardLate() && topicId != null && passes(command, arrival, topicId);
        new BackfillRules(state).put(name, arrival.with(late ? cut.foundLate() : cut));
      }
    }
  }

  private static boolean hasEarlyRows(Command.CommitAppend command, Arrival arrival) {
    List<StoredSegment> backlog = Objects.requireNonNullElse(command.backlog(), List.of());
    return command.segments().stream()
            .anyMatch(sealed -> isEarly(sealed.data(), command.sealedLateFor(), arrival))
        || IntStream.range(0, backlog.size())
            .anyMatch(i -> isEarly(backlog.get(i), command.backlogLateFor(i), arrival));
  }

  private static boolean isEarly(StoredSegment segment, List<Long> lateFor, Arrival arrival) {
    return !lateFor.contains(arrival.id())
        && arrival.interval().contains(segment.summary().minTime());
  }

  private static boolean passes(Command.CommitAppend command, Arrival arrival, String topicId) {
    return arrival.divides(topicId)
        && !command.sealedLateFor().contains(arrival.id())
        && command.advances().stream()
            .anyMatch(each ->
                arrival.hasLate(topicId, each.partition(), each.from(), each.to().offset()));
  }
}
