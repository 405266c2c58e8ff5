package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Job;
import io.varve.timeline.KeptOffsets;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.TaskCut;
import io.varve.timeline.WaitingBackfill;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The life of an {@link Arrival}, and the ends that part its streams' records. */
record BackfillRules(State state) {
  static final String OVERTAKEN =
      "rows were appended to its hours while it waited, and another replace of them came first. It would have discarded those rows, so nothing was changed";

  static final String MIXED =
      "The interval got rows while the request waited, and they can no longer be told from those that it is to replace";

  /** For listing the files and waiting for streams, and for a client to try again. */
  static final long PREPARATION_MILLIS = Duration.ofMinutes(2).toMillis();

  /** A little more than a router waits for streams. */
  static final long HOLD_MILLIS = Duration.ofSeconds(30).toMillis();

  /** Under version 6, how long after its request a backfill may replace what reaches Kafka. */
  private static final long ENDS_DUE_MILLIS = 10_000;

  private static final String ENDS_OVERDUE =
      "Kafka did not tell in time where its topics ended, so events that came after the request would have been replaced. Send it again if the new rows hold those too";

  private static final int MAX_ARRIVALS = 2_048;

  /** In place of a table's id, for a first try that no longer counts under version 6. */
  private static final long NO_TABLE = -1;

  /** For a request without an id, or of version 6, whose retry gets even an arrival that ended. */
  Outcome announce(Command.AnnounceBackfill command, LockRules locks) {
    TableView table = state.table(command.table());
    DimensionRules.refuseOutsideRows(table);
    Interval hours = command.interval();
    if (command.contents() != 0) {
      Memory.Memo first = state.firstArrivals.find(command.contents());
      if (first != null && first.seq() == table.id() && resumes(table, hours, first.outcome())) {
        return first.outcome();
      }
      state.firstArrivals = state.firstArrivals.with(command.contents(), table.id(), state.done());
    }
    begin(command, table, locks);
    return state.done();
  }

  void begin(Command.AnnounceBackfill command, TableView table, LockRules locks) {
    DimensionRules.refuseOutsideRows(table);
    LockRules.requireWholeBuckets(table, command.interval());
    // The cut would lie at the end of what that stream owes, which is all that comes until then.
    if (command.ignoresStreams() && table.holdsAStream() && !table.schema().hasIdentity()) {
      throw Refusal.conflict(
          "A stream of table %s waits since a promotion, so events that come after this request would be replaced. Reset it first"
              .formatted(table.name()));
    }
    begin(table, command.interval(), !command.ignoresStreams(), locks);
  }

  /** Renews a first try's cut. One that has ended with nothing to keep gives way to a new one. */
  private boolean resumes(TableView table, Interval hours, Outcome first) {
    long id = first.expect(Outcome.Done.class).commit();
    return renew(table, id)
        || !state.rules.since(Rules.V6)
        || state.failedFlushes.find(id) != null
        || hasChangedSince(id, table, hours)
        || table.buckets(hours).stream().anyMatch(each -> !each.pending().isEmpty());
  }

  /** Gives an arrival the time for another try, unless it has ended. */
  boolean renew(TableView table, long id) {
    Arrival arrival = table.arrivalIndex().find(id);
    if (arrival == null) {
      return false;
    }
    BackfillCut cut = arrival.cut();
    if (cut != null) {
      put(
          table.name(),
          arrival
              .lastingUntil(state.now + PREPARATION_MILLIS)
              .with(arrival.fills() ? cut.holdingUntil(state.now + HOLD_MILLIS) : cut));
    }
    return true;
  }

  /** The arrival of a first try from before {@link RequestRules}, or 0. */
  long cutOfVersion6(Command.AnnounceBackfill command, TableView table) {
    Memory.Memo first = state.firstArrivals.find(command.contents());
    return first != null && (first.seq() == table.id() || first.seq() == NO_TABLE)
        ? first.outcome().expect(Outcome.Done.class).commit()
        : 0;
  }

  /** Adds an arrival of this commit. */
  Arrival begin(TableView table, Interval hours, boolean awaitsStreams, LockRules locks) {
    String name = table.name();
    Refusal.limit(table.arrivals().size() + 1, MAX_ARRIVALS, "waiting backfills of a table");
    keepPositions(state, table, hours, locks);
    var arrival = new Arrival(state.commit, hours, state.now + PREPARATION_MILLIS, 0);
    if (state.rules.since(Rules.V6)) {
      for (Arrival other : table.arrivals()) {
        if (other.interval().overlaps(hours) && other.cut() == null) {
          withdraw(name, other.id());
        }
      }
      arrival = withCut(arrival, name, awaitsStreams);
    }
    put(name, arrival);
    return arrival;
  }

  private Arrival withCut(Arrival arrival, String name, boolean awaitsStreams) {
    if (!awaitsStreams) {
      // Their early rows would be late for this one, and yet take an earlier commit.
      endFilling(
          name,
          other ->
              other.interval().overlaps(arrival.interval())
                  && requireNonNull(other.cut()).awaitsStreams(),
          "Another request for some of these hours came, and did not wait for the streams");
    }
    TableView table = state.table(name);
    var cut =
        BackfillCut.begun(arrival.id(), awaitsStreams, state.wallMillis, state.now + HOLD_MILLIS);
    // A unique table shows no row before its seal.
    if (table.streams().isEmpty() || (!awaitsStreams && table.schema().hasIdentity())) {
      return arrival.with(cut.filledIn(state.commit));
    }
    Arrival begun = arrival.with(cut);
    if (!awaitsStreams) {
      for (StreamView stream : table.streams()) {
        String topicId = stream.topicId();
        if (topicId != null) {
          begun = ending(begun, name, topicId, shownOffsets(table, stream), KeptOffsets.NONE);
        }
      }
      new TaskRules(state).giveNotice(name);
    }
    return begun;
  }

  /** How far queries may have shown each partition's rows. */
  private Map<Integer, Long> shownOffsets(TableView table, StreamView stream) {
    Map<Integer, Long> shown = new TreeMap<>();
    state.book(table.name()).offsets().stream()
        .filter(each -> each.partition().topicId().equals(stream.topicId()))
        .forEach(each -> shown.put(each.partition().number(), each.owedBelow()));
    for (Task task : table.tasksOf(stream.name())) {
      TaskCut cut = table.cut(task.id());
      for (int i = 0; cut != null && i < task.partitions().size(); i++) {
        shown.merge(task.partitions().get(i), cut.offsets().get(i), Math::max);
      }
    }
    return shown;
  }

  /**
   * Earlier cuts that lack these ends take them too, so that what is late for a cut is late for all
   * before it.
   */
  Outcome noteEnds(Command.NoteEnds command) {
    String name = command.table();
    String topicId = command.topicId();
    Arrival named = state.table(name).arrivalIndex().find(command.arrival());
    if (named == null || named.job() != 0 || named.divides(topicId)) {
      return state.done();
    }
    KeptOffsets kept = Objects.requireNonNullElse(command.kept(), KeptOffsets.NONE);
    if (named.cut() == null) {
      put(name, ending(named, name, topicId, command.offsets(), kept));
    } else if (named.fills()) {
      Predicate<Arrival> lacksThem = each -> each.id() <= named.id() && !each.divides(topicId);
      if (!state.rules.since(Rules.V7)) {
        var _ = endFilling(name, lacksThem.and(it -> took(it) > ENDS_DUE_MILLIS), ENDS_OVERDUE);
      }
      for (Arrival each : state.table(name).arrivals()) {
        if (each.fills() && lacksThem.test(each)) {
          Arrival judged =
              state.rules.since(Rules.V7) ? new LateCutRules(state).judge(each, command) : each;
          put(
              name,
              ending(
                  judged.doubting(topicId, command.doubts()),
                  name,
                  topicId,
                  command.offsets(),
                  kept));
        }
      }
      // A task that does not hear of them is replaced.
      new TaskRules(state).giveNotice(name);
    }
    return state.done();
  }

  private long took(Arrival arrival) {
    return state.wallMillis - requireNonNull(arrival.cut()).beganMillis();
  }

  /** Nothing is late that is committed, or is early for an earlier cut of the same hours. */
  private Arrival ending(
      Arrival arrival, String name, String topicId, Map<Integer, Long> offsets, KeptOffsets kept) {
    Map<Integer, Long> committed = new TreeMap<>();
    state.book(name).offsets().stream()
        .filter(each -> each.partition().topicId().equals(topicId))
        .forEach(each -> committed.put(each.partition().number(), each.committed()));
    Arrival ended =
        arrival.reaching(topicId, offsets, kept).reaching(topicId, committed, KeptOffsets.NONE);
    for (Arrival other : new BackfillCuts(state.table(name)).overlapping(arrival.interval())) {
      if (other.id() < arrival.id() && other.divides(topicId)) {
        ended =
            ended.reaching(
                topicId, requireNonNull(other.ends().get(topicId)), other.keptOf(topicId));
      }
    }
    return ended;
  }

  /** A task may pass an arrival's ends before it hears of them, and so moves them. */
  void noteAppend(String name, Task task, Command.CommitAppend command) {
    StreamView stream = state.table(name).stream(task.stream());
    String topicId = stream == null ? null : stream.topicId();
    if (state.rules.since(Rules.V7)) {
      new LateCutRules(state).noteAppend(name, task, topicId, command);
    }
    TableView table = state.table(name);
    for (Arrival arrival : table.arrivals()) {
      if (topicId == null || !arrival.divides(topicId)) {
        continue;
      }
      if (!command.sealedLateFor().contains(arrival.id())) {
        Arrival passed = arrival;
        for (Command.Advance each : command.advances()) {
          passed = passed.passing(topicId, each.partition(), each.from(), each.to().offset());
        }
        if (!passed.equals(arrival)) {
          put(name, passed);
        }
      } else if (arrival.cut() == null || table.schema().hasIdentity()) {
        put(name, arrival.withLateCommit(state.commit));
      }
    }
  }

  /** Gives this commit the producers' positions of an arrival, and no offset beyond its ends. */
  LockPositions positionsAt(Arrival arrival, LockPositions then, TableView table) {
    return requireNonNull(state.lockPositions.find(state.commit))
        .withProducersOf(then)
        .endingAt(arrival, table);
  }

  static void keepPositions(State state, TableView table, Interval interval, LockRules locks) {
    locks.keepPositions(table, AsideRules.whyNoPositions(state, table, interval) == null, 0);
  }

  boolean hasChangedSince(long commit, TableView table, Interval hours) {
    return isReplacedSince(commit, table, hours)
        || table.buckets(hours).stream().anyMatch(each -> !each.committedAfter(commit).isEmpty());
  }

  boolean isReplacedSince(long commit, TableView table, Interval hours) {
    return state.book(table.name()).replacedIndex().between(hours.start(), hours.end()).stream()
        .anyMatch(replaced -> replaced.commit() > commit);
  }

  Outcome withdraw(Command.WithdrawBackfill command) {
    Arrival arrival = state.table(command.table()).arrivalIndex().find(command.arrival());
    if (arrival != null && arrival.cut() != null && arrival.taken()) {
      return state.done();
    }
    Memory.Memo first = state.firstArrivals.find(command.contents());
    if (first != null && first.outcome().equals(new Outcome.Done(command.arrival()))) {
      state.firstArrivals = state.firstArrivals.with(first.key(), NO_TABLE, first.outcome());
    }
    withdraw(command.table(), command.arrival());
    return state.done();
  }

  void withdraw(String table, long id) {
    Arrival arrival = state.table(table).arrivalIndex().find(id);
    if (arrival != null && !arrival.taken()) {
      forget(table, arrival);
      state.lockPositions = state.lockPositions.without(id);
    }
  }

  /**
   * Call it before something takes the entries through a commit for complete. It waits for the cuts
   * that still fill, or ends those whose requests have gone quiet.
   */
  void makeWay(String name, Predicate<Interval> touches, long commit) {
    Predicate<Arrival> before = each -> each.id() <= commit && touches.test(each.interval());
    if (new BackfillCuts(state.table(name))
        .all()
        .filter(before)
        .anyMatch(each -> requireNonNull(each.cut()).holdsUntil() != 0)) {
      throw new Refusal(
          Outcome.Reason.NOT_READY,
          "Another replace of some of those hours is waiting for the streams: try again");
    }
    var _ = endFilling(name, before, "Another job took some of these hours between its tries");
  }

  /** Call it when a stream's offsets cease to lead on from those that the cuts know. */
  void streamMoved(String table, String stream) {
    endFilling(
        table, _ -> true, "Stream " + stream + " was changed or reset while the request waited");
  }

  /** Ends some of the cuts that still fill, and says whether there were any. */
  boolean endFilling(String name, Predicate<Arrival> chosen, String why) {
    List<Arrival> ended =
        state.table(name).arrivals().stream().filter(Arrival::fills).filter(chosen).toList();
    ended.forEach(arrival -> end(name, arrival, why));
    return !ended.isEmpty();
  }

  /** Ends a cut that has no job or lock, and remembers what to tell its request. */
  void end(String name, Arrival arrival, String why) {
    withdraw(name, arrival.id());
    Outcome refusal = Refusal.conflict(why).outcome();
    state.failedFlushes = state.failedFlushes.with(arrival.id(), 0, refusal, Sizes.of(refusal));
  }

  void expire(String name) {
    for (Arrival arrival : state.table(name).arrivals()) {
      BackfillCut cut = arrival.cut();
      if (arrival.taken()) {
        Job job = state.jobs.find(arrival.job());
        if (cut == null && (job == null || !WaitingBackfill.isWaiting(job))) {
          forget(name, arrival);
        }
      } else if (state.now >= arrival.deadline()) {
        if (arrival.fills()) {
          end(
              name,
              arrival,
              "It was first sent minutes ago, and streams may have got events since");
        } else {
          withdraw(name, arrival.id());
        }
      } else if (cut != null && cut.holdsUntil() != 0 && state.now >= cut.holdsUntil()) {
        put(name, arrival.with(cut.holdingUntil(0)));
      }
    }
  }

  /** Ends the cut of a lock from outside, or of a job, which has ended. */
  void forgetCutOf(String name, long lock, long job) {
    TableView table = state.tables.find(name);
    Arrival arrival = table == null ? null : new BackfillCuts(table).ofLock(lock, job);
    if (arrival != null) {
      forget(name, arrival);
    }
  }

  /** Whether positions are those of a cut that has yet to hand them on. */
  boolean needsPositions(long commit) {
    return state.tables.stream()
        .map(table -> table.arrivalIndex().find(commit))
        .filter(Objects::nonNull)
        .anyMatch(arrival -> arrival.cut() != null && arrival.cut().lock() == 0);
  }

  void put(String name, Arrival arrival) {
    TableView table = state.table(name);
    state.put(table.withArrivals(table.arrivalIndex().with(arrival)));
  }

  private void forget(String name, Arrival arrival) {
    TableView table = state.table(name);
    state.put(table.withArrivals(table.arrivalIndex().without(arrival.id())));
    if (arrival.cut() != null) {
      new SpareRules(state, new FileRules(state)).dropUnneeded(name, arrival.interval());
    }
  }
}
