package io.varve.worker;

import io.varve.base.Budget;
import io.varve.base.Loop;
import io.varve.base.Pools;
import io.varve.cluster.api.WorkerApi;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.link.SuspectWatch;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.node.MemoryLedger;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.job.JobScheduler;
import io.varve.worker.job.PartStager;
import io.varve.worker.merge.MergeScheduler;
import io.varve.worker.rollup.RollupScheduler;
import io.varve.worker.unique.SealScheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The worker role on real threads. */
public final class WorkerNode implements RoleNode {
  private static final Duration DISK_CHECK = Duration.ofSeconds(2);

  private final NodeContext node;
  private final MetaClient meta;
  private final SuspectWatch watch;
  private final WorkerResources resources;
  private final Loop loop;
  private volatile String diskProblem = "";

  private WorkerNode(NodeContext node) {
    this.node = node;
    watch = new SuspectWatch(node);
    meta = MetaClient.connect(node);
    watch.start(meta);
    MemoryLedger memory = node.memory();
    long pages = memory.bytes(Budget.WORKER_PAGES);
    resources = new WorkerResources(node, meta, memory.limits().heap(), pages, Pools.CORES);
    loop = resources.loop;
  }

  public static RoleNode start(NodeContext node) {
    WorkerNode worker = new WorkerNode(node);
    worker.wire(worker.resources.context(worker.watch.suspects()));
    return worker;
  }

  /** Adds a {@link FallbackMerger} to a store's process, and gives what stops it. */
  public static Runnable standIn(NodeContext store, MetaClient meta, SuspectWatch watch) {
    long heap = HeapShares.heapForMerges(store.memory().bytes(Budget.STAND_IN));
    long pages = store.memory().bytes(Budget.STAND_IN_PAGES);
    WorkerResources resources =
        new WorkerResources(store, meta, heap, pages, Math.ceilDiv(Pools.CORES, 4));
    FallbackMerger standIn =
        new FallbackMerger(
            resources.loop, store.rpc(), () -> resources.context(watch.suspectsOfAStandIn()));
    meta.feed().subscribe(timeline -> resources.loop.execute(() -> standIn.onTimeline(timeline)));
    return resources::close;
  }

  private void wire(WorkerContext context) {
    PartStager parts = new PartStager(context, resources.shares.partBytes());
    node.rpcServer()
        .serve(
            WorkerApi.PART,
            part -> meta.latest().thenCompose(timeline -> parts.stage(part, timeline)));
    MergeScheduler merges = new MergeScheduler(context);
    SealScheduler seals = new SealScheduler(context, node.rpc());
    JobScheduler jobs =
        new JobScheduler(
            context,
            JobScheduler.Peers.over(node.rpc()),
            seals.prober(),
            node.config().lake(),
            new UnreadRecords(meta, node.rpc(), node.identity().protocols())::awaitAll,
            resources.readerLane());
    node.rpcServer().serve(WorkerApi.PIECE, jobs::help);
    long quiet =
        node.config().setting("worker.rollupQuietSeconds", RollupScheduler.USUAL_QUIET.toSeconds());
    // Users wait for jobs, so rollups take only half of their threads.
    WorkerPool threads =
        new WorkerPool(context.jobs().executor(), Math.ceilDiv(context.jobs().width(), 2));
    RollupScheduler rollups =
        new RollupScheduler(context, threads, Duration.ofSeconds(Math.max(1, quiet)));
    meta.report(() -> diskProblem);
    watchDisk(context);
    merges.start();
    rollups.start();
    meta.session().subscribe(_ -> loop.execute(jobs::claimWhatIsFree));
    meta.feed()
        .subscribe(timeline ->
            loop.execute(() -> {
              seals.onTimeline(timeline);
              merges.onTimeline(timeline);
              rollups.onTimeline(timeline);
              jobs.onTimeline(timeline);
            }));
  }

  /** Off the loop and the heartbeats, since a disk may hang. */
  private void watchDisk(WorkerContext context) {
    loop.await(
        context.fetches().supply(context.scratch()::problem),
        problem -> {
          diskProblem = problem;
          loop.schedule(DISK_CHECK, () -> watchDisk(context));
        },
        _ -> {});
  }

  @Override
  public boolean ready() {
    return meta.feed().current() != null && meta.session().id() != Session.NONE;
  }

  @Override
  public CompletableFuture<?> drain() {
    return meta.session().drain();
  }

  @Override
  public void close() {
    resources.close();
    watch.close();
    meta.close();
  }
}
