package io.varve.meta.recovery;

import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;

/**
 * The jobs of a restored state that must not take effect by themselves. One that has hidden rows
 * may be the very reason to go back. One that took its cut in the lost history would take a later
 * one, and replace the rows that came in between. Those behind either were meant for what it left.
 */
record UnfinishedJobs(Timeline restored) {
  /** Where the later history is known. */
  List<Long> toCancel(Timeline latest, boolean goesBack) {
    List<Long> cancelled = new ArrayList<>();
    boolean rowsDiffer = false;
    for (Job job : restored.jobs()) {
      if (!job.finished()) {
        Job since = latest.job(job.id());
        rowsDiffer |=
            since == null
                || (goesBack && hasCorrectedRows(since))
                || (goesBack && wouldCutAnew(job) && hasCut(since, latest));
        if (rowsDiffer || (since != null && since.state() == Job.State.FAILED)) {
          cancelled.add(job.id());
        }
      }
    }
    return cancelled;
  }

  /** Where any of them may have run. An erasure is left to run, since it must not be forgotten. */
  List<Long> toCancelBlindly() {
    return restored.jobs().stream()
        .filter(job -> !job.finished() && job.spec().mode() != JobSpec.Mode.FINAL)
        .dropWhile(job -> !wouldCutAnew(job))
        .map(Job::id)
        .toList();
  }

  private boolean wouldCutAnew(Job job) {
    return job.spec().locksHours() && job.spec().changesRows() && !hasCut(job, restored);
  }

  private static boolean hasCut(Job job, Timeline timeline) {
    return job.state() == Job.State.SUCCEEDED || timeline.lock(job.lock()) != null;
  }

  /** An edit that found nothing to change may find much in the backup's rows. */
  private static boolean hasCorrectedRows(Job job) {
    return job.state() == Job.State.SUCCEEDED
        && job.spec().changesRows()
        && (job.spec().kind().edits()
            || (job.commit() != 0 && (job.figures() == null || job.figures().before().rows() > 0)));
  }
}
