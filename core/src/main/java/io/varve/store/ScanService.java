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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers scan requests from table images. */
final class ScanService {
  private static final int MAX_IN_FLIGHT = 4_096;

  /** An ad hoc image may hold a copy of every live row. */
  private static final int MAX_AD_HOC = 16;

  /** They come in bursts, as when this store wakes from a pause or a slot loses its copies. */
  private static final int MAX_AD_HOC_WAITING = 256;

  /** How long a request may wait for the store to catch up with its router. */
  private static final Duration COMMIT_WAIT = Duration.ofMillis(400);

  private record Shape(ByteBuffer select, List<Column> input) {}

  private final Surroundings around;
  private final SegmentCache cache;
  private final Images images;
  private final ScanScheduler scheduler;
  private final Turnstile inFlight;
  private final Turnstile adHoc;
  private final Cache<Shape, CompiledSelect> compiled =
      Caffeine.newBuilder().maximumSize(4_096).executor(Runnable::run).build();
  private final Cache<Long, Boolean> cancelled =
      Caffeine.newBuilder().maximumSize(MAX_IN_FLIGHT).executor(Runnable::run).build();

  ScanService(Surroundings around, SegmentCache cache, Images images) {
    this.around = around;
    this.cache = cache;
    this.images = images;
    inFlight = new Turnstile(MAX_IN_FLIGHT, 0, around.quickScans());
    adHoc = new Turnstile(MAX_AD_HOC, MAX_AD_HOC_WAITING, around.quickScans());
    scheduler = new ScanScheduler(around.loop(), around.longScans(), around.lanes());
  }

  int inFlight() {
    return inFlight.running();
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
          AdHocImage.of(around, cache, request, view)
              .thenCompose(image -> answerSoon(request, image)));
    }
    TableImage held = heldFor(request);
    if (held != null) {
      // Most scans take less time than waking another thread would.
      return answer(request, held, around.loop().nanos());
    }
    return images
        .await(status -> status.commit() >= request.query().commit(), COMMIT_WAIT)
        .thenCompose(_ -> {
          TableImage image = heldFor(request);
          return image == null
              ? CompletableFuture.completedFuture(new ScanReply.NeedsView())
              : answerSoon(request, image);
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
    LiveCut cut = request.cut();
    boolean partial =
        request.query().live()
            && (image.partialAt(askedAt) || (cut != null && !image.cut().reaches(cut)));
    CompiledSelect select = compile(request.query().select(), image.schema());
    int key = image.schema().keyColumn();
    Supplier<Scan> scans = opener(request, select, key);
    Scan scan = scans.get();
    ScanWork work = new ScanWork(image, request, select, scan);
    CompletableFuture<Scan> scanned =
        work.needsFetch()
            ? work.fetch(cache, scan)
                .thenComposeAsync(
                    _ -> scheduler.run(work.pieces(), scan, scans), around.quickScans())
            : scheduler.run(work.pieces(), scan, scans);
    return scanned.thenApply(done -> {
      byte[] result = encode(done, request.want(), key >= 0 && select.groupsBy(key));
      return new ScanReply.Scanned(work.coverage(), partial, done.stats(), result);
    });
  }

  private Supplier<Scan> opener(ScanRequest request, CompiledSelect select, int keyColumn) {
    ScanRequest.Query query = request.query();
    Limits limits =
        QueryLimits.of(
            around.loop(),
            Duration.ofMillis(query.timeoutMillis()),
            around.bounds().scanBytes(),
            () -> cancelled.asMap().containsKey(query.id()),
            query.fastPaths());
    boolean shared = keyColumn >= 0 && request.want() == ScanRequest.Want.PARTIAL;
    return () -> {
      Scan scan = select.open(query.params(), limits);
      if (shared) {
        scan.restrictTo(keyColumn, request.slots());
      }
      return scan;
    };
  }

  private CompiledSelect compile(byte[] select, TableSchema schema) {
    return compiled.get(
        new Shape(ByteBuffer.wrap(select), schema.columns()),
        _ ->
            CompiledSelect.compile(
                Mappers.BINARY.readValue(select, Select.class), schema.types(), Functions.LIBRARY));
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
