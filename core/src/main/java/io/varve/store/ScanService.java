package io.varve.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.Mappers;
import io.varve.cluster.LiveCut;
import io.varve.cluster.QueryLimits;
import io.varve.cluster.ScanReply;
import io.varve.cluster.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Select;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers scan requests from table images. */
final class ScanService {
  private static final int MAX_IN_FLIGHT = 4_096;

  private static final int MAX_SLOW_SELECTS = 64;

  /** An ad hoc image may hold a copy of every live row. */
  private static final int MAX_AD_HOC = 16;

  /** They come in bursts, as when this store wakes from a pause or a slot loses its copies. */
  private static final int MAX_AD_HOC_WAITING = 256;

  /** How long a request may wait for the feed to bring its commit. */
  private static final Duration COMMIT_WAIT = Duration.ofMillis(400);

  private record Shape(ByteBuffer select, List<Column> input) {}

  /** The id stands for the shape in the keys of cached results. */
  private record Stage(long id, CompiledSelect select) {}

  private final Surroundings around;
  private final Surroundings aside;
  private final SegmentCache cache;
  private final Images images;
  private final ScanScheduler scheduler;
  private final ResultCache results;
  private final AtomicLong stageIds = new AtomicLong();
  private final ScanScheduler slowScheduler;
  private final Turnstile slow;
  private final Turnstile inFlight;
  private final Turnstile adHoc;
  private final Cache<Shape, Stage> compiled =
      Caffeine.newBuilder().maximumSize(4_096).executor(Runnable::run).build();
  private final Cache<ByteBuffer, Boolean> slowSelects =
      Caffeine.newBuilder().maximumSize(MAX_SLOW_SELECTS).executor(Runnable::run).build();
  private final Cache<Long, Boolean> cancelled =
      Caffeine.newBuilder().maximumSize(MAX_IN_FLIGHT).executor(Runnable::run).build();

  ScanService(Surroundings around, SegmentCache cache, Images images) {
    this.around = around;
    aside = around.forAdHocImages();
    this.cache = cache;
    this.images = images;
    results = new ResultCache(around.bounds().resultBytes());
    inFlight = new Turnstile(MAX_IN_FLIGHT, 0, around.quickScans());
    adHoc = new Turnstile(MAX_AD_HOC, MAX_AD_HOC_WAITING, around.quickScans());
    scheduler = new ScanScheduler(around.loop(), around.longScans(), around.lanes(), Stint.LATER);
    int slowLanes = Surroundings.slowLanes(around.lanes());
    slowScheduler = new ScanScheduler(around.loop(), around.slowScans(), slowLanes, Stint.ENDLESS);
    slow = new Turnstile(slowLanes, MAX_IN_FLIGHT, around.slowScans());
  }

  int inFlight() {
    return inFlight.running();
  }

  ResultCache results() {
    return results;
  }

  void cancel(long query) {
    cancelled.put(query, true);
  }

  CompletableFuture<ScanReply> scan(ScanRequest request) {
    return inFlight.pass(() -> route(request));
  }

  private CompletableFuture<ScanReply> route(ScanRequest request) {
    ScanRequest.View view = request.view();
    if (view != null) {
      return adHoc.pass(() ->
          AdHocImage.of(aside, cache, request, view)
              .thenCompose(image -> answerSoon(request, image)));
    }
    TableImage held = heldFor(request);
    if (held != null) {
      // Most scans take less time than waking another thread would.
      return answer(request, held, around.loop().nanos());
    }
    return awaitCommit(request);
  }

  /** A store that is only slow lets the request wait: an ad hoc image would slow it further. */
  private CompletableFuture<ScanReply> awaitCommit(ScanRequest request) {
    long commit = request.query().commit();
    return images
        .await(status -> status.commit() >= commit, COMMIT_WAIT)
        .thenCompose(status -> {
          TableImage image = heldFor(request);
          if (image != null) {
            return answerSoon(request, image);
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

  private CompletableFuture<ScanReply> answerSoon(ScanRequest request, TableImage image) {
    long now = around.loop().nanos();
    return CompletableFuture.completedFuture(image)
        .thenComposeAsync(_ -> answer(request, image, now), around.quickScans());
  }

  private CompletableFuture<ScanReply> answer(ScanRequest request, TableImage image, long askedAt) {
    if (request.want() == ScanRequest.Want.CUT) {
      return CompletableFuture.completedFuture(
          new ScanReply.Cut(image.cut(), image.partialAt(askedAt)));
    }
    return scheduler.crowded()
        ? answerLater(request, image, askedAt)
        : answer(request, image, askedAt, Stint.FIRST);
  }

  private CompletableFuture<ScanReply> answerLater(
      ScanRequest request, TableImage image, long askedAt) {
    return CompletableFuture.completedFuture(image)
        .thenComposeAsync(_ -> answer(request, image, askedAt, Stint.LATER), around.longScans());
  }

  private CompletableFuture<ScanReply> answer(
      ScanRequest request, TableImage image, long askedAt, Duration stint) {
    // In a flood of slow queries, even a first stint for each would take the thread from others.
    return slow.hasQueue()
            && slowSelects.asMap().containsKey(ByteBuffer.wrap(request.query().select()))
        ? attemptSlowly(request, image, askedAt)
        : attempt(request, image, askedAt, stint);
  }

  private CompletableFuture<ScanReply> attemptSlowly(
      ScanRequest request, TableImage image, long askedAt) {
    slowSelects.put(ByteBuffer.wrap(request.query().select()), true);
    return slow.pass(() ->
        CompletableFuture.completedFuture(image)
            .thenComposeAsync(
                _ -> attempt(request, image, askedAt, Stint.ENDLESS), around.slowScans()));
  }

  /** Scans on this thread for one stint, and starts again further away after each overrun. */
  private CompletableFuture<ScanReply> attempt(
      ScanRequest request, TableImage image, long askedAt, Duration stint) {
    ScanScheduler lanes = stint.equals(Stint.ENDLESS) ? slowScheduler : scheduler;
    return CompletableFuture.completedFuture(image)
        .thenCompose(
            _ -> Stint.run(around.loop(), stint, () -> scan(request, image, askedAt, lanes)))
        .exceptionallyCompose(failure -> {
          if (!(failure.getCause() instanceof Stint.Overrun overrun)) {
            return CompletableFuture.failedFuture(failure);
          }
          return overrun.length.equals(Stint.FIRST)
              ? answerLater(request, image, askedAt)
              : attemptSlowly(request, image, askedAt);
        });
  }

  private CompletableFuture<ScanReply> scan(
      ScanRequest request, TableImage image, long askedAt, ScanScheduler lanes) {
    LiveCut cut = request.cut();
    boolean partial =
        request.query().live()
            && (image.partialAt(askedAt) || (cut != null && !image.cut().reaches(cut)));
    Stage stage = compile(request.query().select(), image.schema());
    CompiledSelect select = stage.select();
    int key = image.schema().keyColumn();
    Supplier<Scan> scans = opener(request, askedAt, select, key);
    Scan scan = scans.get();
    var caching =
        new ScanWork.Caching(
            results, question(request, stage, key), results.mayRecord(inFlight()) ? scans : null);
    ScanWork work = new ScanWork(image, request, select, scan, caching);
    CompletableFuture<Scan> scanned =
        work.needsFetch()
            ? work.fetch(cache)
                .thenComposeAsync(_ -> lanes.run(work.pieces(), scan, scans), around.quickScans())
            : lanes.run(work.pieces(), scan, scans);
    return scanned.thenApply(done -> {
      byte[] result = encode(done, request.want(), key >= 0 && select.groupsBy(key));
      return new ScanReply.Scanned(work.coverage(), partial, done.stats(), result);
    });
  }

  /** What decides a request's groups besides its files and window, or null to cache nothing. */
  private ResultCache.@Nullable Question question(ScanRequest request, Stage stage, int keyColumn) {
    ScanRequest.Query query = request.query();
    // An ad hoc image's sets of files are never seen again.
    if (!results.enabled()
        || !query.fastPaths()
        || !stage.select().select().grouped()
        || request.view() != null) {
      return null;
    }
    ByteBuf out = Unpooled.buffer(64);
    out.writeLong(stage.id()).writeLong(query.table()).writeLong(request.slots());
    out.writeInt(restrictedColumn(request, keyColumn));
    stage.select().paramsBesidesWindow(query.params()).write(out);
    return new ResultCache.Question(ByteBufUtil.getBytes(out));
  }

  /** The column by which other stores take their share of the rows, or -1. */
  private static int restrictedColumn(ScanRequest request, int keyColumn) {
    return request.want() == ScanRequest.Want.PARTIAL ? keyColumn : -1;
  }

  private Supplier<Scan> opener(
      ScanRequest request, long askedAt, CompiledSelect select, int keyColumn) {
    ScanRequest.Query query = request.query();
    Limits limits =
        QueryLimits.of(
            around.loop(),
            Duration.ofMillis(query.timeoutMillis()).minusNanos(around.loop().nanos() - askedAt),
            around.bounds().scanBytes(),
            () -> {
              Stint.check();
              return cancelled.asMap().containsKey(query.id());
            },
            query.fastPaths());
    limits.checkWanted();
    return () -> {
      Scan scan = select.open(query.params(), limits);
      scan.restrictTo(restrictedColumn(request, keyColumn), request.slots());
      return scan;
    };
  }

  private Stage compile(byte[] select, TableSchema schema) {
    return compiled.get(
        new Shape(ByteBuffer.wrap(select), schema.columns()),
        _ ->
            new Stage(
                stageIds.incrementAndGet(),
                CompiledSelect.compile(
                    Mappers.BINARY.readValue(select, Select.class),
                    schema.types(),
                    Functions.LIBRARY)));
  }

  private static byte[] encode(Scan scan, ScanRequest.Want want, boolean groupedByKey) {
    ByteBuf out = Unpooled.buffer(1_024);
    if (want == ScanRequest.Want.ROWS) {
      scan.finish().write(out);
    } else if (groupedByKey) {
      // No other store has rows of these groups, so a top-N need not send them all.
      scan.writeWholeGroups(out);
    } else {
      scan.writePartial(out);
    }
    return ByteBufUtil.getBytes(out);
  }
}
