package io.varve.store;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Futures;
import io.varve.base.Loop;
import io.varve.cluster.api.Braking;
import io.varve.cluster.api.Probe;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.SlotLoad;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.metadata.CommandSink;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.rpc.Empty;
import io.varve.rpc.RpcServer;
import io.varve.store.cache.BulkLoads;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.StoreEnv;
import io.varve.store.image.Images;
import io.varve.store.layout.Layouts;
import io.varve.store.replica.Publisher;
import io.varve.store.replica.SlotClaim;
import io.varve.store.scan.ScanService;
import io.varve.store.warm.StoreWarmUp;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A store, apart from its threads and sockets. */
public final class Store {
  private static final Duration UPKEEP_EVERY = Duration.ofSeconds(1);
  private static final long SCRUBBED_BYTES_EACH_UPKEEP = 32L << 20;

  /** How long a warmed segment waits to be committed or staged. */
  private static final Duration WARM_HOLD = Duration.ofSeconds(15);

  /** An urgent one is committed sooner, and often merged again within seconds. */
  private static final Duration URGENT_WARM_HOLD = Duration.ofSeconds(3);

  private final StoreEnv env;
  private final Loop loop;
  private final SegmentCache cache;
  private final BulkLoads inTurn;
  private final Images images;
  private final SlotClaim claim;

  private final Publisher publisher;

  private final ScanService scans;
  private final StoreWarmUp warmUp;
  private final ProbeService probes;
  private final Layouts layouts;
  private volatile @Nullable Timeline latest;

  public Store(String name, StoreEnv env, Layouts layouts, RpcServer server) {
    this.layouts = layouts;
    this.env = env;
    loop = env.loop();
    cache =
        new SegmentCache(
            env.copies(), env.loaders(), env.fetchers(), loop, env.bounds().cacheBytes());
    inTurn = new BulkLoads(cache, env.lanes(), env.loaders());
    images = new Images(loop);
    claim = new SlotClaim(name);
    scans = new ScanService(env, cache, images, layouts);
    warmUp = new StoreWarmUp(name, loop, env.rpc(), images, this::timeline, cache::preloading);
    publisher =
        new Publisher(
            env, cache, inTurn, claim, images, scans::ingestionMustYield, warmUp::warming);

    server.serve(StoreApi.SCAN, request -> warmUp.noting(request, scans::scan));
    server.serve(StoreApi.RECENT, warmUp::tell);
    server.serve(StoreApi.CANCEL, this::cancel);
    probes = new ProbeService(env, cache);
    server.serve(Probe.METHOD, probes::answer);
    server.serve(
        SlotLoad.TAKE,
        _ ->
            CompletableFuture.completedFuture(
                new SlotLoad(
                    status().holding().warm(), env.meter().take(), publisher.preparedWidths())));
    server.serve(
        Braking.NOTICE,
        notice -> {
          env.cores().noteBraking();
          return CompletableFuture.completedFuture(notice);
        });
    server.serve(StoreApi.WARM, this::warm);
    server.serve(
        StoreApi.LAYOUTS,
        table ->
            CompletableFuture.completedFuture(new StoreApi.LayoutUses(layouts.describe(table))));
    server.serve(StoreApi.STATUS, this::watch);
    // The reply is encoded where it is made, and the loaders may all be waiting for storage.
    server.serve(
        StoreApi.TIMELINE,
        commit -> CompletableFuture.supplyAsync(() -> images.timelineAt(commit), env.sorters()));
    loop.schedule(UPKEEP_EVERY, this::upkeep);
  }

  /** Takes the feed's next snapshot, on any thread. */
  public void accept(Timeline timeline) {
    latest = timeline;
    publisher.hear(timeline);
  }

  /** From now on, it sends the catalog its {@link RollupRequests}. */
  public void requestRollups(CommandSink catalog) {
    new RollupRequests(loop, catalog, this::timeline, cache, scans.demand()).start();
  }

  /**
   * Has it claim no shard as warm until it has warmed up, so that routers use it only if they must.
   * Call it before the first snapshot.
   *
   * @param own a loop that nothing else waits for
   * @param address where this store takes calls
   */
  public CompletableFuture<String> warmUp(
      Loop own, String address, Traffic<ScanRequest> saved, Duration limit) {
    CompletableFuture<String> end = warmUp.run(own, address, saved, limit);
    loop.await(end, _ -> publisher.republishSoon(), _ -> {});
    return end;
  }

  public RecentTraffic<ScanRequest> recentScans() {
    return warmUp.recent();
  }

  private Timeline timeline() {
    return Objects.requireNonNullElse(latest, Timeline.EMPTY);
  }

  public StoreApi.Status status() {
    return images.status();
  }

  /**
   * Whether it has loaded some shards and warmed up, or is one among hundreds that is given none.
   */
  public boolean ready() {
    return !status().holding().warm().isEmpty() || claim.spare();
  }

  /** For when it has asked to drain. Ends when other stores have loaded its slots. */
  CompletableFuture<Void> handOver() {
    return claim.handOver();
  }

  void export(MeterRegistry metrics) {
    publisher.export(metrics);
    gauge(metrics, "varve.store.cached.bytes", cache::loadedBytes);
    gauge(metrics, "varve.store.cached.segments", cache::loadedSegments);
    gauge(metrics, "varve.store.working.set.bytes", cache::workingSetBytes);
    cache.export(metrics);
    scans.export(metrics);
    probes.export(metrics);
    layouts.export(metrics);
  }

  private static void gauge(MeterRegistry metrics, String name, Supplier<Number> value) {
    Gauge.builder(name, value).register(metrics);
  }

  private CompletableFuture<StoreApi.Status> watch(StoreApi.Watch watch) {
    Arrays.stream(watch.inUse()).forEach(images::noteInUse);
    return images.await(status -> status.commit() != watch.known(), StoreApi.STATUS_WAIT);
  }

  private CompletableFuture<Empty> cancel(long query) {
    scans.cancel(query);
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> warm(StoreApi.Warm warm) {
    return CompletableFuture.completedFuture(warm)
        .thenComposeAsync(this::load, loop)
        .thenApply(_ -> Empty.INSTANCE);
  }

  private CompletableFuture<?> load(StoreApi.Warm warm) {

    List<CachedSegment> files =
        warm.segments().stream()
            .filter(segment -> publisher.wants(warm.table(), segment))
            .map(cache::holdAhead)
            .toList();
    Runnable release =
        () ->
            loop.schedule(
                warm.urgent() ? URGENT_WARM_HOLD : WARM_HOLD,
                () -> files.forEach(cache::releaseAhead));
    CompletableFuture<?> loaded = load(warm, files);
    loop.await(loaded, _ -> release.run(), _ -> release.run());
    return loaded;
  }

  private CompletableFuture<?> load(StoreApi.Warm warm, List<CachedSegment> files) {
    CompletableFuture<?> now =
        cache.loadUnlessMany(
            files.stream().filter(file -> warm.urgent() || !BulkLoads.isLarge(file)).toList());
    return warm.urgent()
        ? now
        : now.thenCombine(
            Futures.allOf(files.stream().map(file -> prepare(warm.table(), file)).toList()),
            (_, _) -> true);
  }

  /** Loads a file in its turn, and derives from it what the table's queries will want. */
  private CompletableFuture<?> prepare(String tableName, CachedSegment file) {
    Timeline timeline = latest;
    TableView table = timeline == null ? null : timeline.table(tableName);
    CompletableFuture<?> loaded = inTurn.load(file);
    return table == null ? loaded : loaded.thenCompose(_ -> layouts.prepare(table.id(), file));
  }

  /** Deletes the files of a table's images from before a commit, and says whether all are gone. */
  boolean leaveBehind(long table, long commit) {
    return status().hasLeftBehind(table, commit)
        && cache.evictReleasedAtOnce(images.oldestPublishedAtNanos(), scans.filesInUse());
  }

  /** What an operator must know, or nothing. */
  String problem() {
    return cache.problem();
  }

  private void upkeep() {
    publisher.upkeep();
    scans.upkeep();
    Runnable again = () -> loop.schedule(UPKEEP_EVERY, this::upkeep);
    Runnable tidy =
        () -> {
          cache.evictReleased(images.oldestPublishedAtNanos(), scans.filesInUse());
          cache.scrub(SCRUBBED_BYTES_EACH_UPKEEP);
          cache.retryUnreadable();
          cache.measureWorkingSet();
        };
    loop.await(CompletableFuture.runAsync(tidy, env.loaders()), _ -> again.run(), _ -> again.run());
  }
}
