package io.varve.worker.job;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.Run;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.BinPacking;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.Passes;
import io.varve.worker.rewrite.Rewriter;
import io.varve.worker.rewrite.RowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query on every thread, in bounded memory and disk. Each takes a share of the table's rows,
 * in which those with the same {@link #keysOf keys} stay together.
 *
 * <p>As far as the query groups by the table's key or by time, its input is divided into {@link
 * Region regions}, which are grouped where they lie. A region that has too many groups and cannot
 * be divided goes through a {@link Spill}.
 */
final class PartitionedSource implements JobSource {
  /** Guesses at what a group takes. Rows that turn out to need more are halved. */
  private static final int BYTES_PER_NUMBER = 48;

  private static final int BYTES_PER_STRING = 96;

  /** A region is fetched in halves only if those need little more than it does. */
  private static final double MAX_REFETCHING = 1.5;

  /** A job that would have to read its input more often than this is left to another attempt. */
  private static final int MAX_ROUNDS = 256;

  private final WorkerContext context;
  private final WorkerPool pool;
  private final TableSchema source;
  private final PlannedQuery query;
  private final Params params;
  private final CompiledSelect grouping;
  private final Function<Packer, RowWriter> results;
  private final List<Entry> entries;
  private final Passes passes;
  private final Limits share;
  private final Limits whole;

  /** So many rows are grouped at once, and so many go to one output. */
  private final long stepRows;

  private final long outputRows;

  PartitionedSource(
      WorkerContext context,
      Timeline pinned,
      Function<Packer, RowWriter> results,
      PlannedQuery query,
      BooleanSupplier cancelled) {
    this.context = context;
    this.query = query;
    params = query.params();
    grouping = query.first();
    TableView table = pinned.requireTable(query.source().toString());
    source = table.schema();
    entries =
        JobSource.committedIn(table, grouping.timeRange(params)).stream()
            .flatMap(List::stream)
            .toList();
    this.results = results;
    pool = context.jobs();
    passes = new Passes(context, pool, context.fetches(), source.keyColumn(), false);
    Capacity capacity = context.capacity();
    whole = capacity.queryLimits(cancelled);
    share = capacity.threadLimits(cancelled);
    Select first = grouping.select();
    long groupBytes = (1L + first.aggregates().size()) * BYTES_PER_NUMBER;
    for (Expr held : first.grouped() ? first.groupBy() : first.outputs()) {
      groupBytes += held.type() == ColumnType.STRING ? BYTES_PER_STRING : BYTES_PER_NUMBER;
    }
    outputRows = capacity.outputRows(source);
    stepRows = Math.clamp(share.maxBytes() / groupBytes, 1, outputRows);
  }

  /** None unless it reads a table. */
  static List<Expr> keysOf(PlannedQuery query) {
    return query.source() instanceof Source.Table ? query.dividingKeys() : List.of();
  }

  @Override
  public TableSchema schema() {
    return source;
  }

  @Override
  public boolean divisible() {
    return false;
  }

  /** It fetches its rows itself, in an order of its own. */
  @Override
  public List<List<Entry>> input() {
    return List.of();
  }

  @Override
  public long rows() {
    return Run.rowsOf(entries);
  }

  @Override
  public CompletableFuture<?> process(
      List<Rewriter.Input> buckets, TaskBuffers buffers, Rewriter.Sink sink) {
    throw new IllegalStateException("It has no input");
  }

  @Override
  public CompletableFuture<?> finish(Rewriter.Sink sink) {
    Region.Axes axes = Region.Axes.of(keysOf(query), source);
    return rewrite(Region.of(axes, entries, Slots.ALL, grouping.timeRange(params)), sink);
  }

  private CompletableFuture<?> rewrite(Region region, Rewriter.Sink sink) {
    if (passes.takesOne(region.piece())) {
      return passes.runInOne(
          region.piece(),
          (_, fetched, buffers) ->
              pool.forEachAsync(
                  region.parts(outputRows), part -> rewrite(part, fetched, buffers, sink)));
    }
    for (List<Region> halves : region.halvings()) {
      long rows = halves.stream().mapToLong(half -> Run.rowsOf(half.entries())).sum();
      if ((double) rows <= MAX_REFETCHING * (double) Run.rowsOf(region.entries())) {
        return WorkerPool.inTurn(halves, half -> rewrite(half, sink));
      }
    }
    return shuffleFrom(0, region, sink);
  }

  private CompletableFuture<?> rewrite(
      Region region, Inputs fetched, TaskBuffers buffers, Rewriter.Sink sink) {
    List<Region> crowded = new ArrayList<>();
    return write(
            result -> region.parts(stepRows).forEach(part -> group(part, fetched, result, crowded)))
        .thenCompose(sink::take)
        .thenCompose(_ ->
            WorkerPool.inTurn(
                crowded,
                part ->
                    shuffle(
                        part,
                        Spill.Range.ALL,
                        sink,
                        spill -> spill.add(part.piece(), fetched, buffers))));
  }

  private void group(Region region, Inputs fetched, RowWriter result, List<Region> crowded) {
    Span times = new Span(region.times().start(), region.times().end() - 1);
    RowBatch rows =
        groupsIfTheyFit(
            grouping,
            scan -> {
              scan.restrictTo(region.axes().keyColumn(), region.slots());
              region.entries().forEach(entry -> scan.add(fetched.get(entry), times, 0, 1));
            });
    if (rows != null) {
      result.addPacked(rows);
    } else if (region.halves().isEmpty()) {
      crowded.add(region);
    } else {
      region.halves().forEach(half -> group(half, fetched, result, crowded));
    }
  }

  /**
   * Reads a region that is too large to fetch at once, once for each round that the disk needs.
   * Each round takes as many partitions as there is room for when it begins.
   */
  private CompletableFuture<?> shuffleFrom(int partition, Region region, Rewriter.Sink sink) {
    int end = Spill.Range.ALL.to();
    if (partition == end) {
      return CompletableFuture.completedFuture(null);
    }
    long bytes = region.entries().stream().mapToLong(each -> each.stored().file().length()).sum();
    long room = context.scratch().spillBytes();
    if (room < Math.ceilDiv(bytes, MAX_ROUNDS)) {
      return CompletableFuture.failedFuture(
          new VarveException(
              ErrorCode.UNAVAILABLE,
              "The worker must put %,d bytes aside to group them, and its disk has room for only %,d at a time"
                  .formatted(bytes, room)));
    }
    int size = Math.ceilDiv(end, (int) Math.ceilDiv(bytes, room));
    var round = new Spill.Range(partition, Math.min(end, partition + size));
    return shuffle(region, round, sink, spill -> passes.run(region.piece(), spill::add))
        .thenCompose(_ -> shuffleFrom(round.to(), region, sink));
  }

  private CompletableFuture<?> shuffle(
      Region region,
      Spill.Range round,
      Rewriter.Sink sink,
      Function<Spill, CompletableFuture<?>> fill) {
    Spill spill = new Spill(context, source, query, region.times(), round, share);
    return fill.apply(spill)
        .thenCompose(_ ->
            pool.forEachAsync(
                BinPacking.of(spill.ranges(stepRows), spill::rowsOf, outputRows),
                ranges ->
                    write(result -> ranges.forEach(range -> group(spill, range, result)))
                        .thenCompose(sink::take)))
        .whenComplete((_, _) -> spill.close());
  }

  private void group(Spill spill, Spill.Range range, RowWriter result) {
    Consumer<Scan> input = scan -> spill.read(range, scan::add);
    RowBatch rows = groupsIfTheyFit(spill.rest(), input);
    if (rows != null) {
      result.addPacked(rows);
    } else if (range.size() > 1) {
      range.parts(2).forEach(half -> group(spill, half, result));
    } else {
      addLargeGroups(spill.rest(), input, result);
    }
  }

  /** One thread at a time may use the memory that the worker keeps for a query. */
  private synchronized void addLargeGroups(
      CompiledSelect stage, Consumer<Scan> input, RowWriter result) {
    result.addPacked(groups(stage, input, whole));
  }

  private @Nullable RowBatch groupsIfTheyFit(CompiledSelect stage, Consumer<Scan> input) {
    try {
      return groups(stage, input, share);
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.TOO_LARGE) {
        throw failure;
      }
      return null;
    }
  }

  private RowBatch groups(CompiledSelect stage, Consumer<Scan> input, Limits limits) {
    Scan scan = stage.open(params, limits);
    input.accept(scan);
    return LocalStages.run(query, 1, scan.finish(), limits);
  }

  private CompletableFuture<List<StoredSegment>> write(Consumer<RowWriter> rows) {
    return write(context, results, rows);
  }

  /** Makes and uploads one output, on one thread. */
  static CompletableFuture<List<StoredSegment>> write(
      WorkerContext context, Function<Packer, RowWriter> results, Consumer<RowWriter> rows) {
    return context
        .jobs()
        .supply(() -> {
          Packer packer = new Packer(context);
          RowWriter result = results.apply(packer);
          rows.accept(result);
          result.flush();
          return packer.finish();
        });
  }
}
