package io.varve.worker;

import io.varve.timeline.Command;
import io.varve.timeline.Job;
import io.varve.timeline.Node;
import io.varve.timeline.Outcome;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Claims queued jobs and runs them. Everything here runs on the loop.
 *
 * <p>A claim is a lock that ends with this worker's session. So when a worker dies, the catalog
 * queues its jobs again, and whatever it had staged can never be committed.
 */
public final class JobScheduler {
  /** Several, so that a short job need not wait for a long one. They share the threads. */
  private static final int MAX_JOBS = 4;

  private static final Duration RECLAIM_AFTER = Duration.ofSeconds(1);

  private final WorkerContext context;
  private final Set<Long> takenJobs = new HashSet<>();
  private final Map<Long, JobAttempt> attemptsByLock = new TreeMap<>();
  private Timeline timeline = Timeline.EMPTY;

  public JobScheduler(WorkerContext context) {
    this.context = context;
  }

  public void onTimeline(Timeline next) {
    timeline = next;
    attemptsByLock.forEach((lock, attempt) -> {
      if (lock <= next.commit() && next.lock(lock) == null) {
        attempt.cancel();
      }
    });
    claimWhatIsFree();
  }

  /** Also due when the session changes, which the feed may have shown first. */
  public void claimWhatIsFree() {
    Node self = timeline.node(context.session().id());
    if (self == null || self.draining()) {
      return;
    }
    for (Job job : timeline.jobs()) {
      if (job.state() == Job.State.QUEUED
          && takenJobs.size() < MAX_JOBS
          && timeline.claimable(job)
          && takenJobs.add(job.id())) {
        Command claim = new Command.ClaimJob(context.random().nextLong(), job.id(), self.session());
        context
            .loop()
            .await(
                context.settle(claim, Outcome.Done.class),
                granted -> run(job, granted.commit()),
                _ -> letGo(job));
      }
    }
  }

  private void run(Job job, long lock) {
    JobAttempt attempt = new JobAttempt(context, job, lock);
    attemptsByLock.put(lock, attempt);
    Runnable ended =
        () -> {
          attemptsByLock.remove(lock);
          letGo(job);
        };
    context.loop().await(attempt.run(), _ -> ended.run(), _ -> ended.run());
  }

  /** The pause keeps a brief outage from using up all of a job's attempts. */
  private void letGo(Job job) {
    context
        .loop()
        .schedule(
            RECLAIM_AFTER,
            () -> {
              takenJobs.remove(job.id());
              claimWhatIsFree();
            });
  }
}
