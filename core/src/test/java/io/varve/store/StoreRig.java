package io.varve.store;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.Loop;
import io.varve.base.Mappers;
import io.varve.base.Suspects;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.FileShares;
import io.varve.cluster.MergeBacklog;
import io.varve.cluster.api.LivePace;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.cluster.api.StoreApi;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.MemoryPool;
import io.varve.query.exec.Scan;
import io.varve.query.exec.ScanStats;
import io.varve.query.function.Functions;
import io.varve.query.plan.Select;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.ShardRange;
import io.varve.schema.ShardRanges;
import io.varve.schema.Shards;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SampleRows;
import io.varve.segment.SegmentSummary;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.LocalCopies;
import io.varve.store.cache.SegmentCache;
import io.varve.store.env.SlotMeter;
import io.varve.store.env.StoreEnv;
import io.varve.store.image.BucketImage;
import io.varve.store.image.FileTiers;
import io.varve.store.image.HeldFile;
import io.varve.store.image.Images;
import io.varve.store.image.TableImage;
import io.varve.store.layout.Layouts;
import io.varve.store.scan.ScanService;
import io.varve.store.scheduler.CoreShares;
import io.varve.store.scheduler.RunQueue;
import io.varve.store.tail.TailBlock;
import io.varve.store.tail.TailSlice;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A store's scan service over one table that a test edits. Long scans run on several threads. */
public final class StoreRig {
  private static final long TABLE = 1;
  private static final long ROOMY = 1 << 30;
  private static final int LANES = 3;

  /** The rows, or the error in their place. */
  public record Answer(List<String> rows, @Nullable ErrorCode error, long coverage) {}

  /** Where the table's files are, and how the store keeps and fetches its copies. */
  public record Storage(
      ObjectStore objects, LocalCopies copies, long cacheBytes, Executor loaders) {
    static Storage roomy() {
      ObjectStore objects = new MemoryObjectStore();
      return new Storage(objects, new HeapCopies(objects), Long.MAX_VALUE, Runnable::run);
    }
  }

  private record Stored(HeldFile file, RowBatch rows) {}

  /** Each reading takes time, so that scans outlast their first slice but never their stint. */
  static final class InlineLoop implements Loop {
    private final AtomicLong nanos = new AtomicLong();

    @Override
    public long nanos() {
      return nanos.addAndGet(20_000);
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      // Nothing that is scheduled here matters to a scan.
    }
  }

  private static final class NoRpc implements Rpc {
    @Override
    public <Q, R> CompletableFuture<R> call(String to, Method<Q, R> method, Q ask, Duration wait) {
      throw new UnsupportedOperationException("This store has no peers");
    }
  }

  private final Random random;
  private final VirtualLoop fileTime = new VirtualLoop();
  private final ObjectStore objects;
  private final SqlPlanner planner = new SqlPlanner();
  private final MeterRegistry metrics = new SimpleMeterRegistry();
  private final SortedMap<Long, List<Stored>> buckets = new TreeMap<>();
  private final SegmentCache segments;
  private final Images images;
  private final FileTiers tiers;
  private final ScanService service;
  private final Layouts layouts;
  private TableSchema schema =
      SampleRows.schema(
          List.of("key"),
          new Projection(Granularity.MINUTE, List.of("key"), List.of("amount")),
          new Projection(Granularity.HOUR, List.of("key", "text", "flag"), List.of("amount")));
  private List<TailSlice> tail = List.of();
  private long followed = Slots.ALL;
  private long commit;
  private boolean warming;
  private boolean loading = true;

  public StoreRig(Random random, long resultBytes) {
    this(random, resultBytes, 0);
  }

  /** Layouts are reviewed and derived only while time {@link #pass passes}. */
  public StoreRig(Random random, long resultBytes, long layoutBytes) {
    this(random, resultBytes, layoutBytes, Storage.roomy());
  }

  public StoreRig(Random random, long resultBytes, long layoutBytes, Storage storage) {
    this(
        random,
        resultBytes,
        layoutBytes,
        storage,
        new InlineLoop(),
        ForkJoinPool.commonPool(),
        LANES);
  }

  /** One core, whose time and threads are the test's. Nothing is cached or derived. */
  StoreRig(Random random, Loop loop, Executor threads) {
    this(random, 0, 0, Storage.roomy(), loop, threads, 1);
  }

  private StoreRig(
      Random random,
      long resultBytes,
      long layoutBytes,
      Storage storage,
      Loop loop,
      Executor threads,
      int cores) {
    layouts = new Layouts(fileTime, Runnable::run, new Layouts.Bounds(layoutBytes, ROOMY / 3, 1));
    this.random = random;
    objects = storage.objects;
    LocalCopies copies = storage.copies;
    segments = new SegmentCache(copies, storage.loaders, loop, storage.cacheBytes);
    images = new Images(loop);
    tiers = new FileTiers(fileTime, segments::nextId);
    service =
        new ScanService(env(storage, loop, threads, cores, resultBytes), segments, images, layouts);
    service.export(metrics);
  }

  static StoreEnv env(Storage storage, Loop loop, Executor threads, int cores, long resultBytes) {
    var bounds =
        new StoreEnv.Bounds(
            ROOMY,
            ROOMY,
            ROOMY,
            TailBlock.FINAL_ROWS,
            ROOMY,
            new MemoryPool(ROOMY),
            resultBytes,
            MergeBacklog.MAX_SEGMENTS);
    return new StoreEnv(
        loop,
        new NoRpc(),
        storage.objects,
        () -> true,
        storage.copies,
        Runnable::run,
        new SegmentCache.Fetchers(storage.loaders, ROOMY),
        Runnable::run,
        new CoreShares(loop, new RunQueue(loop, threads, cores, 0)),
        cores,
        LivePace.USUAL,
        new SlotMeter(),
        Suspects.none(),
        bounds);
  }

  public void append(long hour, int count) {
    append(hour, SampleRows.random(random, count, hour));
  }

  public void append(long hour, RowBatch rows) {
    EncodedSegment encoded = SegmentWriter.write(schema, rows);
    FileRef ref = new FileRef("data/1-" + commit, 0, encoded.bytes().length);
    objects.put(ref.key(), encoded.bytes());
    add(new StoredSegment(ref, encoded.summary()), rows);
  }

  private void add(StoredSegment stored, RowBatch rows) {
    SegmentSummary summary = stored.summary();
    long hour = Granularity.HOUR.floor(summary.minTime());
    CachedSegment copy = segments.hold(stored);
    if (loading) {
      segments.load(copy).join();
    }
    if (warming) {
      layouts.prepare(TABLE, copy).join();
    }
    var file =
        new HeldFile(
            copy.id,
            copy.id,
            copy,
            summary.slots(),
            summary.minTime(),
            summary.maxTime(),
            summary.rows());
    buckets.computeIfAbsent(hour, _ -> new ArrayList<>()).add(new Stored(file, rows));
    publish(hour);
  }

  /** Shows some of a block's tags as committed rows. {@link #truth} knows nothing of them. */
  public void showFresh(TailBlock block, boolean... tags) {
    showFresh(List.of(new TailSlice(block, tags, tags)));
  }

  public void showFresh(List<TailSlice> slices) {
    tail = List.copyOf(slices);
    publish(new TreeMap<>());
  }

  /** Sets the layout of the files that are written from now on. */
  public void alter(List<String> clusterBy, Projection... projections) {
    schema = SampleRows.schema(clusterBy, projections);
  }

  /** From now on, each file is announced before it joins the table, as a worker's are. */
  public void warmNewFiles() {
    warming = true;
  }

  /** From now on, only queries fetch anything of new files. */
  public void loadNothing() {
    loading = false;
  }

  public List<StoreApi.LayoutUse> layouts() {
    return layouts.describe(TABLE);
  }

  public ScanStats readBy(String sql) {
    PlannedQuery planned = plan(sql);
    long slots = compile(planned).keyFilter(planned.params(), schema.keyColumn()).slotsToRead();
    ScanRequest request = request(planned, slots, true, ScanRequest.Want.ROWS);
    return ((ScanReply.Scanned) service.scan(request).join()).stats();
  }

  public ScanStats readBy(String sql, long slots) {
    ScanRequest request = request(plan(sql), slots, true, ScanRequest.Want.PARTIAL);
    return ((ScanReply.Scanned) service.scan(request).join()).stats();
  }

  public TableSchema schema() {
    return schema;
  }

  public void replace(long hour, int count) {
    buckets.remove(hour);
    append(hour, count);
  }

  public void dropNewest(long hour) {
    buckets.get(hour).removeLast();
    publish(hour);
  }

  /** Drops one file, counting from its hour's oldest. */
  public void drop(long hour, int file) {
    buckets.get(hour).remove(file);
    publish(hour);
  }

  public void drop(long hour) {
    buckets.remove(hour);
    publish(hour);
  }

  public void addColumn() {
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.add(new Column("added" + commit, ColumnType.LONG));
    schema =
        new TableSchema(
            schema.time(),
            columns,
            Granularity.HOUR,
            schema.clusterBy(),
            schema.projections(),
            null);
    publish(new TreeMap<>());
  }

  /** Makes some files look as they do when they have made way for others. */
  public void unloadFiles() {
    for (List<Stored> bucket : buckets.values()) {
      if (random.nextInt(10) == 0) {
        bucket.getFirst().file.copy().segment = null;
      }
    }
  }

  public void pass(Duration time) {
    fileTime.run(time.toMillis());
    tiers.promote();
    publish(new TreeMap<>());
  }

  private void publish(long hour) {
    Optional<BucketImage> image =
        Optional.ofNullable(buckets.get(hour))
            .map(held -> new BucketImage(0, held.stream().map(Stored::file).toList()));
    publish(new TreeMap<>(Map.of(hour, image)));
  }

  private void publish(SortedMap<Long, Optional<BucketImage>> changes) {
    var image =
        new TableImage(
            schema,
            followed,
            tiers.with(changes, Granularity.HOUR),
            TableImage.NO_ROLLUPS,
            tail,
            tail.stream().mapToLong(TailSlice::coverage).sum(),
            0,
            false);
    publish(images, ++commit, Map.of(new Images.Key(TABLE, Shards.ALL_STRIPES), image));
  }

  static void publish(Images images, long commit, Map<Images.Key, TableImage> shares) {
    images.publish(
        Timeline.ofTables(commit, 0, List.of()),
        shares,
        Set.of(),
        _ ->
            new StoreApi.Status(
                StoreApi.Epochs.of(commit),
                StoreApi.Holding.of(ShardRanges.of(Shards.ALL)),
                false,
                1,
                false));
  }

  private static long coverage(List<Stored> bucket) {
    return bucket.stream().mapToLong(held -> ScanReply.coverageOf(held.file.copy().id)).sum();
  }

  /** The store's answer for some slots, finished as a router would. */
  public Answer ask(String sql, long slots, boolean fastPaths) {
    PlannedQuery planned = plan(sql);
    boolean alone = slots == Slots.ALL && random.nextBoolean();
    ScanRequest.Want want = alone ? ScanRequest.Want.ROWS : ScanRequest.Want.PARTIAL;
    return outcome(() -> {
      ScanReply.Scanned reply =
          (ScanReply.Scanned) service.scan(request(planned, slots, fastPaths, want)).join();
      if (alone) {
        return answer(RowBatch.read(Unpooled.wrappedBuffer(reply.result())), reply.coverage());
      }
      Scan router = compile(planned).open(planned.params(), Limits.NONE);
      router.mergePartial(Unpooled.wrappedBuffer(reply.result()));
      return answer(router.finish(), reply.coverage());
    });
  }

  private ScanRequest request(
      PlannedQuery planned, long slots, boolean fastPaths, ScanRequest.Want want) {
    byte[] select = Mappers.BINARY.writeValueAsBytes(planned.stages().getFirst());
    var query =
        new ScanRequest.Query(
            0, TABLE, commit, select, planned.params(), false, fastPaths, 600_000, "", 0);
    return new ScanRequest(query, ShardRange.whole(slots), want, null);
  }

  /** Sends a query for the key that it is given, and does not wait for the reply. */
  LongFunction<CompletableFuture<ScanReply>> sender(String sql, Duration timeout) {
    PlannedQuery planned = plan(sql);
    byte[] select = Mappers.BINARY.writeValueAsBytes(planned.stages().getFirst());
    long millis = timeout.toMillis();
    return key ->
        service.scan(
            new ScanRequest(
                new ScanRequest.Query(
                    0, TABLE, commit, select, planned.params(), false, false, millis, "", key),
                ShardRange.whole(Slots.ALL),
                ScanRequest.Want.ROWS,
                null));
  }

  /**
   * One plain scan of the rows that were written, which knows nothing of files or bucket groups.
   */
  public Answer truth(String sql, long slots) {
    PlannedQuery planned = plan(sql);
    CompiledSelect stage = compile(planned);
    Interval window = stage.timeRange(planned.params());
    return outcome(() -> {
      Scan scan = stage.open(planned.params(), Limits.NONE.withoutFastPaths());
      boolean wholeFiles = FileShares.areWhole(stage.rollupNeed(), schema.keyColumn());
      scan.restrictTo(schema.keyColumn(), wholeFiles ? Slots.ALL : slots);
      long coverage = 0;
      for (Map.Entry<Long, List<Stored>> bucket : buckets.entrySet()) {
        bucket.getValue().stream()
            .filter(held -> !wholeFiles || (held.file.readers(Slots.ALL) & slots) != 0)
            .forEach(held -> scan.add(held.rows));
        if (window.overlaps(Granularity.HOUR.bucketOf(bucket.getKey()))) {
          coverage += coverage(bucket.getValue());
        }
      }
      return answer(scan.finish(), coverage);
    });
  }

  private static Answer answer(RowBatch rows, long coverage) {
    return new Answer(SampleRows.bag(rows), null, coverage);
  }

  private static Answer outcome(Supplier<Answer> run) {
    try {
      return run.get();
    } catch (VarveException | CompletionException failure) {
      return new Answer(List.of(), VarveException.of(failure).code(), 0);
    }
  }

  private PlannedQuery plan(String sql) {
    SqlQuery query = new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0);
    return planner.plan(Lexed.of(query), _ -> schema.columns());
  }

  private CompiledSelect compile(PlannedQuery planned) {
    Select select = planned.stages().getFirst();
    return CompiledSelect.compile(select, schema.types(), Functions.LIBRARY);
  }

  public long segmentsReadBy(String sql, boolean fastPaths) {
    long before = count("varve.store.segments.read");
    ask(sql, Slots.ALL, fastPaths);
    return count("varve.store.segments.read") - before;
  }

  public long segmentsReadBy(String sql, long slots) {
    long before = count("varve.store.segments.read");
    ask(sql, slots, true);
    return count("varve.store.segments.read") - before;
  }

  /** Narrows the slots that the store says it has. */
  public void follow(long slots) {
    followed = slots;
    publish(new TreeMap<>());
  }

  public long hits() {
    return count("varve.store.results.hits");
  }

  public long cachedBytes() {
    return (long) metrics.get("varve.store.results.bytes").gauge().value();
  }

  private long count(String name) {
    return (long) metrics.get(name).functionCounter().count();
  }
}
