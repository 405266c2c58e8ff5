package io.varve.sim;

import io.varve.base.Suspects;
import io.varve.cluster.api.Warming;
import io.varve.cluster.api.WorkerApi;
import io.varve.objects.ObjectStore;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.ScratchFolder;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerMetrics;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.job.JobScheduler;
import io.varve.worker.job.PartStager;
import io.varve.worker.job.ReaderLane;
import io.varve.worker.merge.MergeScheduler;
import io.varve.worker.rollup.RollupScheduler;
import io.varve.worker.unique.Prober;
import io.varve.worker.unique.SealScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** A worker: the real merges, jobs and parts, with outputs so small that buckets are split. */
final class WorkerMember extends Member {
  private static final long ROOMY_BYTES = 1 << 30;

  /** The shortest is less than the time between appends, so that builds meet those. */
  private static final List<Integer> QUIET_MILLIS = List.of(100, 400, 2_000);

  /** With the longest, merges and replaces commit while a build runs. */
  private static final List<Integer> BUILD_STEP_MILLIS = List.of(0, 0, 300);

  /** Never used, since all that a task reads fits on the heap. */
  private static final Path SCRATCH = Path.of("no-scratch");

  WorkerMember(Cluster cluster, String name) {
    super(cluster, name, Node.WORKER);
    WorkerContext context = contextOf(this, cluster);
    PartStager parts = new PartStager(context, ROOMY_BYTES);
    host.serve(
        WorkerApi.PART,
        part ->
            feed.await(part.lock(), Duration.ofSeconds(5))
                .thenCompose(timeline -> parts.stage(part, timeline)));
    MergeScheduler merges = new MergeScheduler(context);
    boolean mislays = MislaidFiles.areIn(host.world);
    SealScheduler seals =
        mislays
            ? new SealScheduler(
                contextOf(this, cluster, cluster.mislaid.hiddenFrom(cluster.objects)),
                cluster.mislaid.hiddenFrom(host))
            : new SealScheduler(context, host);
    Prober prober = mislays ? new Prober(host, host) : seals.prober();
    JobScheduler jobs =
        new JobScheduler(
            context,
            JobScheduler.Peers.over(host),
            prober,
            cluster.lake,
            JobScheduler.Streams.NONE,
            new ReaderLane(new WorkerPool(host.blockingPool(), 1), ReaderLane.USUAL_TIME_LIMIT));
    host.serve(WorkerApi.PIECE, jobs::help);
    Duration quiet =
        cluster.hastyRollups
            ? Duration.ofMillis(host.world.oneOf(QUIET_MILLIS))
            : RollupScheduler.USUAL_QUIET;
    Duration step =
        cluster.hastyRollups
            ? Duration.ofMillis(host.world.oneOf(BUILD_STEP_MILLIS))
            : Duration.ZERO;
    WorkerPool threads =
        new WorkerPool(task -> host.schedule(step, () -> host.blockingPool().execute(task)), 8);
    RollupScheduler rollups = new RollupScheduler(context, threads, quiet);
    merges.start();
    rollups.start();
    session.subscribe(_ -> jobs.claimWhatIsFree());
    feed.subscribe(timeline -> {
      prober.onTimeline(timeline);
      seals.onTimeline(timeline);
    });
    feed.subscribe(merges::onTimeline);
    feed.subscribe(rollups::onTimeline);
    feed.subscribe(jobs::onTimeline);
  }

  static WorkerContext contextOf(Member member, Cluster cluster) {
    return contextOf(member, cluster, cluster.objects);
  }

  private static WorkerContext contextOf(Member member, Cluster cluster, ObjectStore objects) {
    Host host = member.host;
    WorkerContext.Stores stores =
        (segments, overdue) ->
            Warming.of(
                host,
                Objects.requireNonNullElse(member.feed.current(), Timeline.EMPTY),
                segments,
                overdue);
    return new WorkerContext(
        host,
        host.world.random.split(),
        member.metadata,
        member.session,
        objects,
        stores,
        new WorkerPool(host.blockingPool(), 2),
        new WorkerPool(host.blockingPool(), 2),
        new WorkerPool(host.blockingPool(), 2),
        new WorkerPool(host.blockingPool(), 2),
        new ScratchFolder(SCRATCH, () -> 0, 0),
        new Capacity(cluster.outputCells, 200, ROOMY_BYTES, ROOMY_BYTES),
        WorkerMetrics.in(member.metrics),
        Suspects.none());
  }
}
