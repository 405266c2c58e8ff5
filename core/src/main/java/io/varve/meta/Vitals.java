package io.varve.meta;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.meta.log.Log;
import io.varve.timeline.Job;
import io.varve.timeline.KeptRejects;
import io.varve.timeline.StreamView;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.CatalogImage;
import java.time.Duration;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Gauges of the whole cluster. Replicas that don't lead report 0, so that a sum is right. */
record Vitals(Log log, Feed feed) {
  private static final Duration LATELY = Duration.ofMinutes(15);

  void export(MeterRegistry metrics) {
    gauge("varve.nodes.lost", image -> image.lost().size())
        .description("Nodes that went without draining, and are not back")
        .register(metrics);
    gauge("varve.streams.stuck", image -> stuckStreams(image.timeline()))
        .description("Streams that have failed, or cannot read")
        .register(metrics);
    gauge("varve.streams.rejecting", image -> image.keptRejects().size())
        .description("Streams, deleted ones included, whose rejected records are kept")
        .register(metrics);
    gauge("varve.streams.rejected.fullness", Vitals::fullestRejects)
        .description("The largest share that a stream has used of its room for rejected records")
        .register(metrics);
    gauge("varve.segments.pending", image -> (double) image.timeline().pendingSegments())
        .description("Segments that writers are filling")
        .register(metrics);
    gauge("varve.retention.clock.gap", image -> image.calendarGapMillis() / 1e3)
        .description("How far the leader's calendar is ahead of the time that retention trusts")
        .baseUnit("seconds")
        .register(metrics);
    gauge("varve.jobs.failed.lately", image -> (double) failedLately(image.timeline()))
        .description("Jobs that failed or were cancelled in the last 15 minutes")
        .register(metrics);
    gauge("varve.jobs.longest.wait", image -> longestWaitMillis(image.timeline()) / 1e3)
        .description("Since the oldest queued job was submitted")
        .baseUnit("seconds")
        .register(metrics);
    for (Job.State state : Job.State.values()) {
      gauge("varve.jobs", image -> jobs(image.timeline(), state))
          .description("The jobs that the catalog remembers")
          .tag("state", state.name().toLowerCase(Locale.ROOT))
          .register(metrics);
    }
  }

  private Gauge.Builder<?> gauge(String name, ToDoubleFunction<CatalogImage> value) {
    return Gauge.builder(name, () -> log.reign() == null ? 0 : value.applyAsDouble(feed.image()));
  }

  private static double jobs(Timeline timeline, Job.State state) {
    return (double) timeline.jobs().stream().filter(job -> job.state() == state).count();
  }

  private static long failedLately(Timeline timeline) {
    long since = System.currentTimeMillis() - LATELY.toMillis();
    return timeline.jobs().stream()
        .filter(job -> job.state() == Job.State.FAILED && job.finishedMillis() > since)
        .count();
  }

  private static long longestWaitMillis(Timeline timeline) {
    return timeline.jobs().stream()
        .filter(job -> job.state() == Job.State.QUEUED && job.submittedMillis() > 0)
        .mapToLong(job -> System.currentTimeMillis() - job.submittedMillis())
        .max()
        .orElse(0);
  }

  private static double fullestRejects(CatalogImage image) {
    return image.keptRejects().stream().mapToDouble(KeptRejects::fullness).max().orElse(0);
  }

  private static double stuckStreams(Timeline timeline) {
    return (double)
        timeline.tables().stream()
            .flatMap(table -> table.streams().stream().filter(stream -> isStuck(table, stream)))
            .count();
  }

  private static boolean isStuck(TableView table, StreamView stream) {
    return stream.state() == StreamView.State.FAILED
        || stream.rejecting() == StreamView.Rejecting.FULL
        || table.tasks().stream()
            .filter(task -> task.stream().equals(stream.name()))
            .anyMatch(task -> task.lacksWriter() || task.error() != null);
  }
}
