package io.varve.worker.job;

import io.varve.timeline.Job;
import io.varve.timeline.Timeline;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.lake.ExportFolder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes back the files of exports that this worker has attempted, once their jobs have failed for
 * good. Until then, another attempt may take those files for finished. It runs on the loop.
 */
final class FailedExports {
  private static final Logger LOG = LoggerFactory.getLogger(FailedExports.class);

  /** The lake's own outage may be why the job failed, so this goes on for an hour. */
  private static final int TRIES = 360;

  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final WorkerContext context;
  private final Map<Long, ExportFolder> foldersByJob = new TreeMap<>();

  /** So that a lake which hangs takes only one thread. */
  private final SerialQueue turns = new SerialQueue();

  FailedExports(WorkerContext context) {
    this.context = context;
  }

  /** Call it once an attempt writes no more. */
  void watch(long job, ExportFolder folder, Timeline timeline) {
    foldersByJob.put(job, folder);
    onTimeline(timeline);
  }

  void onTimeline(Timeline timeline) {
    for (long id : List.copyOf(foldersByJob.keySet())) {
      Job job = timeline.job(id);
      if (job == null || job.finished()) {
        ExportFolder folder = Objects.requireNonNull(foldersByJob.remove(id));
        if (job != null
            && job.state() == Job.State.FAILED
            && !ExportAttempt.wasRestored(job, timeline.commit())) {
          takeBack(id, folder, 1);
        }
      }
    }
  }

  private void takeBack(long job, ExportFolder folder, int tries) {
    context
        .loop()
        .await(
            turns.take(
                context.loop(),
                () -> CompletableFuture.runAsync(folder::takeBack, context.fetches().executor())),
            _ -> {},
            failure -> {
              if (tries < TRIES && WorkerContext.isPassing(failure.code())) {
                context.loop().schedule(PAUSE, () -> takeBack(job, folder, tries + 1));
              } else {
                LOG.warn("The failed export {} may have left files: {}", job, failure.getMessage());
              }
            });
  }
}
