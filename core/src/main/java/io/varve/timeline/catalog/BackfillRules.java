package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Task;
import io.varve.timeline.WaitingBackfill;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A {@link WaitingBackfill} carries the rows that were appended since its request, or fails. */
record BackfillRules(State state, JobRecords records) {
  static final String OVERTAKEN =
      "rows were appended to its hours while it waited, and another replace of them came first. It would have discarded those rows, so nothing was changed";

  private static final String MIXED =
      "The interval got rows while the request waited, and they can no longer be told from those that it is to replace";

  /**
   * For listing the files and waiting for streams. A dead router holds up some merges this long.
   */
  static final long PREPARATION_MILLIS = Duration.ofMinutes(2).toMillis();

  private static final int MAX_ARRIVALS = 2_048;

  /** In place of a table's id, for a first try that no longer counts. */
  private static final long NO_TABLE = -1;

  /** A retry gets the first try's arrival even if that has ended, so it hides no row in between. */
  Outcome announce(Command.AnnounceBackfill command, LockRules locks) {
    String name = command.table();
    Interval interval = command.interval();
    TableView table = state.table(name);
    if (command.contents() != 0) {
      Memory.Memo first = state.firstArrivals.find(command.contents());
      if (first != null && first.seq() == table.id()) {
        return first.outcome();
      }
      state.firstArrivals = state.firstArrivals.with(command.contents(), table.id(), state.done());
    }
    LockRules.requireWholeBuckets(table, interval);
    Refusal.limit(table.arrivals().size() + 1, MAX_ARRIVALS, "waiting backfills of a table");
    keepPositions(table, interval, locks);
    put(state, name, new Arrival(state.commit, interval, state.now + PREPARATION_MILLIS, 0));
    return state.done();
  }

  Outcome withdraw(Command.WithdrawBackfill command) {
    Memory.Memo first = state.firstArrivals.find(command.contents());
    if (first != null && first.outcome().equals(new Outcome.Done(command.arrival()))) {
      state.firstArrivals = state.firstArrivals.with(first.key(), NO_TABLE, first.outcome());
    }
    withdraw(command.table(), command.arrival());
    return state.done();
  }

  private void withdraw(String table, long id) {
    Arrival arrival = state.table(table).arrivalIndex().find(id);
    if (arrival != null && arrival.job() == 0) {
      forget(table, id);
      state.lockPositions = state.lockPositions.without(id);
    }
  }

  Outcome noteEnds(Command.NoteEnds command) {
    String topicId = command.topicId();
    Arrival arrival = state.table(command.table()).arrivalIndex().find(command.arrival());
    if (arrival != null && arrival.job() == 0 && !arrival.divides(topicId)) {
      Map<Integer, Long> committed = new TreeMap<>();
      state.book(command.table()).offsets().stream()
          .filter(each -> each.partition().topicId().equals(topicId))
          .forEach(each -> committed.put(each.partition().number(), each.committed()));
      put(
          state,
          command.table(),
          arrival.reaching(topicId, command.offsets()).reaching(topicId, committed));
    }
    return state.done();
  }

  /** A task may pass an arrival's ends before it hears of them, and so moves them. */
  static void noteAppend(State state, String name, Task task, Command.CommitAppend command) {
    TableView table = state.table(name);
    StreamView stream = table.stream(task.stream());
    String topicId = stream == null ? null : stream.topicId();
    for (Arrival arrival : table.arrivals()) {
      if (topicId == null || !arrival.divides(topicId)) {
        continue;
      }
      if (command.lateFor() != null && command.lateFor().contains(arrival.id())) {
        put(state, name, arrival.withLateCommit(state.commit));
      } else {
        Map<Integer, Long> passed = new TreeMap<>();
        command.advances().stream()
            .filter(each -> each.from() <= arrival.endOf(topicId, each.partition()))
            .forEach(each -> passed.put(each.partition(), each.to().offset()));
        put(state, name, arrival.reaching(topicId, passed));
      }
    }
  }

  /**
   * Ties the job that this commit queues to its arrival.
   *
   * @param announced 0 if the request came before the upgrade was finalized
   */
  void queue(TableView table, Interval interval, long announced, LockRules locks) {
    Arrival arrival = table.arrivalIndex().find(announced);
    LockPositions then = state.lockPositions.find(announced);
    keepPositions(table, interval, locks);
    if (arrival != null && then != null) {
      put(state, table.name(), arrival.queuedAs(state.commit));
      turnBackPositions(arrival, then, table);
    } else if (announced != 0 && hasChangedSince(announced, table, interval)) {
      throw Refusal.conflict("No job was started. " + MIXED);
    }
  }

  /** Grants a lock from outside that carries what came since its arrival, and ends that. */
  Outcome lock(Command.LockReplace command, long leaseMillis, LockRules locks) {
    TableView table = state.table(command.table());
    Interval hours = command.interval();
    Arrival arrival = table.arrivalIndex().find(command.arrival());
    LockPositions then = state.lockPositions.find(command.arrival());
    withdraw(table.name(), command.arrival());
    if (arrival == null || then == null) {
      Outcome granted = locks.grant(table.name(), hours, null, 0, leaseMillis);
      if (hasChangedSince(command.arrival(), table, hours)) {
        throw Refusal.conflict("No lock was taken. " + MIXED);
      }
      return granted;
    }
    WaitingBackfill backfill = WaitingBackfill.of(arrival, table);
    if (!backfill.hasLaterAppendsIn(table)) {
      return locks.grant(table.name(), hours, null, 0, leaseMillis);
    }
    long cut = state.commit - 1;
    Outcome granted = locks.grant(table.name(), hours, cut, 0, leaseMillis);
    rescueStranded(backfill, state.table(table.name()), cut);
    // If this lock were given up, a queued backfill would take those rows for later ones.
    overtake(state.table(table.name()), hours);
    locks.pinTables();
    turnBackPositions(arrival, then, table);
    return granted;
  }

  /** Makes this commit's positions those of an arrival. */
  private void turnBackPositions(Arrival arrival, LockPositions then, TableView table) {
    LockPositions now = Objects.requireNonNull(state.lockPositions.find(state.commit));
    state.lockPositions =
        state.lockPositions.with(now.withProducersOf(then).endingAt(arrival, table));
  }

  private static void keepPositions(TableView table, Interval interval, LockRules locks) {
    locks.keepPositions(table, AsideRules.whyNoPositions(table, interval) == null, 0);
  }

  private boolean hasChangedSince(long commit, TableView table, Interval hours) {
    return isReplacedSince(commit, table, hours)
        || table.buckets(hours).stream().anyMatch(each -> !each.committedAfter(commit).isEmpty());
  }

  private boolean isReplacedSince(long commit, TableView table, Interval hours) {
    return state.book(table.name()).replacedIndex().between(hours.start(), hours.end()).stream()
        .anyMatch(replaced -> replaced.commit() > commit);
  }

  void expire(TableView table) {
    for (Arrival arrival : table.arrivals()) {
      Job job = state.jobs.find(arrival.job());
      if (arrival.job() == 0 && state.now >= arrival.deadline()) {
        withdraw(table.name(), arrival.id());
      } else if (arrival.job() != 0 && (job == null || !WaitingBackfill.isWaiting(job))) {
        forget(table.name(), arrival.id());
      }
    }
  }

  private static void put(State state, String name, Arrival arrival) {
    TableView table = state.table(name);
    state.put(table.withArrivals(table.arrivalIndex().with(arrival)));
  }

  private void forget(String name, long arrival) {
    TableView table = state.table(name);
    state.put(table.withArrivals(table.arrivalIndex().without(arrival)));
  }

  @Nullable WaitingBackfill waiting(Job job) {
    TableView table = state.table(job.spec().table());
    return state.rules.since(Rules.V5)
            && job.attempts() == 0
            && WaitingBackfill.isOne(job.spec(), table)
        ? WaitingBackfill.of(job, table)
        : null;
  }

  /**
   * A lock's tables and positions are filed under its cut. A unique table's replace may have
   * dropped a later row as a repeat of its own output.
   */
  boolean canCut(WaitingBackfill backfill, TableView table) {
    long cut = backfill.cutIn(table);
    return backfill.canCutAt(cut, table)
        && (cut == backfill.cut() || (state.lockPositions.has(cut) && !state.pinned.has(cut)))
        && !(table.schema().hasIdentity()
            && isReplacedSince(backfill.cut(), table, backfill.interval()));
  }

  /**
   * Moves what came while the request waited for streams just past the cut. Any further, and it
   * would seem to have come after the requests that have followed.
   */
  void rescueStranded(WaitingBackfill backfill, TableView table, long cut) {
    // Another backfill would not know them for stranded afterwards.
    overtake(table, backfill.interval());
    FileRules files = new FileRules(state);
    BucketEditor buckets = new BucketEditor(state, table.name());
    for (Bucket bucket : table.buckets(backfill.interval())) {
      List<Entry> stranded = backfill.strandedIn(bucket);
      if (!stranded.isEmpty()) {
        stranded.forEach(entry -> files.refer(entry.stored().file()));
        buckets.postdate(bucket.start(), stranded, cut + 1);
        files.hide(stranded);
      }
    }
    buckets.save();
  }

  static List<WaitingBackfill> waitingIn(State state, TableView table) {
    return state.rules.since(Rules.V5) ? WaitingBackfill.of(state.jobs, table) : List.of();
  }

  /** Those whose later rows a replace of these hours may mix with their earlier ones. */
  List<WaitingBackfill> endangeredBy(TableView table, Interval hours) {
    return waitingIn(state, table).stream()
        .filter(each -> each.interval().overlaps(hours))
        .filter(each -> each.within(hours).hasLaterAppendsIn(table))
        .toList();
  }

  void overtake(TableView table, Interval hours) {
    for (WaitingBackfill backfill : endangeredBy(table, hours)) {
      Job job = state.jobs.find(backfill.job());
      if (job == null) {
        withdraw(table.name(), backfill.arrival());
      } else {
        records.put(job.stopped(Job.State.FAILED, OVERTAKEN));
      }
    }
  }
}
