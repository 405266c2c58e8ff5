package io.varve.router.scatter;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.query.function.Functions;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.DerivedRollup;
import io.varve.segment.column.RowBatch;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupChooser;
import io.varve.segment.rollup.RollupSet;
import io.varve.segment.rollup.RollupShape;
import io.varve.timeline.Bucket;
import io.varve.timeline.Entry;
import io.varve.timeline.TableView;
import io.varve.timeline.TaskCut;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One projection with a key of its own, gathered from all stores and kept current by their
 * rolled-up chunks. So stores are asked once an epoch, and not once a query.
 */
final class LiveRollup {
  /** Older buckets are left to the stores. */
  private static final int BUCKETS = 26;

  private static final int FAN_IN = 4;

  /** Runs a scan on the stores at a snapshot. */
  interface Asker {
    CompletableFuture<Answer> ask(
        Snapshot snapshot, TableScan scan, ScanRequest.@Nullable News news);
  }

  /** Some groups of one bucket. */
  private record Chunk(DerivedRollup groups, Interval bucket) implements RollupSet {
    @Override
    public long minTime() {
      return bucket.start();
    }

    @Override
    public long maxTime() {
      return bucket.end() - 1;
    }

    @Override
    public List<Rollup> projections() {
      return List.of(groups.rollup());
    }

    int rows() {
      return groups.rollup().rows();
    }

    /** Tells whether its grain fits the scan. */
    boolean addTo(Scan scan) {
      List<Span> fitting = new ArrayList<>(1);
      List<Span> tooFine = new ArrayList<>(0);
      scan.cover(
          this,
          Span.ALL,
          (_, rollup, first, last) ->
              (rollup == null ? tooFine : fitting).add(new Span(first, last)));
      if (tooFine.isEmpty()) {
        fitting.forEach(span -> scan.add(this, groups.rollup(), span, 0, 1));
      }
      return tooFine.isEmpty();
    }
  }

  /** A bucket's rows at some commit, and those that have come since. */
  private record Gathered(CompletableFuture<List<Chunk>> base, List<Chunk> news) {}

  private record State(
      Snapshot snapshot, TableView table, Map<Long, Gathered> buckets, Answer latest) {}

  private final TableView first;
  private final RollupShape shape;
  private final CompiledSelect definition;
  private final Asker stores;
  private final Supplier<Snapshot> serving;
  private final Executor threads;
  private CompletableFuture<Optional<State>> state =
      CompletableFuture.completedFuture(Optional.empty());

  LiveRollup(
      TableView table,
      Projection projection,
      Asker stores,
      Supplier<Snapshot> serving,
      Executor threads) {
    first = table;
    this.stores = stores;
    this.serving = serving;
    this.threads = threads;
    TableSchema schema = table.schema();
    long grain = Math.min(projection.granularity().millis(), schema.segmentGranularity().millis());
    shape =
        RollupShape.of(
            grain,
            projection.sortOrder(schema, true),
            projection.measures().stream().map(schema::indexOf).toList(),
            false,
            Slots.ALL);
    definition = CompiledSelect.compile(define(), schema.types(), Functions.LIBRARY);
  }

  private Select define() {
    List<Expr> groups = new ArrayList<>();
    String period = Duration.ofMillis(shape.grainMillis()).toString();
    for (int index : shape.groupedBy()) {
      groups.add(index == 0 ? new Expr.TimeFloor(column(0), period, null, "UTC") : column(index));
    }
    List<Aggregate> aggregates = new ArrayList<>(List.of(Aggregate.countRows()));
    for (int measure : shape.measures()) {
      aggregates.add(Aggregate.of(Aggregate.Kind.COUNT, column(measure)));
      aggregates.add(Aggregate.of(Aggregate.Kind.SUM, column(measure)));
    }
    List<Expr> outputs = new ArrayList<>();
    Stream.concat(groups.stream().map(Expr::type), aggregates.stream().map(Aggregate::type))
        .forEach(type -> outputs.add(new Expr.ColumnRef(outputs.size(), type)));
    Expr window =
        new Expr.And(
            List.of(
                new Expr.Compare(
                    Expr.Compare.Op.GE, column(0), new Expr.Param(0, ColumnType.TIMESTAMP)),
                new Expr.Compare(
                    Expr.Compare.Op.LT, column(0), new Expr.Param(1, ColumnType.TIMESTAMP))));
    return new Select(window, groups, aggregates, null, outputs, List.of(), 0, Select.NO_LIMIT);
  }

  private Expr column(int index) {
    return new Expr.ColumnRef(index, first.schema().columns().get(index).type());
  }

  /** Whether it is worth trying to {@link #answer}. */
  boolean suits(ScanPlan plan) {
    long start = plan.range().start();
    return plan.query().live()
        && plan.query().fastPaths()
        && plan.slots() == Slots.ALL
        && plan.select().canRead(shape)
        && (start % shape.grainMillis() == 0
            || plan.table().bucket(first.schema().segmentGranularity().floor(start)) == null);
  }

  /** At the plan's commit or a later one. It is empty if the stores must be asked. */
  CompletableFuture<Optional<Answer>> answer(ScanPlan plan) {
    return reach(plan.commit())
        .thenApplyAsync(reached -> reached.flatMap(it -> answer(plan, it)), threads);
  }

  private Optional<Answer> answer(ScanPlan plan, State now) {
    List<Bucket> buckets = now.table.buckets(plan.range());
    boolean open = plan.range().end() > now.latest.newest();
    List<Chunk> chunks = new ArrayList<>();
    for (Bucket bucket : buckets) {
      Gathered known = now.buckets.get(bucket.start());
      if (known == null || known.base.state() != Future.State.SUCCESS) {
        return Optional.empty();
      }
      for (List<Chunk> some : List.of(known.base.resultNow(), known.news)) {
        for (Chunk chunk : some) {
          chunks.add(
              open
                  ? new Chunk(
                      chunk.groups,
                      chunk.bucket.intersect(new Interval(Long.MIN_VALUE, plan.range().end())))
                  : chunk);
        }
      }
    }
    Scan scan = plan.select().open(plan.query().params(), Limits.NONE);
    boolean fits = chunks.stream().allMatch(chunk -> chunk.addTo(scan));
    RowBatch rows = scan.finish();
    return fits
        ? Optional.of(
            new Answer(
                rows,
                now.snapshot.commit(),
                plan.chosen().stale(),
                false,
                now.latest.nodes(),
                scan.stats(),
                now.latest.newest()))
        : Optional.empty();
  }

  private synchronized CompletableFuture<Optional<State>> reach(long commit) {
    if (!state.isDone()) {
      return state.thenCompose(
          known -> known.isEmpty() ? CompletableFuture.completedFuture(known) : reach(commit));
    }
    State known = state.resultNow().orElse(null);
    if (known == null || known.snapshot.commit() < commit) {
      state = advance(known, serving.get()).exceptionally(_ -> Optional.empty());
    }
    return state;
  }

  private CompletableFuture<Optional<State>> advance(@Nullable State known, Snapshot snapshot) {
    TableView table = snapshot.timeline().table(first.name());
    if (table == null
        || table.id() != first.id()
        || !table.schema().equals(first.schema())
        || table.buckets().isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    // A task that ends takes its live rows with it.
    State from = known != null && tasksOf(known.table).equals(tasksOf(table)) ? known : null;
    List<ScanRequest.Chunks> chunks =
        from == null
            ? List.of()
            : table.cuts().stream()
                .map(cut ->
                    new ScanRequest.Chunks(
                        cut.task(),
                        Objects.requireNonNull(from.table.cut(cut.task())).chunk(),
                        cut.chunk()))
                .toList();
    var news = new ScanRequest.News(from == null ? Long.MAX_VALUE : from.snapshot.commit(), chunks);
    Interval all =
        new Interval(
            table.buckets().getFirst().start(),
            first.schema().segmentGranularity().bucketOf(table.buckets().getLast().start()).end());
    return stores
        .ask(snapshot, scanOf(all), news)
        .thenApplyAsync(
            answer ->
                Optional.of(
                    new State(
                        snapshot, table, gather(from, snapshot, table, chunksOf(answer)), answer)),
            threads);
  }

  private static List<Long> tasksOf(TableView table) {
    return table.cuts().stream().map(TaskCut::task).toList();
  }

  /**
   * One bucket at a time is fetched whole, if it is new here or has changed by more than chunks.
   */
  private Map<Long, Gathered> gather(
      @Nullable State from, Snapshot snapshot, TableView table, List<Chunk> news) {
    Map<Long, Gathered> buckets = new HashMap<>();
    List<Bucket> recent = table.buckets().reversed().stream().limit(BUCKETS).toList();
    for (Bucket bucket : recent) {
      Gathered known = from == null ? null : from.buckets.get(bucket.start());
      if (from != null
          && known != null
          && !known.base.isCompletedExceptionally()
          && Objects.requireNonNull(from.table.bucket(bucket.start())).version() == bucket.version()
          && bucket.committedAfter(from.snapshot.commit()).stream()
              .noneMatch(entry -> entry.source() == Entry.Source.PUSH)) {
        List<Chunk> chunks = new ArrayList<>(known.news);
        news.stream().filter(chunk -> chunk.bucket.start() == bucket.start()).forEach(chunks::add);
        buckets.put(bucket.start(), new Gathered(known.base, merged(chunks)));
      }
    }
    if (buckets.values().stream().allMatch(each -> each.base.isDone())) {
      recent.stream()
          .map(Bucket::start)
          .filter(start -> !buckets.containsKey(start))
          .findFirst()
          .ifPresent(start ->
              buckets.put(
                  start,
                  new Gathered(
                      stores
                          .ask(
                              snapshot,
                              scanOf(first.schema().segmentGranularity().bucketOf(start)),
                              null)
                          .thenApplyAsync(this::chunksOf, threads),
                      List.of())));
    }
    return buckets;
  }

  private List<Chunk> merged(List<Chunk> chunks) {
    while (chunks.size() >= FAN_IN
        && chunks.get(chunks.size() - FAN_IN).rows()
            <= 2 * chunks.getLast().rows() + RollupChooser.MIN_ROWS) {
      List<Chunk> alike = chunks.subList(chunks.size() - FAN_IN, chunks.size());
      Scan scan = definition.open(scanOf(alike.getFirst().bucket).params(), Limits.NONE);
      alike.forEach(chunk -> chunk.addTo(scan));
      alike.clear();
      chunks.addAll(chunksOf(scan.finish()));
    }
    return chunks;
  }

  private TableScan scanOf(Interval times) {
    return new TableScan(
        first.name(),
        definition.select(),
        Params.of(Value.ofTimestamp(times.start()), Value.ofTimestamp(times.end())));
  }

  private List<Chunk> chunksOf(Answer answer) {
    if (answer.partial()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "Some live rows are missing");
    }
    return chunksOf(answer.rows());
  }

  private List<Chunk> chunksOf(RowBatch groups) {
    Granularity width = first.schema().segmentGranularity();
    long[] times = groups.column(shape.laneOf(0)).values();
    Map<Long, IntArrayList> rows = new TreeMap<>();
    for (int row = 0; row < groups.rows(); row++) {
      rows.computeIfAbsent(width.floor(times[row]), _ -> new IntArrayList()).add(row);
    }
    return rows.entrySet().stream()
        .map(each ->
            new Chunk(
                Objects.requireNonNull(
                    DerivedRollup.of(
                        shape,
                        first.schema().types(),
                        groups.take(each.getValue().toIntArray()),
                        0,
                        0,
                        Limits.DEFAULT_MAX_BYTES)),
                width.bucketOf(each.getKey())))
        .toList();
  }
}
