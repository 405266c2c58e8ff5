package io.varve.sim;

import static java.util.Objects.requireNonNull;

import io.varve.base.Interval;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A user who overwrites hours with a file that has no rows. Exactly the rows that were committed
 * before the request must go, however long the job waits.
 */
final class Overwrites {
  private final List<Interval> asked = new ArrayList<>();
  private final Map<Long, Long> arrivals = new HashMap<>();
  private final Map<Long, Map<Integer, Long>> ends = new HashMap<>();
  private final Map<Long, List<Long>> lateFor = new HashMap<>();
  private @Nullable Cluster cluster;

  void submitTo(Cluster target) {
    cluster = target;
    int from = target.world.between(0, Table.HOURS - 1);
    Interval hours = Table.hours(from, target.world.between(from + 1, Table.HOURS));
    asked.add(hours);
    long request =
        target.ledger.intend(
            new Correction(hours, 0, 1, JobSpec.Kind.BACKFILL, JobSpec.Mode.COMMIT));
    JobSpec job = LakeUser.reading(target, "overwrite" + request, List.of("\n"), hours, 0);
    JobSpec spec = job.awaitingStreams(!Repeats.areIn(target.world));
    if ((Math.abs(target.world.seed) & Simulation.ANNOUNCING) == 0) {
      LakeUser.submit(target, request, spec, _ -> {});
      return;
    }
    target.clientMetadata.settle(
        new Command.AnnounceBackfill(target.world.random.nextLong(), Table.NAME, hours),
        outcome -> {
          long arrival = outcome.expect(Outcome.Done.class).commit();
          if ((Math.abs(target.world.seed) & Simulation.NOTING_ENDS) != 0) {
            noteEnds(target, arrival);
          }
          Command submit = new Command.SubmitJob(request, spec, 0, List.of(), 0, arrival);
          target.world.afterMillis(
              target.world.between(0, 1_500), () -> target.clientMetadata.settle(submit, _ -> {}));
        });
  }

  private void noteEnds(Cluster target, long arrival) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (int partition = 0; partition < target.broker.partitions(); partition++) {
      offsets.put(partition, (long) target.broker.end(partition));
    }
    ends.put(arrival, offsets);
    target.clientMetadata.settle(
        new Command.NoteEnds(Table.NAME, arrival, "topic", offsets), _ -> {});
  }

  void noteAppend(long commit, Command.CommitAppend append) {
    if (append.lateFor() != null) {
      lateFor.put(commit, append.lateFor());
    }
  }

  void noteQueued(long job, Command.SubmitJob submit) {
    if (submit.arrival() != 0) {
      arrivals.put(job, submit.arrival());
    }
  }

  /** Whether a row is known to have come after the request of the job with this cut. */
  boolean spares(Row row, long cut) {
    long arrival = arrivals.getOrDefault(cut, Long.MAX_VALUE);
    if (row.pushed()) {
      return row.committedAt > arrival;
    }
    boolean late =
        lateFor.getOrDefault(row.committedAt, List.of()).contains(arrival)
            && row.position >= requireNonNull(ends.get(arrival)).getOrDefault(row.source, 0L);
    if (late) {
      requireNonNull(cluster).world.count("late records that an overwrite keeps");
    }
    return late;
  }

  /** A unique table's backfill that is overtaken, with no append meanwhile, cuts at its lock. */
  long shownCut(long job) {
    return requireNonNull(requireNonNull(cluster).meta.timeline().job(job)).lockCommit();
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
              : job.lockCommit() <= job.id()
                  ? "overwrites that cut at their request"
                  : "overwrites");
    }
  }

  private static boolean isOne(Job job) {
    return job.spec().kind() == JobSpec.Kind.BACKFILL && job.spec().locksHours();
  }
}
