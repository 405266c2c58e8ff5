package io.varve.store.warm;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.warm.RecentTraffic;
import io.varve.cluster.warm.WarmUp;
import io.varve.query.plan.Params;
import io.varve.rpc.Rpc;
import io.varve.store.image.Images;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Keeps a store's recent scans for its peers, and knows whether it is still warming up itself. */
public final class StoreWarmUp {
  private static final int BYTES_A_VALUE = 48;

  private final String name;
  private final Clock clock;
  private final Rpc rpc;
  private final Images images;
  private final Supplier<Timeline> timeline;
  private final BooleanSupplier preloading;
  private final RecentTraffic<ScanRequest> recent;
  private volatile boolean warming;

  public StoreWarmUp(
      String name,
      Clock clock,
      Rpc rpc,
      Images images,
      Supplier<Timeline> timeline,
      BooleanSupplier preloading) {
    this.name = name;
    this.clock = clock;
    this.rpc = rpc;
    this.images = images;
    this.timeline = timeline;
    this.preloading = preloading;
    recent = new RecentTraffic<>(clock);
  }

  public boolean warming() {
    return warming;
  }

  public RecentTraffic<ScanRequest> recent() {
    return recent;
  }

  /** Runs a scan, and keeps it if it was a router's and went well. */
  public CompletableFuture<ScanReply> noting(
      ScanRequest request, Function<ScanRequest, CompletableFuture<ScanReply>> scan) {
    long arrivedAt = clock.nanos();
    return scan.apply(request)
        .thenApply(reply -> {
          if (reply instanceof ScanReply.Scanned
              && !request.hasView()
              && !ScanCopies.isCopy(request)) {
            recent.add(request, bytesOf(request.query()), arrivedAt);
          }
          return reply;
        });
  }

  /** One that is warming up cannot say whether the cluster has traffic. */
  public CompletableFuture<Traffic<ScanRequest>> tell(Traffic.Ask ask) {
    return warming
        ? CompletableFuture.failedFuture(
            new VarveException(ErrorCode.UNAVAILABLE, name + " is warming up"))
        : CompletableFuture.completedFuture(recent.get(ask));
  }

  /** Warms up once the store has some shards. {@code address} is its own. */
  public CompletableFuture<String> run(
      Loop loop, String address, Traffic<ScanRequest> saved, Duration limit) {
    warming = true;
    var copies = new ScanCopies(name, address, rpc, images, timeline, preloading, recent, saved);
    return WarmUp.run(loop, copies, recent::count, limit).whenComplete((_, _) -> warming = false);
  }

  private static long bytesOf(ScanRequest.Query query) {
    Params params = query.params();
    return query.select().length
        + params.textLength()
        + BYTES_A_VALUE * (long) params.values().size();
  }
}
