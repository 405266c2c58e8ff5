package io.varve.worker.job;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.ReplaceWriter;
import io.varve.worker.rewrite.Rewriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A REPLACE with more groups than fit in memory. Its rows go to a {@link Spill}, in which each
 * group lies in one partition. Then each thread groups a few partitions at a time.
 */
final class SpillingSource implements JobSource {
  /** A guess at what a group takes. A range of partitions that needs more is halved. */
  private static final int BYTES_PER_GROUP_COLUMN = 128;

  private final WorkerContext context;
  private final TableSchema source;
  private final List<List<Entry>> input;
  private final PlannedQuery query;
  private final CompiledSelect grouping;
  private final Function<Packer, ReplaceWriter> results;
  private final Limits limits;
  private final RowMapping withKeys;
  private final Spill spill;

  SpillingSource(
      WorkerContext context,
      TableSchema source,
      List<List<Entry>> input,
      PlannedQuery query,
      CompiledSelect grouping,
      BooleanSupplier cancelled,
      Function<Packer, ReplaceWriter> results) {
    this.context = context;
    this.source = source;
    this.input = input;
    this.query = query;
    this.grouping = grouping;
    this.results = results;
    long bytes = context.capacity().bytesPerThread() / 2;
    limits =
        new Limits(
            Limits.NO_DEADLINE, bytes, Integer.MAX_VALUE, Integer.MAX_VALUE, cancelled, true);
    List<Expr> outputs = new ArrayList<>();
    source.types().forEach(type -> outputs.add(new Expr.ColumnRef(outputs.size(), type)));
    outputs.addAll(grouping.select().groupBy());
    Select rows =
        new Select(
            grouping.select().filter(),
            List.of(),
            List.of(),
            null,
            outputs,
            List.of(),
            0,
            Select.NO_LIMIT);
    withKeys = new RowMapping(rows, source.types(), query.params());
    int key = source.keyColumn();
    spill = new Spill(context, source, key >= 0 && grouping.groupsBy(key) ? key : -1);
  }

  @Override
  public TableSchema schema() {
    return source;
  }

  @Override
  public boolean divisible() {
    return false;
  }

  @Override
  public List<List<Entry>> input() {
    return input;
  }

  @Override
  public CompletableFuture<?> process(
      List<Rewriter.Input> buckets, TaskBuffers workspace, Rewriter.Sink sink) {
    List<Segment> segments =
        buckets.stream().flatMap(bucket -> bucket.segments().stream()).toList();
    return context.jobs().forEach(segments, this::spill);
  }

  private void spill(Segment segment) {
    Spill.Writer writer = spill.new Writer();
    withKeys.run(List.of(BlockView.of(segment.raw(), source.types())), limits, writer::add);
    writer.flush();
  }

  @Override
  public CompletableFuture<?> finish(Rewriter.Sink sink) {
    Select select = grouping.select();
    long columns = 2L + select.groupBy().size() + select.aggregates().size();
    WorkerPool lane = context.jobs();
    return lane.forEachAsync(
        spill.ranges(limits.maxBytes() / (columns * BYTES_PER_GROUP_COLUMN)),
        range -> lane.supply(() -> write(range)).thenCompose(sink::take));
  }

  private List<StoredSegment> write(Spill.Range range) {
    Packer packer = new Packer(context);
    ReplaceWriter result = results.apply(packer);
    group(range, result);
    result.flush();
    return packer.finish();
  }

  private void group(Spill.Range range, ReplaceWriter result) {
    RowBatch rows;
    try {
      rows = LocalStages.run(query, 1, groupsOf(range), limits);
    } catch (VarveException failure) {
      if (failure.code() != ErrorCode.TOO_LARGE || range.to() - range.from() == 1) {
        throw failure;
      }
      range.halves().forEach(half -> group(half, result));
      return;
    }
    result.add(rows);
  }

  private RowBatch groupsOf(Spill.Range range) {
    Scan scan = grouping.open(query.params(), limits);
    spill.read(range, scan::add);
    return scan.finish();
  }

  @Override
  public void close() {
    spill.close();
  }
}
