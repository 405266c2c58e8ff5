package io.varve.timeline;

import io.varve.base.Interval;

/**
 * A seal or a load must compare its rows again if a job changes one of their buckets meanwhile. So
 * that a run of jobs cannot starve it, its later tries go before the jobs that have yet to start.
 */
public record RightOfWay(Timeline timeline, TableView table) {
  /** Whether a job may not start just now. */
  public boolean holdsBack(JobSpec job) {
    Interval reserved = table.inbox().reserved();
    if (table.schema().keyed()) {
      // Its seals wait for any lock, so a job that has one already must go on.
      return reserved != null
          && job.locksHours()
          && timeline.lockOver(table.name(), job.locked()) == null;
    }
    if (reserved != null
        && (job.kind() == JobSpec.Kind.LOAD || replacedBy(job).overlaps(reserved))) {
      return true;
    }
    return table.inbox().carries().stream()
        .anyMatch(carry -> isOfRepeatedLoad(carry) && threatens(job, carry));
  }

  /** Whether a load should let a job that is running end, before it compares its rows. */
  public boolean delays(Carry carry) {
    return isOfRepeatedLoad(carry)
        && timeline.jobs().stream()
            .filter(job -> job.state() == Job.State.RUNNING)
            .anyMatch(
                job -> job.spec().table().equals(table.name()) && threatens(job.spec(), carry));
  }

  private boolean isOfRepeatedLoad(Carry carry) {
    ReplaceLock lock = timeline.lock(carry.lock());
    Job job = lock == null ? null : timeline.job(lock.job());
    return job != null && job.spec().kind() == JobSpec.Kind.LOAD && job.attempts() > 1;
  }

  private static boolean threatens(JobSpec job, Carry carry) {
    return carry.buckets().stream().anyMatch(replacedBy(job)::contains);
  }

  private static Interval replacedBy(JobSpec job) {
    boolean replaces = job.kind() != JobSpec.Kind.LOAD && job.kind() != JobSpec.Kind.EXPORT;
    return replaces && job.mode() != JobSpec.Mode.DRY_RUN ? job.interval() : Interval.NONE;
  }
}
