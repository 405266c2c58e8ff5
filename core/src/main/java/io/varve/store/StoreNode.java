package io.varve.store;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.varve.base.Pools;
import io.varve.base.ThreadLoop;
import io.varve.cluster.LivePace;
import io.varve.cluster.MetaClient;
import io.varve.cluster.NodeConfig;
import io.varve.cluster.NodeContext;
import io.varve.cluster.QueryLimits;
import io.varve.cluster.RoleNode;
import io.varve.segment.PagePool;
import io.varve.store.cache.DiskCopies;
import io.varve.store.env.SlotMeter;
import io.varve.store.env.Surroundings;
import io.varve.store.layout.Layouts;
import io.varve.store.scheduler.RunQueue;
import io.varve.store.tail.TailBlock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;

/** A store process. */
public final class StoreNode implements RoleNode {
  /** They mostly wait, and for long if object storage is slow. */
  private static final int LOADERS = 48;

  private static final int MAX_DERIVERS = 6;

  private static final int MAX_SUSPENDED_SCANS = 256;
  private static final int SCANS_HEAP_PERCENT = 25;

  /** Older images keep blocks that have left the tail, which matters most in a small heap. */
  private static final long OLD_IMAGES_BYTES = 256 << 20;

  private static final long MAX_DEFAULT_RESULT_BYTES = 256 << 20;
  private static final Duration LEFTOVER_CHECK = Duration.ofSeconds(30);

  /** If it falls behind, fresh rows pile up and must be fetched again, which slows it further. */
  private final ThreadLoop loop = ThreadLoop.favoured("store");

  private final ExecutorService loaders = Pools.fixed("load", LOADERS);

  /** Likewise: scans that take their cores would only find more rows unsorted. */
  private final ExecutorService sorters = Pools.favoured("sort", Pools.CORES / 2);

  private final ExecutorService scanThreads = Pools.growingPrompt("scan");
  private final ExecutorService derivers = Pools.patient("layout", MAX_DERIVERS + 1);
  private final DiskCopies copies;
  private final Store store;
  private final MetaClient meta;
  private final Runnable stopGuest;

  private StoreNode(NodeContext node, Function<MetaClient, Runnable> guest) {
    NodeConfig config = node.config();
    int lanes = (int) config.setting("store.lanes", Math.max(1, Pools.CORES / 4));
    long heap = Runtime.getRuntime().maxMemory();
    copies =
        new DiskCopies(node.objects(), config.dataDir().resolve("segments"), pages(node, heap));
    long disk = config.dataDir().toFile().getTotalSpace();
    var bounds =
        new Surroundings.Bounds(
            config.setting("store.cacheBytes", disk / 10 * 8),
            Math.max(heap / 8, heap / 4 - OLD_IMAGES_BYTES),
            TailBlock.FINAL_ROWS,
            // An array that doubles takes three times its size for a moment.
            Math.min(heap / 2 / (lanes + 1), heap / 8),
            QueryLimits.pool(node, SCANS_HEAP_PERCENT),
            config.setting(
                "store.resultCacheBytes", Math.min(MAX_DEFAULT_RESULT_BYTES, heap / 16)));
    var around =
        new Surroundings(
            loop,
            node.rpc(),
            node.objects(),
            copies,
            loaders,
            sorters,
            new RunQueue(loop, scanThreads, Math.max(lanes, Pools.CORES), MAX_SUSPENDED_SCANS),
            lanes,
            LivePace.of(config),
            new SlotMeter(),
            bounds);
    store = new Store(config.name(), around, layouts(config, heap), node.rpcServer());
    store.export(node.metrics());
    meta = MetaClient.connect(node);
    meta.feed().subscribe(store::accept);
    stopGuest = guest.apply(meta);
    loop.schedule(LEFTOVER_CHECK, this::removeLeftoversOnceWarm);
  }

  private Layouts layouts(NodeConfig config, long heap) {
    long bytes = config.setting("store.layoutBytes", heap / 2);
    int threads = Math.clamp(Math.min(Pools.CORES / 4, heap >> 30), 1, MAX_DERIVERS);
    var bounds = new Layouts.Bounds(bytes, heap / 4 / Math.max(2, threads), threads);
    return new Layouts(loop, derivers, bounds, System::gc);
  }

  private static PagePool pages(NodeContext node, long heap) {
    PagePool pages = new PagePool(node.config().setting("store.pageBytes", heap));
    Gauge.builder("varve.store.pages.bytes", pages::residentBytes).register(node.metrics());
    FunctionCounter.builder("varve.store.pages.read.bytes", pages, PagePool::readBytes)
        .register(node.metrics());
    return pages;
  }

  /** {@code guest} starts other work under the store's session, and gives what stops it. */
  public static RoleNode start(NodeContext node, Function<MetaClient, Runnable> guest) {
    return new StoreNode(node, guest);
  }

  @Override
  public boolean ready() {
    return store.ready();
  }

  @Override
  public CompletableFuture<?> drain() {
    return meta.session().drain().thenCompose(_ -> store.handedOver());
  }

  @Override
  public void close() {
    stopGuest.run();
    meta.close();
    loop.close();

    List.of(loaders, derivers, sorters, scanThreads).forEach(ExecutorService::shutdown);
  }

  private void removeLeftoversOnceWarm() {
    if (ready()) {
      loaders.execute(copies::removeLeftovers);
    } else {
      loop.schedule(LEFTOVER_CHECK, this::removeLeftoversOnceWarm);
    }
  }
}
