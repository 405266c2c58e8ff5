package io.varve.worker.job;

import io.varve.base.Interval;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.query.sql.relation.Source;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.segment.column.BlockView;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.Rewriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a REPLACE's query. One that maps rows to rows streams on every thread, at any size.
 * Its input is cut by key first, so that unless it changes keys or buckets, each piece becomes one
 * finished segment in one pass. Any other that is no {@link PartitionedSource}, such as one with a
 * limit, runs on one thread, in memory.
 */
final class SqlSource implements JobSource {
  private final WorkerContext context;
  private final TableSchema source;
  private final TableView target;
  private final Interval interval;
  private final PlannedQuery query;
  private final CompiledSelect first;
  private final Limits limits;
  private final List<List<Entry>> input;

  /** What a query that can't be divided has seen so far. */
  private final @Nullable Scan gathered;

  SqlSource(
      WorkerContext context,
      Timeline pinned,
      TableView target,
      Interval interval,
      PlannedQuery query,
      BooleanSupplier cancelled) {
    this.context = context;
    this.target = target;
    this.interval = interval;
    this.query = query;
    first = query.first();
    boolean streams = streams(query);
    limits =
        streams
            ? context.capacity().threadLimits(cancelled)
            : context.capacity().queryLimits(cancelled);
    gathered = streams ? null : first.open(query.params(), limits);
    TableView read =
        query.source() instanceof Source.Table(String name) ? pinned.requireTable(name) : null;
    source = read == null ? target.schema() : read.schema();
    input = read == null ? List.of() : JobSource.committedIn(read, first.timeRange(query.params()));
  }

  /** The planner folds nested queries that map rows into one stage. */
  static boolean streams(PlannedQuery query) {
    return query.source() instanceof Source.Table
        && query.stages().size() == 1
        && Stages.onlyProjects(query.stages().getFirst());
  }

  @Override
  public TableSchema schema() {
    return source;
  }

  @Override
  public boolean divisible() {
    return gathered == null;
  }

  @Override
  public List<List<Entry>> input() {
    return input;
  }

  @Override
  public CompletableFuture<?> process(
      List<Rewriter.Input> buckets, TaskBuffers buffers, Rewriter.Sink sink) {
    Scan scan = gathered;
    if (scan != null) {
      List<Segment> segments =
          buckets.stream().flatMap(bucket -> bucket.segments().stream()).toList();
      return WorkerPool.inTurn(
          segments,
          segment ->
              CompletableFuture.runAsync(() -> scan.add(segment), context.jobs().executor()));
    }
    RowMapping mapping = new RowMapping(first.select(), source.types(), query.params());
    Capacity capacity = context.capacity();
    int outputRows = Math.min(capacity.outputRows(source), capacity.outputRows(target.schema()));
    // A piece's computed columns must all be held until its one segment is written.
    int pieceRows =
        Math.clamp(context.capacity().heldBytes() / mapping.bytesPerRow(), 1, outputRows);
    return new Rewriter(
            context,
            context.jobs(),
            source,
            pieceRows,
            (rows, packer) -> stream(mapping, rows, packer))
        .rewrite(buckets, buffers, sink);
  }

  private void stream(RowMapping mapping, List<BlockView> parts, Packer packer) {
    SiftingWriter result = resultWriter(packer);
    mapping.run(parts, limits, result::add);
    result.flush();
  }

  @Override
  public CompletableFuture<?> finish(Rewriter.Sink sink) {
    return context.jobs().supply(this::writeRemainder).thenCompose(sink::take);
  }

  private List<StoredSegment> writeRemainder() {
    Packer packer = new Packer(context);
    SiftingWriter result = resultWriter(packer);
    Scan scan = gathered;
    if (!(query.source() instanceof Source.Table)) {
      result.add(LocalStages.runAll(query, limits));
    } else if (scan != null) {
      result.add(LocalStages.run(query, 1, scan.finish(), limits));
    }
    result.flush();
    return packer.finish();
  }

  private SiftingWriter resultWriter(Packer packer) {
    return new SiftingWriter(target, interval, context.capacity().heldBytes(), packer);
  }
}
