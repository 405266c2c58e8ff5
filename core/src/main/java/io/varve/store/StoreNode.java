package io.varve.store;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.varve.base.Budget;
import io.varve.base.DirectMemory;
import io.varve.base.Pools;
import io.varve.base.ThreadLoop;
import io.varve.cluster.MergeBacklog;
import io.varve.cluster.api.ErasureApi;
import io.varve.cluster.api.LivePace;
import io.varve.cluster.api.QueryLimits;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.SlotLoad;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.link.MetaClient;
import io.varve.cluster.link.StoredLog;
import io.varve.cluster.link.SuspectWatch;
import io.varve.cluster.node.MemoryLedger;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.warm.WarmUp;
import io.varve.objects.HedgedReads;
import io.varve.segment.bytes.PagePool;
import io.varve.store.cache.DiskCopies;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.SlotMeter;
import io.varve.store.env.StoreEnv;
import io.varve.store.layout.Layouts;
import io.varve.store.scheduler.CoreShares;
import io.varve.store.scheduler.CoreShares.Work;
import io.varve.store.scheduler.RunQueue;
import io.varve.store.tail.TailBlock;
import io.varve.store.warm.SavedScans;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store process. */
public final class StoreNode implements RoleNode {
  private static final Logger LOG = LoggerFactory.getLogger(StoreNode.class);
  private static final int MAX_DERIVERS = 6;
  private static final Duration SAVE_EVERY = Duration.ofSeconds(10);

  /** A running scan takes its next step before it pays for it, so each needs heap to spare. */
  private static final long HEAP_PER_SCAN_THREAD = 64 << 20;

  private static final long HEAP_PER_SUSPENDED_SCAN = 1 << 20;

  /** A deriver with less makes summaries of few files. */
  private static final long HEAP_PER_DERIVER = 256 << 20;

  private final ThreadLoop loop = new ThreadLoop("store");
  private final ThreadLoop warming = new ThreadLoop("warm-up");
  private final ExecutorService loaders = Pools.fixed("load", SegmentCache.LOADERS);
  private final ExecutorService fetchers = Pools.growing("fetch");
  private final ExecutorService sorters = Pools.fixed("sort", Pools.CORES / 2);
  private final ExecutorService scanThreads = Pools.growingPrompt("scan");
  private final ExecutorService derivers = Pools.fixed("layout", MAX_DERIVERS + 1);
  private final DiskCopies copies;
  private final Store store;
  private final SavedScans saved;
  private final MetaClient meta;
  private final SuspectWatch watch;
  private final Runnable stopGuest;

  private StoreNode(
      NodeContext node, StoredLog log, BiFunction<MetaClient, SuspectWatch, Runnable> guest) {
    NodeConfig config = node.config();
    int lanes = (int) config.setting("store.lanes", Math.max(1, Pools.CORES / 4));
    MemoryLedger memory = node.memory();
    copies =
        new DiskCopies(
            node.objects(),
            new HedgedReads((key, at, length) -> node.objects().fetch(key, at, length, fetchers)),
            config.dataDir().resolve("segments"),
            pages(node),
            memory.bytes(Budget.SMALL_SEGMENTS));
    CoreShares cores = cores(memory, lanes);
    StoreEnv.Bounds bounds = bounds(node, lanes, copies.usualCapacity());
    watch = new SuspectWatch(node);
    var env =
        new StoreEnv(
            cores.counted(Work.INGESTION, loop),
            node.rpc(),
            node.objects(),
            node.objects()::struggles,
            copies,
            cores.counted(
                Work.INGESTION,
                loaders,
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime),
            new SegmentCache.Fetchers(
                cores.counted(
                    Work.SCANS,
                    fetchers,
                    ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime),
                memory.bytes(Budget.FETCHES)),
            cores.onCores(Work.INGESTION, sorters),
            cores,
            lanes,
            LivePace.of(config),
            new SlotMeter(
                new SlotLoad.Room(Pools.CORES, bounds.tailBytes()),
                ManagementFactory.getThreadMXBean()::getThreadCpuTime),
            watch.suspects(),
            bounds);
    store = new Store(config.name(), env, layouts(memory, cores), node.rpcServer());
    store.export(node.metrics());
    FunctionCounter.builder("varve.store.pages.stalls", copies, DiskCopies::stalls)
        .register(node.metrics());
    saved = SavedScans.in(config.dataDir());
    warmUp(node);
    meta = MetaClient.connect(node, log);
    meta.report(() -> (copies.problem() + " " + store.problem()).strip());
    watch.start(meta);
    meta.feed().subscribe(store::accept);
    store.requestRollups(meta);
    stopGuest = guest.apply(meta, watch);
    new LeftoverSweep(
            loop, this::ready, meta.feed()::current, () -> loaders.execute(copies::removeLeftovers))
        .start();
    node.rpcServer()
        .serve(
            ErasureApi.CLEAR,
            erased ->
                CompletableFuture.supplyAsync(() -> clear(erased), Thread::startVirtualThread));
  }

  private void warmUp(NodeContext node) {
    NodeConfig config = node.config();
    Traffic<ScanRequest> earlier = saved.take();
    Duration limit = WarmUp.limitOf(config);
    if (limit.isPositive()) {
      var _ =
          store
              .warmUp(warming, config.rpcAddress(), earlier, limit)
              .thenAccept(LOG::info)
              .thenRun(() -> saveLater(node));
    }
  }

  private void saveLater(NodeContext node) {
    warming.schedule(
        SAVE_EVERY,
        () -> {
          // Until then it may go back to 0.5.0, whose erasures would leave the file.
          if (node.identity().protocols().finalized() >= 6) {
            saved.save(store.recentScans());
          }
          saveLater(node);
        });
  }

  /** A file leaves the disk with the last image that has it. */
  private boolean clear(ErasureApi.Erased erased) {
    if (!store.ready()) {
      return false;
    }
    copies.removeLeftovers();
    return saved.erase(store.recentScans()) && store.leaveBehind(erased.table(), erased.commit());
  }

  private CoreShares cores(MemoryLedger memory, int lanes) {
    int threads = Math.clamp(memory.limits().heap() / HEAP_PER_SCAN_THREAD, 1, Pools.CORES);
    int suspended = Math.toIntExact(memory.bytes(Budget.SUSPENDED_SCANS) / HEAP_PER_SUSPENDED_SCAN);
    return new CoreShares(
        loop, new RunQueue(loop, scanThreads, Math.max(lanes, threads), suspended));
  }

  private static StoreEnv.Bounds bounds(NodeContext node, int lanes, long usualCacheBytes) {
    MemoryLedger memory = node.memory();
    // An array that doubles takes three times its size for a moment.
    long oneScan = memory.limits().heap() / Math.max(8, 2 * (lanes + 1));
    return new StoreEnv.Bounds(
        node.config().setting("store.cacheBytes", usualCacheBytes),
        memory.bytes(Budget.FRESH_ROWS),
        memory.bytes(Budget.RETAINED_ROWS),
        TailBlock.FINAL_ROWS,
        oneScan,
        QueryLimits.pool(node, Budget.STORE_QUERIES),
        memory.bytes(Budget.RESULTS),
        MergeBacklog.MAX_SEGMENTS);
  }

  private Layouts layouts(MemoryLedger memory, CoreShares cores) {
    long heap = memory.bytes(Budget.DERIVING);
    int threads = Math.clamp(Math.min(Pools.CORES / 4, heap / HEAP_PER_DERIVER), 1, MAX_DERIVERS);
    var bounds = new Layouts.Bounds(memory.bytes(Budget.LAYOUTS), heap / threads, threads);
    return new Layouts(loop, cores.onCores(Work.BACKGROUND, derivers), bounds);
  }

  private static PagePool pages(NodeContext node) {
    PagePool pages = new PagePool(node.memory().bytes(Budget.STORE_PAGES));
    Gauge.builder("varve.store.pages.bytes", pages::residentBytes).register(node.metrics());
    FunctionCounter.builder("varve.store.pages.read.bytes", pages, PagePool::readBytes)
        .register(node.metrics());
    return pages;
  }

  /** {@code guest} starts other work under the store's session, and gives what stops it. */
  public static RoleNode start(
      NodeContext node, StoredLog log, BiFunction<MetaClient, SuspectWatch, Runnable> guest) {
    return new StoreNode(node, log, guest);
  }

  @Override
  public boolean ready() {
    return store.ready() && !DirectMemory.exhausted();
  }

  @Override
  public CompletableFuture<?> drain() {
    return meta.drain()
        .thenCompose(
            draining -> draining ? store.handOver() : CompletableFuture.completedFuture(null));
  }

  @Override
  public void close() {
    stopGuest.run();
    watch.close();
    meta.close();
    loop.close();
    warming.close();

    List.of(loaders, fetchers, derivers, sorters, scanThreads).forEach(ExecutorService::shutdown);
  }
}
