package io.varve.store.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.Mappers;
import io.varve.cluster.FileShares;
import io.varve.cluster.api.QueryLimits;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.QueryMemory;
import io.varve.query.exec.Scan;
import io.varve.query.exec.kernel.Vocabulary;
import io.varve.query.exec.read.RollupNeed;
import io.varve.query.function.Functions;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.schema.Column;
import io.varve.schema.ShardRange;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.store.admission.Ticket;
import io.varve.store.cache.SegmentCache;
import io.varve.store.choice.RollupDemand;
import io.varve.store.env.StoreEnv;
import io.varve.store.image.ImageLeases;
import io.varve.store.image.TableImage;
import io.varve.store.layout.Layout;
import io.varve.store.layout.LayoutMemory.Hold;
import io.varve.store.layout.Layouts;
import io.varve.store.scheduler.Checkpoint;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Scans one image for one request, and encodes the reply. */
final class Scanner {
  private static final int MAX_CANCELLED = 4_096;

  private record Shape(ByteBuffer select, List<Column> input) {}

  /** The id stands for the shape in the keys of cached results. */
  private record Stage(long id, CompiledSelect select) {}

  private final StoreEnv env;
  private final SegmentCache cache;
  private final ResultCache results;
  private final ParallelScans lanes;
  private final Layouts layouts;
  private final FetchAhead ahead;
  private final Vocabularies vocabularies;
  final RollupDemand demand;
  private final AtomicLong stageIds = new AtomicLong();
  private final Cache<Shape, Stage> compiled =
      Caffeine.newBuilder()
          .maximumWeight(CompiledSelect.MAX_CACHED_BYTES)
          .<Shape, Stage>weigher((shape, _) -> CompiledSelect.weigh(shape.select.capacity()))
          .executor(Runnable::run)
          .build();
  private final Cache<Long, Boolean> cancelled =
      Caffeine.newBuilder().maximumSize(MAX_CANCELLED).executor(Runnable::run).build();

  Scanner(StoreEnv env, SegmentCache cache, ResultCache results, Layouts layouts) {
    this.env = env;
    this.cache = cache;
    this.results = results;
    lanes = new ParallelScans(env.loop(), env.lanes());
    this.layouts = layouts;
    demand = new RollupDemand(cache);
    ahead = new FetchAhead(cache, env.loop(), env.fetchers().threads());
    vocabularies = new Vocabularies(env.loop(), env.bounds().resultBytes() / 2);
  }

  void export(MeterRegistry metrics) {
    results.export(metrics);
  }

  void cancel(long query) {
    cancelled.put(query, true);
  }

  /** Starts on this thread, and goes on in its ticket's turns. */
  CompletableFuture<ScanReply> scan(ScanCall call, ImageLeases.Lease lease) {
    QueryMemory memory = env.bounds().allScans().open();
    Hold hold = layouts.hold();
    return CompletableFuture.completedFuture(memory)
        .thenCompose(_ -> scan(call, lease, memory, hold))
        .whenComplete((_, _) -> {
          hold.close();
          memory.close();
        });
  }

  private CompletableFuture<ScanReply> scan(
      ScanCall call, ImageLeases.Lease lease, QueryMemory memory, Hold hold) {
    ScanRequest request = call.request();
    Ticket ticket = call.ticket();
    long ranFromNanos = env.loop().nanos() - ticket.waitedNanos();
    TableImage image = lease.image();
    boolean partial = request.query().live() && image.isShort();
    // Its text is copied once more, to ask the cache of results.
    memory.hold(
        CompiledSelect.weigh(request.query().select().length)
            + 2 * request.query().params().textLength());
    Stage stage = compile(request.query().select(), image.schema());
    CompiledSelect select = stage.select();
    int key = image.schema().keyColumn();
    boolean reuses = mayReuse(request, select);
    Vocabulary words =
        reuses && select.wordColumn() >= 0
            ? vocabularies.of(request.query().table(), select.wordColumn())
            : null;
    Limits limits = limits(call, lease, memory);
    Supplier<Scan> scans = opener(request, limits, select, key, words);
    Scan scan = scans.get();
    var caching =
        new ScanWork.Caching(
            results,
            reuses ? question(request, stage, key, words) : null,
            results.mayRecord(lanes.running()) ? scans : null);
    Layout layout = layoutFor(request, select, image);
    ScanWork work = new ScanWork(image, request, select, scan, caching, layout);
    Pieces pieces = work.pieces();
    pieces.noteUses();
    lease.reads(pieces.files());
    int fetched = pieces.lacking().size();
    RollupDemand.Use use = work.use(request.query().table(), request.query().commit(), image);
    if (pieces.metParts() && !request.hasView() && select.select().grouped()) {
      ahead.observe(request, stage.id(), select, image);
    }
    CompletableFuture<Scan> scanned =
        pieces.needsFetch()
            ? new WaveScan(
                    cache,
                    ticket,
                    limits,
                    pieces,
                    next -> lanes.run(ticket, hold, pieces, next, scans))
                .run(scan, !select.select().grouped())
            : lanes.run(ticket, hold, pieces, scan, scans);
    boolean groupedByKey =
        key >= 0 && request.range().isWhole() && select.groupsBy(key) && work.keepsToItsSlots();
    boolean whole = groupedByKey || request.want() == ScanRequest.Want.ROWS;
    return scanned
        .thenCompose(done -> lanes.mergeParts(ticket, hold, done, whole, scans))
        .<ScanReply>thenApply(done -> {
          byte[] result = encode(done, request.want(), groupedByKey, memory);
          demand.answered(use, done.stats());
          if (layout != null) {
            layout.observe(done.stats());
          }
          long ranNanos = env.loop().nanos() - ticket.waitedNanos() - ranFromNanos;
          return new ScanReply.Scanned(
              work.coverage(),
              partial,
              done.stats().withFetched(fetched),
              result,
              work.newest(),
              ranNanos);
        })
        .exceptionallyCompose(failure -> {
          demand.unanswered(use);
          List<Long> lost = work.lostRollups();
          return lost.isEmpty()
              ? CompletableFuture.failedFuture(failure)
              : CompletableFuture.completedFuture(new ScanReply.LostRollups(lost));
        });
  }

  private @Nullable Layout layoutFor(ScanRequest request, CompiledSelect select, TableImage image) {
    RollupNeed need = select.rollupNeed();
    if (need == null || !request.query().fastPaths() || request.hasView()) {
      return null;
    }
    int key = image.schema().keyColumn();
    long slots = request.slots();
    if (key >= 0 && (request.want() == ScanRequest.Want.ROWS || need.sought().contains(key))) {
      slots = Slots.ALL; // Its filter passes no other key.
    } else if (FileShares.areWhole(need, key)) {
      slots = Slots.ALL;
    } else if (need.others().contains(key)) {
      // Which slots a store is asked for varies with the load, and the key tells them apart.
      slots = image.slots();
    }
    ShardRange range = new ShardRange(slots, request.range().stripes());
    return layouts.of(request.query().table(), image.schema(), need, range);
  }

  /** An ad hoc image's sets of files are never seen again. */
  private boolean mayReuse(ScanRequest request, CompiledSelect select) {
    return results.enabled()
        && request.query().fastPaths()
        && select.select().grouped()
        && !request.hasView();
  }

  /** What decides a request's partial results besides its files and window. */
  private static ResultCache.Question question(
      ScanRequest request, Stage stage, int keyColumn, @Nullable Vocabulary words) {
    ScanRequest.Query query = request.query();
    ByteBuf out = Unpooled.buffer(64);
    out.writeLong(stage.id()).writeLong(query.table()).writeLong(request.slots());
    out.writeInt(restrictedColumn(request, keyColumn)).writeLong(words == null ? 0 : words.id());
    stage.select().paramsBesidesWindow(query.params()).write(out);
    return new ResultCache.Question(ByteBufUtil.getBytes(out));
  }

  /** The column by which other stores take their share of the rows, or -1. */
  static int restrictedColumn(ScanRequest request, int keyColumn) {
    return request.want() == ScanRequest.Want.PARTIAL ? keyColumn : -1;
  }

  private Limits limits(ScanCall call, ImageLeases.Lease lease, QueryMemory memory) {
    ScanRequest.Query query = call.query();
    Limits limits =
        QueryLimits.of(
            env.loop(),
            Duration.ofMillis(query.timeoutMillis())
                .minusNanos(env.loop().nanos() - call.arrivedAtNanos()),
            env.bounds().scanBytes(),
            memory,
            () -> {
              Checkpoint.reach();
              call.ticket().check();
              var _ = lease.image(); // It throws if that was taken back.
              return cancelled.asMap().containsKey(query.id());
            },
            query.fastPaths());
    limits.checkWanted();
    return limits;
  }

  private static Supplier<Scan> opener(
      ScanRequest request,
      Limits limits,
      CompiledSelect select,
      int keyColumn,
      @Nullable Vocabulary words) {
    Params params = request.query().params();
    return () -> {
      Scan scan = words == null ? select.open(params, limits) : select.open(params, limits, words);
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
                    Mappers.exactly(Select.class).<Select>readValue(select),
                    schema.types(),
                    Functions.LIBRARY)));
  }

  private static byte[] encode(
      Scan scan, ScanRequest.Want want, boolean groupedByKey, QueryMemory memory) {
    ByteBuf out = memory.buffer(1_024);
    if (want == ScanRequest.Want.ROWS) {
      RowBatch rows = scan.finish();
      memory.hold(rows.heapBytes()); // It pays for the reply's copy too, once the rows have gone.
      rows.write(out);
    } else if (groupedByKey) {
      // No other store has rows of these groups, so a top-N need not send them all.
      scan.writeWholeGroups(out);
    } else {
      scan.writePartial(out);
    }
    return ByteBufUtil.getBytes(out);
  }
}
