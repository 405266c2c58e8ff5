package io.varve.sim;

import io.varve.base.Interval;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A user who overwrites hours with a file that has no rows. Exactly the rows that came before the
 * request must go, however long the job waits.
 */
final class Overwrites {
  private final List<Interval> asked = new ArrayList<>();
  private final Map<Long, CutRequest> byRequest = new HashMap<>();
  private int submitting;

  /** The cut that the job or the lock of a request number is to have. */
  CutRequest intend(Cluster cluster, long request, Interval hours) {
    asked.add(hours);
    return byRequest.computeIfAbsent(request, _ -> new CutRequest(cluster, hours));
  }

  /** Takes the commit that has queued a job or granted a lock, and gives its cut, if it has one. */
  @Nullable CutRequest taken(long request, long commit) {
    CutRequest cut = byRequest.get(request);
    if (cut != null) {
      cut.taken(commit);
    }
    return cut;
  }

  boolean idle() {
    return submitting == 0 && byRequest.values().stream().noneMatch(CutRequest::waiting);
  }

  void submitTo(Cluster target) {
    int from = target.world.between(0, Table.HOURS - 1);
    Interval hours = Table.hours(from, target.world.between(from + 1, Table.HOURS));
    long request =
        target.ledger.intend(
            new Correction(hours, 0, 1, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT));
    CutRequest cut = intend(target, request, hours);
    JobSpec job = LakeUser.reading(target, "overwrite" + request, List.of("\n"), hours, 0);
    if (CutRequest.areIn(target.world)) {
      cut.start(flush -> {
        submitting++;
        target.clientMetadata.settle(
            new Command.SubmitJob(request, job, 0, List.of(), flush, cut.arrival),
            outcome -> {
              submitting--;
              if (outcome instanceof Outcome.Refused) {
                cut.giveUp();
              }
            });
      });
      return;
    }
    JobSpec spec = job.awaitingStreams(!Repeats.areIn(target.world));
    if ((Math.abs(target.world.seed) & Simulation.ANNOUNCING) == 0) {
      LakeUser.submit(target, request, spec, _ -> {});
      return;
    }
    submitting++;
    target.clientMetadata.settle(
        new Command.AnnounceBackfill(target.world.random.nextLong(), Table.NAME, hours),
        outcome -> {
          cut.arrival = outcome.expect(Outcome.Done.class).commit();
          if ((Math.abs(target.world.seed) & Simulation.NOTING_ENDS) != 0) {
            target.clientMetadata.settle(cut.noteEnds(), _ -> {});
          }
          Command submit = new Command.SubmitJob(request, spec, 0, List.of(), 0, cut.arrival);
          target.world.afterMillis(
              target.world.between(0, 1_500),
              () -> target.clientMetadata.settle(submit, _ -> submitting--));
        });
  }

  /** Such a job may fail before its first lock, and so may a compaction that gives way to one. */
  boolean excuses(Job failed) {
    String error = String.valueOf(failed.error());
    if (failed.spec().compaction()) {
      return asked.stream().anyMatch(failed.spec().interval()::overlaps)
          && error.matches("a backfill is waiting .*|" + Job.ERASED_ERROR);
    }
    return isOne(failed)
        && failed.attempts() == 0
        && error.matches("rows were appended .*|" + Job.ERASED_ERROR);
  }

  static void count(World world, Job job) {
    if (isOne(job)) {
      world.count(
          job.state() == Job.State.FAILED
              ? "overwrites that were overtaken"
              : job.carried() > 0 ? "overwrites that cut at their request" : "overwrites");
    }
  }

  private static boolean isOne(Job job) {
    return job.spec().kind() == JobSpec.Kind.BACKFILL && job.spec().locksHours();
  }
}
