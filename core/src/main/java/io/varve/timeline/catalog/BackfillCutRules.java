package io.varve.timeline.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.BackfillCut;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.Job;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands a {@link BackfillCut} to its job or its lock, and settles its races with whatever else cuts
 * the same hours.
 */
record BackfillCutRules(State state, JobRecords records) {
  private static final String UNPLACED =
      "No lock was taken. The streams' positions were not known when the request came: send it again";

  /** Whether a request that names an arrival, or none, goes by these rules. */
  boolean applyTo(TableView table, long arrival) {
    Arrival found = table.arrivalIndex().find(arrival);
    return state.rules.since(Rules.V6) && (found == null || found.cut() != null);
  }

  /**
   * Ties the job that this commit queues to its cut.
   *
   * @param announced 0 if this commit is to be the cut
   */
  void queue(TableView table, Interval hours, long announced, LockRules locks) {
    Arrival arrival = filled(table, hours, announced, "No job was started. ", locks);
    arrivals().put(table.name(), arrival.queuedAs(state.commit));
  }

  Outcome lock(Command.LockReplace command, long leaseMillis, LockRules locks) {
    String name = command.table();
    Interval hours = command.interval();
    locks.requireFree(state.table(name), hours);
    Arrival arrival =
        filled(state.table(name), hours, command.arrival(), "No lock was taken. ", locks);
    TableView table = state.table(name);
    BackfillCuts cuts = new BackfillCuts(table);
    BackfillCut locked = cutOf(arrival).lockedBy(state.commit);
    // With nothing in between, its own commit serves, and a query under it may be put back later.
    if (cuts.overlapping(hours).size() == 1
        && !cuts.haveRowsBetween(hours, arrival.position(), state.commit)) {
      arrivals().put(name, arrival.with(locked.movedTo(state.commit)));
      return locks.grant(name, hours, null, 0, leaseMillis);
    }
    LockPositions positions = requireNonNull(state.lockPositions.find(arrival.id()));
    if (positions.streams().isEmpty() && !table.streams().isEmpty()) {
      String misplaced = AsideRules.whyNoPositions(state, table, hours);
      throw Refusal.conflict(misplaced == null ? UNPLACED : misplaced);
    }
    arrivals().put(name, arrival.with(locked));
    return locks.grantAt(arrival.position(), positions, table, hours, leaseMillis);
  }

  /** Fills a cut whose lock must wait for another, so that it holds up nobody meanwhile. */
  void fill(TableView table, Arrival arrival, LockRules locks) {
    arrivals().put(table.name(), filled(table, arrival.interval(), arrival.id(), "", locks));
  }

  /** From this commit on, all that streams commit is late. */
  private Arrival filled(TableView table, Interval hours, long id, String lead, LockRules locks) {
    Arrival arrival = table.arrivalIndex().find(id);
    if (arrival == null || !state.lockPositions.has(id)) {
      requireNothingToKeep(table, hours, id, lead);
      arrivals().withdraw(table.name(), id);
      arrival = arrivals().begin(state.table(table.name()), hours, true, locks);
    }
    if (arrival.taken() || !arrival.interval().equals(hours)) {
      throw Refusal.conflict(lead + "Its cut belongs to another request");
    }
    arrivals().makeWay(table.name(), hours::overlaps, arrival.id() - 1);
    if (!arrival.fills()) {
      return arrival;
    }
    if (cutOf(arrival).late() && cutOf(arrival).gained()) {
      throw Refusal.conflict(lead + LateCutRules.EVENTS_SINCE);
    }
    LockPositions then = requireNonNull(state.lockPositions.find(arrival.id()));
    BackfillRules.keepPositions(state, table, hours, locks);
    LockPositions positions = arrivals().positionsAt(arrival, then, table).filedUnder(arrival.id());
    state.lockPositions = state.lockPositions.without(state.commit).with(positions);
    return arrival.with(cutOf(arrival).filledIn(state.commit));
  }

  private void requireNothingToKeep(TableView table, Interval hours, long ended, String lead) {
    Memory.Memo failure = state.failedFlushes.find(ended);
    if (failure != null && failure.outcome() instanceof Outcome.Refused refused) {
      throw Refusal.conflict(lead + refused.message());
    }
    if (ended != 0 && arrivals().hasChangedSince(ended, table, hours)) {
      throw Refusal.conflict(lead + BackfillRules.MIXED);
    }
  }

  /** Gives a job its first lock, as if it had held an idle one since its cut. */
  Outcome claim(Job job, Arrival arrival, long session, LockRules locks) {
    state.jobs = state.jobs.with(job.claimed(session, state.commit, arrival.id()));
    return locks.grantAsOf(arrival.position(), job);
  }

  /** The client of a lock that it never learned of will ask again, and must get the same cut. */
  void reopen(ReplaceLock lock) {
    Arrival arrival = new BackfillCuts(state.table(lock.table())).ofLock(lock.id(), 0);
    if (arrival != null) {
      arrivals().put(lock.table(), arrival.with(cutOf(arrival).lockedBy(0)));
    }
  }

  /**
   * A replace has switched some buckets, and stamped its output with its own cut. An earlier cut
   * there moves up to that, so as to hide the output, unless it would then hide late rows too.
   *
   * @param earlier the table before the switch
   */
  void overtake(TableView earlier, long cut, List<Long> starts) {
    BackfillCuts cuts = new BackfillCuts(earlier);
    for (Arrival arrival : cuts.all().toList()) {
      if (arrival.position() < cut && starts.stream().anyMatch(arrival.interval()::contains)) {
        if (canMove(cuts, arrival, cut)) {
          arrivals().put(earlier.name(), arrival.with(cutOf(arrival).movedTo(cut)));
        } else {
          fail(earlier.name(), arrival);
        }
      }
    }
  }

  private static boolean canMove(BackfillCuts cuts, Arrival arrival, long commit) {
    return !cuts.haveRowsBetween(arrival.interval(), arrival.position(), commit)
        && cuts.overlapping(arrival.interval()).stream()
            .noneMatch(other -> other.fills() && other.id() <= commit);
  }

  /** Whether a replace of some hours that cut now would fail a backfill. */
  boolean endangers(TableView table, Interval hours) {
    BackfillCuts cuts = new BackfillCuts(table);
    return cuts.overlapping(hours).stream()
        .anyMatch(each -> !each.fills() && !canMove(cuts, each, state.commit));
  }

  /** A spare that a cut keeps may repeat an erased row, and nothing else would rewrite it. */
  void erased(String name, Interval hours) {
    TableView table = state.table(name);
    for (Arrival arrival : new BackfillCuts(table).overlapping(hours)) {
      if (table.inbox().spares().stream()
          .anyMatch(spares ->
              hours.contains(spares.start())
                  && arrival.interval().contains(spares.start())
                  && !spares.committedAfter(arrival.position()).isEmpty())) {
        fail(name, arrival);
      }
    }
  }

  private void fail(String name, Arrival arrival) {
    Job job = state.jobs.find(arrival.job());
    if (job == null) {
      arrivals().end(name, arrival, BackfillRules.MIXED);
    } else {
      records.put(job.stopped(Job.State.FAILED, BackfillRules.OVERTAKEN));
    }
  }

  /** The cut of an attempt's own lock, or of the lock from outside that it fills. */
  static @Nullable Arrival cutOf(State state, ReplaceLock attempt) {
    Job job = state.jobs.find(attempt.job());
    long filled = job == null ? 0 : job.spec().replace();
    BackfillCuts cuts = new BackfillCuts(state.table(attempt.table()));
    return filled == 0 ? cuts.ofLock(attempt.id(), attempt.job()) : cuts.ofLock(filled, 0);
  }

  private static BackfillCut cutOf(Arrival arrival) {
    return requireNonNull(arrival.cut());
  }

  private BackfillRules arrivals() {
    return new BackfillRules(state);
  }
}
