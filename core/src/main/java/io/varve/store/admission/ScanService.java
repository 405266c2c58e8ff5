package io.varve.store.admission;

import io.micrometer.core.instrument.MeterRegistry;
import io.varve.cluster.ScanReply;
import io.varve.cluster.ScanRequest;
import io.varve.store.cache.SegmentCache;
import io.varve.store.cache.Turnstile;
import io.varve.store.env.Surroundings;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.store.scan.ResultCache;
import io.varve.store.scan.Scanner;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Admits scan requests, and finds the table image that answers each. */
public final class ScanService {
  private static final int MAX_IN_FLIGHT = 4_096;

  /** An ad hoc image may hold a copy of every live row. */
  private static final int MAX_AD_HOC = 16;

  /** They come in bursts, as when this store wakes from a pause or a slot loses its copies. */
  private static final int MAX_AD_HOC_WAITING = 256;

  /** How long a request may wait for the feed to bring its commit. */
  private static final Duration COMMIT_WAIT = Duration.ofMillis(400);

  private final Surroundings aside;
  private final SegmentCache cache;
  private final Images images;
  private final Scanner scanner;
  private final Dispatcher dispatcher;
  private final Turnstile inFlight;
  private final Turnstile adHoc;
  private final LongAdder adHocRequests = new LongAdder();

  public ScanService(Surroundings around, SegmentCache cache, Images images) {
    aside = around.forAdHocImages();
    this.cache = cache;
    this.images = images;
    var results = new ResultCache(around.bounds().resultBytes());
    scanner = new Scanner(around, cache, results);
    dispatcher = new Dispatcher(around, scanner, MAX_IN_FLIGHT);
    inFlight = new Turnstile(MAX_IN_FLIGHT, 0, around.quickScans());
    adHoc = new Turnstile(MAX_AD_HOC, MAX_AD_HOC_WAITING, around.quickScans());
  }

  public int inFlight() {
    return inFlight.running();
  }

  public long adHocRequests() {
    return adHocRequests.sum();
  }

  public void export(MeterRegistry metrics) {
    scanner.export(metrics);
  }

  public void cancel(long query) {
    scanner.cancel(query);
  }

  public CompletableFuture<ScanReply> scan(ScanRequest request) {
    return inFlight.pass(() -> route(request));
  }

  private CompletableFuture<ScanReply> route(ScanRequest request) {
    ScanRequest.View view = request.view();
    if (view != null) {
      adHocRequests.increment();
      return adHoc.pass(() ->
          AdHocImage.of(aside, cache, request, view)
              .thenCompose(image -> dispatcher.startSoon(request, image)));
    }
    TableImage held = heldFor(request);
    return held == null ? awaitCommit(request) : dispatcher.startHere(request, held);
  }

  /** A store that is only slow lets the request wait: an ad hoc image would slow it further. */
  private CompletableFuture<ScanReply> awaitCommit(ScanRequest request) {
    long commit = request.query().commit();
    return images
        .await(status -> status.commit() >= commit, COMMIT_WAIT)
        .thenCompose(status -> {
          TableImage image = heldFor(request);
          if (image != null) {
            return dispatcher.startSoon(request, image);
          }
          return status.commit() < commit && images.expects(commit)
              ? awaitCommit(request)
              : CompletableFuture.completedFuture(new ScanReply.NeedsView());
        });
  }

  private @Nullable TableImage heldFor(ScanRequest request) {
    TableImage image = images.find(request.query().commit(), request.query().table());
    return image == null || (request.slots() & ~image.slots()) != 0 ? null : image;
  }
}
