package io.varve.store.warm;

import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.StoreApi;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.cluster.warm.WarmUp;
import io.varve.query.plan.Params;
import io.varve.rpc.Rpc;
import io.varve.schema.ShardRange;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a store warms up on: the scans of the stores that share its slots, or else those that it
 * saved. It sends them to its own port, so that they run all the code that a router's do.
 */
public final class ScanCopies implements WarmUp.Pupil<ScanRequest> {
  /** The query's id in every copy. Routers count theirs on from a random number. */
  private static final long COPY = Long.MIN_VALUE;

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final String name;
  private final String address;
  private final Rpc rpc;
  private final Images images;
  private final Supplier<Timeline> timeline;
  private final BooleanSupplier preloading;
  private final RecentTraffic<ScanRequest> real;
  private Traffic<ScanRequest> saved;
  private long nextSaved;

  public ScanCopies(
      String name,
      String address,
      Rpc rpc,
      Images images,
      Supplier<Timeline> timeline,
      BooleanSupplier preloading,
      RecentTraffic<ScanRequest> real,
      Traffic<ScanRequest> saved) {
    this.name = name;
    this.address = address;
    this.rpc = rpc;
    this.images = images;
    this.timeline = timeline;
    this.preloading = preloading;
    this.real = real;
    this.saved = saved;
  }

  public static boolean isCopy(ScanRequest request) {
    return request.query().id() == COPY;
  }

  @Override
  public boolean canAnswer() {
    return !images.status().holding().current().isEmpty();
  }

  @Override
  public boolean filling() {
    return preloading.getAsBoolean();
  }

  @Override
  public CompletableFuture<List<Traffic<ScanRequest>>> copies(long withinNanos) {
    long slots =
        images.status().holding().current().ranges().stream()
            .mapToLong(ShardRange::slots)
            .reduce(0, (some, more) -> some | more);
    List<Node> peers =
        StoreApi.holdersOf(timeline.get(), slots).stream()
            .filter(store -> !store.name().equals(name))
            .toList();
    return WarmUp.askPeers(rpc, StoreApi.RECENT, peers, withinNanos)
        .thenApply(told ->
            orSaved(told, withinNanos).stream().map(each -> each.map(this::fitted)).toList());
  }

  @Override
  public CompletableFuture<?> run(ScanRequest copy) {
    return rpc.call(address, StoreApi.SCAN, copy, TIMEOUT);
  }

  /**
   * Saved scans come at the rate that they once did. They are of no use if a peer was there from
   * the start, and are in the way of real ones.
   */
  private List<Traffic<ScanRequest>> orSaved(List<Traffic<ScanRequest>> told, long withinNanos) {
    if ((nextSaved == 0 && !told.isEmpty())
        || real.count() > 0
        || told.stream().anyMatch(peer -> !peer.served().isEmpty())) {
      saved = SavedScans.NONE;
    }
    int all = saved.served().size();
    if (all == 0) {
      return told;
    }
    List<Traffic.Served<ScanRequest>> some = new ArrayList<>();
    while (some.size() < Math.min(all, (double) all * withinNanos / saved.spanNanos())) {
      some.add(saved.served().get((int) (nextSaved++ % all)));
    }
    return List.of(new Traffic<>(Math.min(withinNanos, saved.spanNanos()), some));
  }

  /**
   * The part of a scan that this store could be asked for, if any. It keeps its commit if it can:
   * at a later one, rows would follow its window, and it would be read in another way.
   */
  private @Nullable ScanRequest fitted(ScanRequest scan) {
    ScanRequest.Query query = scan.query();
    StoreApi.Status status = images.status();
    boolean ahead = query.commit() > status.commit();
    long held = status.holds(query.table(), query.commit()) ? query.commit() : status.commit();
    TableImage image = images.find(held, new Images.Key(query.table(), scan.range().stripes()));
    // A store's first snapshot may be older than the table.
    long slots = image != null ? scan.slots() & image.slots() : ahead ? scan.slots() : 0;
    long commit = ahead ? query.commit() : held;
    return slots == 0
        ? null
        : new ScanRequest(
            copyOf(query, commit, query.params()),
            new ShardRange(slots, scan.range().stripes()),
            scan.want(),
            null);
  }

  static ScanRequest.Query copyOf(ScanRequest.Query query, long commit, Params params) {
    return new ScanRequest.Query(
        COPY,
        query.table(),
        commit,
        query.select(),
        params,
        query.live(),
        query.fastPaths(),
        TIMEOUT.toMillis(),
        query.tenant(),
        query.shape(),
        query.key(),
        query.lostRollups());
  }
}
