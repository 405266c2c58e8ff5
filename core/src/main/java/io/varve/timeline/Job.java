package io.varve.timeline;

import io.varve.schema.Column;
import io.varve.timeline.index.Order;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replace that workers run, or the record of an undo.
 *
 * @param attempts how often it has been claimed
 * @param session the worker of the latest attempt, or 0
 * @param lock the lock of the latest attempt, which is also the commit that granted it, or 0
 * @param progress from 0 to 1
 * @param commit the commit that switched its hours, or 0
 * @param upgraded the pending segments that its commit upgraded
 * @param upgradedTasks the stream tasks that own those segments
 * @param carried the segments, committed while it ran, that its commit carried
 * @param error why the latest attempt failed
 * @param submittedMillis by the metadata leader's calendar, or 0 if release 0.1.0 took it
 * @param finishedMillis likewise, or 0
 */
public record Job(
    long id,
    JobSpec spec,
    State state,
    int attempts,
    long session,
    long lock,
    double progress,
    long commit,
    long upgraded,
    long upgradedTasks,
    long carried,
    @Nullable String error,
    long submittedMillis,
    long finishedMillis,
    @Nullable Figures figures,
    @Nullable Erasure erasure) {
  public static final Order<Long, Job> ORDER = Order.byLong(Job::id);

  /** Where a job is in its life. */
  public enum State {
    QUEUED,
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  /** What a job hid, and what it put there instead. */
  public record Figures(List<Column> columns, Tally before, Tally after) {}

  /** Some rows' count, and their sum modulo 2^64 in each of the {@link Figures#columns}. */
  public record Tally(long rows, List<Long> sums) {}

  /**
   * How far a final job has come since its commit.
   *
   * @param complete whether the files that held its input are deleted
   * @param snapshots the named snapshots that may hold those rows all the same
   * @param rejectedRecords how many it discarded
   */
  public record Erasure(boolean complete, List<String> snapshots, long rejectedRecords) {}

  public static Job queued(long id, JobSpec spec, long millis) {
    return new Job(id, spec, State.QUEUED, 0, 0, 0, 0, 0, 0, 0, 0, null, millis, 0, null, null);
  }

  public boolean finished() {
    return state == State.SUCCEEDED || state == State.FAILED;
  }

  /** Whether it has committed an erasure whose files are not all gone yet. */
  public boolean purging() {
    return erasure != null && !erasure.complete();
  }

  /** Users may take an erasure's success to mean that nothing is left. */
  public State shownState() {
    return purging() ? State.RUNNING : state;
  }

  public Job claimed(long bySession, long newLock) {
    return unfinished(State.RUNNING, attempts + 1, bySession, newLock, 0, error);
  }

  public Job progressed(double fraction) {
    return unfinished(state, attempts, session, lock, fraction, error);
  }

  public Job stopped(State next, String why) {
    return unfinished(next, attempts, session, lock, 0, why);
  }

  private Job unfinished(
      State next, int tries, long worker, long held, double fraction, @Nullable String why) {
    return new Job(
        id,
        spec,
        next,
        tries,
        worker,
        held,
        fraction,
        0,
        0,
        0,
        0,
        why,
        submittedMillis,
        0,
        null,
        null);
  }

  public Job succeeded(
      long atCommit, long pending, long tasks, long appended, @Nullable Figures change) {
    return new Job(
        id,
        spec,
        State.SUCCEEDED,
        attempts,
        session,
        lock,
        1,
        atCommit,
        pending,
        tasks,
        appended,
        null,
        submittedMillis,
        0,
        change,
        null);
  }

  /** What is kept of a finished job. */
  public Job recorded(@Nullable String statement, @Nullable String why, long millis) {
    return new Job(
        id,
        spec.withoutRequest(statement),
        state,
        attempts,
        session,
        lock,
        progress,
        commit,
        upgraded,
        upgradedTasks,
        carried,
        why,
        submittedMillis,
        millis,
        figures,
        erasure);
  }

  public Job with(Erasure other) {
    return new Job(
        id,
        spec,
        state,
        attempts,
        session,
        lock,
        progress,
        commit,
        upgraded,
        upgradedTasks,
        carried,
        error,
        submittedMillis,
        finishedMillis,
        figures,
        other);
  }
}
