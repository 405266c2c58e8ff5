package io.varve.store.scan;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.store.admission.Flow;
import io.varve.store.admission.Refusal;
import io.varve.store.admission.ScanGate;
import io.varve.store.admission.Ticket;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.choice.RollupDemand;
import io.varve.store.env.StoreEnv;
import io.varve.store.image.ImageLeases;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.store.layout.Layouts;
import io.varve.store.scheduler.CoreShares;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a scan request to its reply, in three steps.
 *
 * <ol>
 *   <li>It gets a ticket at the {@link ScanGate}.
 *   <li>The {@link ImageFinder} finds the table's image at its commit.
 *   <li>It waits for a place, and the {@link Scanner} reads the image.
 * </ol>
 */
public final class ScanService {
  private static final CompletableFuture<ScanReply> REFUSED =
      CompletableFuture.completedFuture(new ScanReply.Refused());

  private final StoreEnv env;
  private final ScanGate gate;
  private final ImageFinder images;
  private final AdHocImages adHoc;
  private final ImageLeases leases;
  private final Scanner scanner;
  private final LongAdder adHocRequests = new LongAdder();

  public ScanService(StoreEnv env, SegmentCache cache, Images images, Layouts layouts) {
    this.env = env;
    this.images = new ImageFinder(env.loop(), images, cache);
    adHoc = new AdHocImages(env.bounds().allScans(), env.loaders(), this.images::adHoc);
    gate = new ScanGate(env.loop(), env.cores().scans());
    leases = new ImageLeases(env.bounds().retainedBytes(), images::latest);
    scanner = new Scanner(env, cache, new ResultCache(env.bounds().resultBytes()), layouts);
  }

  public RollupDemand demand() {
    return scanner.demand;
  }

  public CompletableFuture<ScanReply> scan(ScanRequest request) {
    String victim =
        env.suspects().blamesAny() ? env.suspects().victimOf(nameOf(request.query())) : null;
    if (victim != null) {
      return CompletableFuture.failedFuture(
          new VarveException(
              ErrorCode.TOO_LARGE,
              "%s ran out of memory while it ran this query, or one that differs only in its values. Stores refuse it for %d minutes."
                  .formatted(victim, Suspects.BLAMED_FOR.toMinutes())));
    }
    ScanCall call;
    try {
      call = open(request);
    } catch (Refusal _) {
      return REFUSED;
    }
    return CompletableFuture.completedFuture(call)
        .thenCompose(this::findImageAndAnswer)
        .whenComplete((_, _) -> {
          call.ticket().close();
          call.work().close();
        })
        .exceptionallyCompose(failure ->
            failure instanceof Refusal ? REFUSED : CompletableFuture.failedFuture(failure));
  }

  public void cancel(long query) {
    scanner.cancel(query);
    gate.cancel(query);
  }

  /** See {@link CoreShares#ingestionMustYield}. */
  public boolean ingestionMustYield() {
    return env.cores().ingestionMustYield(gate.demand());
  }

  /** For once a second. */
  public void upkeep() {
    gate.refuseOverdue();
    leases.trim();
  }

  /** See {@link ImageLeases#filesInUse}. */
  public Set<CachedSegment> filesInUse() {
    return leases.filesInUse();
  }

  public void export(MeterRegistry metrics) {
    gate.export(metrics);
    scanner.export(metrics);
    env.cores().export(metrics);
    Gauge.builder("varve.store.scans.waiting", env.cores().scans()::waiting).register(metrics);
    FunctionCounter.builder("varve.store.scans.adhoc", adHocRequests, LongAdder::sum)
        .register(metrics);
  }

  private ScanCall open(ScanRequest request) {
    ScanRequest.Query query = request.query();
    long now = env.loop().nanos();
    env.cores().noteScan();
    Ticket ticket =
        gate.issue(
            query.id(),
            new Flow(query.tenant(), query.table(), query.shape(), query.key()),
            request.hasView(),
            now + TimeUnit.MILLISECONDS.toNanos(query.timeoutMillis()),
            nanos -> {
              env.meter().addScan(query.table(), request.slots(), nanos);
              env.cores().count(CoreShares.Work.SCANS, nanos);
            });
    Suspects.Work work =
        env.suspects().watch(() -> new Suspects.Suspect(nameOf(query), query.id()));
    ticket.countTowards(work);
    return new ScanCall(request, now, ticket, work);
  }

  /** It leaves out most parameters, since a dashboard's window of time moves with each refresh. */
  private static String nameOf(ScanRequest.Query query) {
    return "query:table=%d,digest=%x"
        .formatted(
            query.table(),
            Digests.of(query.tenant(), query.key() + " " + Arrays.hashCode(query.select())));
  }

  private CompletableFuture<ScanReply> findImageAndAnswer(ScanCall call) {
    ScanRequest request = call.request();
    byte[] view = request.encodedView();
    if (view != null) {
      adHocRequests.increment();
      AdHocImages.Use use = adHoc.open(view, request.range());
      // Making the image is much of the work, so it comes after the wait for a place.
      return call.ticket()
          .enter()
          .thenCompose(_ -> use.image())
          .thenCompose(image -> answer(call, image, false))
          .whenComplete((_, _) -> use.close());
    }
    TableImage held = images.held(request);
    return held != null
        ? answer(call, held, true)
        : images.await(request, call.arrivedAtNanos()).thenCompose(it -> answer(call, it, false));
  }

  private CompletableFuture<ScanReply> answer(
      ScanCall call, @Nullable TableImage image, boolean onIoThread) {
    if (image == null) {
      return CompletableFuture.completedFuture(new ScanReply.NeedsView());
    }
    return scanInTurn(call, new ImageLeases.Lease(image), onIoThread);
  }

  /** Only the lease holds the image from here on, so that it can be taken back. */
  private CompletableFuture<ScanReply> scanInTurn(
      ScanCall call, ImageLeases.Lease lease, boolean onIoThread) {
    Ticket ticket = call.ticket();
    Supplier<CompletableFuture<ScanReply>> scan = () -> scanner.scan(call, lease);
    CompletableFuture<ScanReply> reply = onIoThread ? ticket.startHere(scan) : ticket.start(scan);
    if (!reply.isDone()) {
      leases.add(lease);
      var _ = reply.whenComplete((_, _) -> leases.remove(lease));
    }
    return reply.exceptionallyCompose(failure ->
        failure.getCause() instanceof Vocabulary.Full
            ? answer(call, lease.image(), false)
            : CompletableFuture.failedFuture(failure));
  }
}
