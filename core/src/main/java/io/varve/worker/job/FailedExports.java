package io.varve.worker.job;

import io.varve.base.Mappers;
import io.varve.cluster.FileCheck;
import io.varve.cluster.api.ExportRequest;
import io.varve.objects.Lake;
import io.varve.timeline.FileRef;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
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
 * good. Until then, another attempt may take those files for finished. It does the same for a
 * worker that is lost. It runs on the loop.
 */
final class FailedExports {
  private static final Logger LOG = LoggerFactory.getLogger(FailedExports.class);

  /** The lake's own outage may be why the job failed, so this goes on for an hour. */
  private static final int TRIES = 360;

  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final WorkerContext context;
  private final Lake lake;
  private final Map<Long, ExportFolder> foldersByJob = new TreeMap<>();

  /** They are read while their jobs run, since a request ends with its job. */
  private final Map<Long, CompletableFuture<ExportFolder>> othersFoldersByJob = new TreeMap<>();

  /** So that a lake which hangs takes only one thread. */
  private final SerialQueue turns = new SerialQueue();

  FailedExports(WorkerContext context, Lake lake) {
    this.lake = lake;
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
        if (job != null && mayHaveLeftFiles(job, timeline)) {
          takeBack(id, folder);
        }
      }
    }
    followOthers(timeline);
  }

  private static boolean mayHaveLeftFiles(Job job, Timeline timeline) {
    return job.state() == Job.State.FAILED && !ExportAttempt.wasRestored(job, timeline.commit());
  }

  private void followOthers(Timeline timeline) {
    for (Job job : timeline.jobs()) {
      if (job.state() == Job.State.RUNNING
          && job.spec().kind() == JobSpec.Kind.EXPORT
          && job.session() != context.session().id()) {
        var _ =
            othersFoldersByJob.computeIfAbsent(
                job.id(), _ -> context.fetches().supply(() -> folderOf(job)));
      }
    }
    for (long id : List.copyOf(othersFoldersByJob.keySet())) {
      Job job = timeline.job(id);
      if (job == null || (job.finished() && !mayHaveLeftFiles(job, timeline))) {
        var _ = othersFoldersByJob.remove(id);
      } else if (job.finished() && timeline.node(job.session()) == null) {
        context
            .loop()
            .await(
                Objects.requireNonNull(othersFoldersByJob.remove(id)),
                folder -> takeBack(id, folder),
                _ -> {});
      }
    }
  }

  private ExportFolder folderOf(Job job) {
    FileRef file = job.spec().request();
    ExportRequest request =
        file == null
            ? Mappers.JSON.readValue(Objects.requireNonNull(job.spec().sql()), ExportRequest.class)
            : Mappers.JSON.readValue(FileCheck.read(context.objects(), file), ExportRequest.class);
    return new ExportFolder(lake, request, job.lock(), context.session().id());
  }

  /**
   * A helper that wakes late writes its drafts after the holder of the ended lock has tidied up.
   */
  void discardDrafts(long lock, CompletableFuture<ExportFolder> quiet) {
    context
        .loop()
        .await(
            quiet,
            folder -> tidy("The export under lock " + lock, folder::discardDrafts, 1),
            _ -> {});
  }

  private void takeBack(long job, ExportFolder folder) {
    tidy("The failed export " + job, folder::takeBack, 1);
  }

  private void tidy(String whose, Runnable removal, int tries) {
    context
        .loop()
        .await(
            turns.take(
                context.loop(),
                () -> CompletableFuture.runAsync(removal, context.fetches().executor())),
            _ -> {},
            failure -> {
              if (tries < TRIES && WorkerContext.isPassing(failure.code())) {
                context.loop().schedule(PAUSE, () -> tidy(whose, removal, tries + 1));
              } else {
                LOG.warn("{} may have left files: {}", whose, failure.getMessage());
              }
            });
  }
}
