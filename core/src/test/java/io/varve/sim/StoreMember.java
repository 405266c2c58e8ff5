package io.varve.sim;

import io.varve.base.Suspects;
import io.varve.cluster.api.LivePace;
import io.varve.query.exec.MemoryPool;
import io.varve.store.HeapCopies;
import io.varve.store.Store;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.SlotMeter;
import io.varve.store.env.StoreEnv;
import io.varve.store.layout.Layouts;
import io.varve.store.scheduler.CoreShares;
import io.varve.store.scheduler.RunQueue;
import io.varve.timeline.Node;
import io.varve.worker.FallbackMerger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;

/** A real store, whose copies of segments lie on the heap. */
final class StoreMember extends Member {
  private static final long ROOMY_BYTES = 1 << 30;
  private static final List<Integer> LOOP_SORT_ROWS = List.of(1, 8, 40, Integer.MAX_VALUE);

  final Store store;

  /** Every running scan is suspect, if a test asks. */
  final Suspects suspects = new Suspects(host, 0);

  /** Otherwise a slow load is one that waits for storage. */
  private boolean loadsQueue;

  StoreMember(Cluster cluster, String name) {
    super(cluster, name, Node.STORE);
    World world = host.world;
    boolean cramped = cluster.shape.cramped();
    long cacheBytes = cramped ? world.between(1_000, 20_000) : ROOMY_BYTES;
    long tailBytes = cramped ? world.between(4_000, 30_000) : ROOMY_BYTES;
    var bounds =
        new StoreEnv.Bounds(
            cacheBytes,
            tailBytes,
            2 * tailBytes,
            world.oneOf(LOOP_SORT_ROWS),
            ROOMY_BYTES,
            new MemoryPool(ROOMY_BYTES),
            ROOMY_BYTES,
            world.maxUnmergedSegments);
    Executor sorters =
        merge -> {
          world.count("merges of fresh rows off the loop");
          host.blockingPool().execute(merge);
        };
    Executor scans = cramped ? host.slowThread() : host.quickPool();
    StoreEnv env =
        new StoreEnv(
            host,
            host,
            cluster.objects,
            () -> !loadsQueue,
            new HeapCopies(cluster.objects),
            host.blockingPool(),
            new SegmentCache.Fetchers(host.blockingPool(), Long.MAX_VALUE),
            sorters,
            new CoreShares(host, new RunQueue(host, scans, 2, 0)),
            2,
            LivePace.USUAL,
            new SlotMeter(),
            suspects,
            bounds);
    var room = new Layouts.Bounds(cramped ? 20_000 : ROOMY_BYTES, ROOMY_BYTES, 2);
    store = new Store(name, env, new Layouts(host, host, room), host);
    if (cluster.storesWarmUp) {
      var _ = store.warmUp(host, name, cluster.savedScans, Duration.ofSeconds(30));
    }
    feed.subscribe(store::accept);
    store.requestRollups(metadata);
    feed.subscribe(
        new FallbackMerger(host, host, () -> WorkerMember.contextOf(this, cluster))::onTimeline);
  }

  /** Makes loads wait up to so long for a thread, so that they end in any order. */
  void queueLoadsUpTo(long millis) {
    host.slownessMillis = millis;
    loadsQueue = true;
  }

  /** Makes every load wait so long for a thread, while storage is well. */
  void queueLoads(long millis) {
    host.queuedMillis = millis;
    loadsQueue = true;
  }
}
