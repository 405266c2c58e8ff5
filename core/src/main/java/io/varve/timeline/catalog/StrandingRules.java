package io.varve.timeline.catalog;

import io.varve.base.Interval;
import io.varve.timeline.Arrival;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.Job;
import io.varve.timeline.TableView;
import io.varve.timeline.WaitingBackfill;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The backfills of version 5 of the rules, which have no {@link io.varve.timeline.BackfillCut}. A
 * {@link WaitingBackfill} moves its late entries past its cut at its first lock, or fails.
 */
record StrandingRules(State state, JobRecords records) {
  /**
   * Ties the job that this commit queues to its arrival.
   *
   * @param announced 0 if the request came before the upgrade was finalized
   */
  void queue(TableView table, Interval interval, long announced, LockRules locks) {
    Arrival arrival = table.arrivalIndex().find(announced);
    LockPositions then = state.lockPositions.find(announced);
    BackfillRules.keepPositions(state, table, interval, locks);
    if (arrival != null && then != null) {
      arrivals().put(table.name(), arrival.queuedAs(state.commit));
      turnBackPositions(arrival, then, table);
    } else if (announced != 0 && arrivals().hasChangedSince(announced, table, interval)) {
      throw Refusal.conflict("No job was started. " + BackfillRules.MIXED);
    }
  }

  /** Grants a lock from outside that carries what came since its arrival, and ends that. */
  Outcome lock(Command.LockReplace command, long leaseMillis, LockRules locks) {
    TableView table = state.table(command.table());
    Interval hours = command.interval();
    Arrival arrival = table.arrivalIndex().find(command.arrival());
    LockPositions then = state.lockPositions.find(command.arrival());
    arrivals().withdraw(table.name(), command.arrival());
    if (arrival == null || then == null) {
      Outcome granted = locks.grant(table.name(), hours, null, 0, leaseMillis);
      if (arrivals().hasChangedSince(command.arrival(), table, hours)) {
        throw Refusal.conflict("No lock was taken. " + BackfillRules.MIXED);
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
    state.lockPositions = state.lockPositions.with(arrivals().positionsAt(arrival, then, table));
  }

  private BackfillRules arrivals() {
    return new BackfillRules(state);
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
            && arrivals().isReplacedSince(backfill.cut(), table, backfill.interval()));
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
        arrivals().withdraw(table.name(), backfill.arrival());
      } else {
        records.put(job.stopped(Job.State.FAILED, BackfillRules.OVERTAKEN));
      }
    }
  }
}
