package io.varve.timeline.catalog;

import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.RejectFile;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.List;

/**
 * Makes a job's change final. Its commit ends whatever else would keep the rows that it hid, and
 * the leader confirms when their files are gone.
 */
final class ErasureRules {
  /** By default, an erasure waits about this long for the older backups to go in any case. */
  private static final long LOCKED_OUT_MILLIS = Duration.ofMinutes(3).toMillis();

  private final State state;
  private final HistoryRules history;
  private final RejectRules rejects;
  private final FileRules files;
  private final LockRules locks;

  ErasureRules(
      State state, HistoryRules history, RejectRules rejects, FileRules files, LockRules locks) {
    this.state = state;
    this.history = history;
    this.rejects = rejects;
    this.files = files;
    this.locks = locks;
  }

  void begin(Job job) {
    String table = job.spec().table();
    history.erase(table);
    new RollupRules(state, files).rowsErased(table);
    new SpareRules(state, files).dropAllUnneeded(table);
    long discarded =
        state.rejectBooks.stream()
            .filter(book -> book.table().equals(table))
            .flatMap(book -> book.files().stream())
            .mapToLong(RejectFile::records)
            .sum();
    rejects.tableDropped(table);
    for (Job earlier : state.jobs) {
      if (earlier.finished() && earlier.spec().table().equals(table)) {
        state.jobs =
            state.jobs.with(
                earlier.id() == job.id() ? purging(earlier, discarded) : redacted(earlier));
      }
    }
    if (state.rules.since(Rules.V3)) {
      List<ReplaceLock> readers =
          state.locks.stream().filter(other -> isOfReader(other, table)).toList();
      Redaction.apply(state, table);
      readers.forEach(locks::leaveInputToBackups);
      // Such a job could copy the rows, or quote them in its error.
      readers.forEach(lock -> locks.restart(lock.id(), "rows of " + table + " were erased"));
      state.files.erasedIn = state.commit;
      state.pinned.forEach(input -> unpin(table, input));
    }
  }

  private boolean isOfReader(ReplaceLock lock, String table) {
    Job job = state.jobs.find(lock.job());
    return job != null && !job.finished() && job.spec().mayRead(table);
  }

  /** A lock may last for days, so it loses the table. */
  private void unpin(String table, Timeline pinned) {
    state.pinned = state.pinned.with(pinned.without(table));
    files.review(pinned.commit());
  }

  private Job purging(Job job, long discarded) {
    return job.with(new Job.Erasure(false, snapshots(state, job), discarded, 0));
  }

  /** A statement or an error may quote the values. */
  private static Job redacted(Job job) {
    JobSpec spec = job.spec();
    return job.recorded(
        spec.mayQuoteValues() ? null : spec.statement(),
        job.error() == null ? null : Job.ERASED_ERROR,
        job.finishedMillis());
  }

  /**
   * Fails the jobs that an erasure waits for, if they in turn wait for a lock from outside. That
   * may last for days, and their requests may quote the rows.
   */
  void failLockedOutJobs(JobRecords records) {
    if (!state.rules.since(Rules.V5)) {
      return;
    }
    for (Job erasure : state.jobs) {
      if (erasure.purging() && state.wallMillis - erasure.finishedMillis() >= LOCKED_OUT_MILLIS) {
        Job awaited = erasure.awaitedIn(state.jobs);
        if (awaited != null && isLockedOut(awaited)) {
          String why =
              "erasure %d had to delete its statement, while it waited for a lock from outside: submit it again"
                  .formatted(erasure.id());
          records.put(awaited.stopped(Job.State.FAILED, why));
        }
      }
    }
  }

  private boolean isLockedOut(Job job) {
    Timeline timeline = state.timeline();
    for (Job next = job;
        next != null && !state.locks.has(next.lock());
        next = timeline.jobInTheWay(next)) {
      if (timeline.waitsForALockFromOutside(next.spec())) {
        return true;
      }
    }
    return false;
  }

  Outcome confirm(long id) {
    Job job = state.jobs.find(id);
    Job.Erasure begun = job == null ? null : job.erasure();
    if (job != null && begun != null && !begun.complete() && !awaitsSnapshots(state, job)) {
      state.jobs =
          state.jobs.with(
              job.with(begun.with(true, snapshots(state, job)))
                  .recorded(job.spec().statement(), null, state.wallMillis));
    }
    return state.done();
  }

  /** While a snapshot may give the rows, they are not erased. */
  static boolean awaitsSnapshots(State state, Job job) {
    return state.rules.since(Rules.V6) && !snapshots(state, job).isEmpty();
  }

  /** Has each unfinished erasure name only the snapshots that are left. */
  static void snapshotDropped(State state) {
    for (Job job : state.jobs) {
      Job.Erasure begun = job.erasure();
      if (begun != null && !begun.complete() && state.rules.since(Rules.V6)) {
        state.jobs = state.jobs.with(job.with(begun.with(false, snapshots(state, job))));
      }
    }
  }

  private static List<String> snapshots(State state, Job job) {
    return SnapshotRules.holding(state, job.spec().table(), job.commit());
  }
}
