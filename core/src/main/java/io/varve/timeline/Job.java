package io.varve.timeline;

import org.jspecify.annotations.Nullable;

/**
 * A replace that workers run.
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
    @Nullable String error) {
  static final Order<Long, Job> ORDER = Order.byLong(Job::id);

  /** Where a job is in its life. */
  public enum State {
    QUEUED,
    RUNNING,
    SUCCEEDED,
    FAILED
  }

  public boolean finished() {
    return state == State.SUCCEEDED || state == State.FAILED;
  }

  Job claimed(long bySession, long newLock) {
    return new Job(id, spec, State.RUNNING, attempts + 1, bySession, newLock, 0, 0, 0, 0, 0, error);
  }

  Job progressed(double fraction) {
    return new Job(
        id,
        spec,
        state,
        attempts,
        session,
        lock,
        fraction,
        commit,
        upgraded,
        upgradedTasks,
        carried,
        error);
  }

  Job succeeded(long atCommit, long pending, long tasks, long appended) {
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
        null);
  }

  Job stopped(State next, String why) {
    return new Job(id, spec, next, attempts, session, lock, 0, 0, 0, 0, 0, why);
  }
}
