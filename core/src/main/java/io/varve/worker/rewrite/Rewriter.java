package io.varve.worker.rewrite;

import io.varve.schema.TableSchema;
import io.varve.segment.Division;
import io.varve.segment.Segment;
import io.varve.segment.SegmentMerger;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.BlockView;
import io.varve.timeline.StoredSegment;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.env.WorkerPool;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Cuts each of some buckets' rows into pieces by key, and rewrites the pieces on a whole pool. */
public final class Rewriter {
  /** Turns one of a merger's outputs into segments. */
  public interface Step {
    void write(List<BlockView> rows, Packer packer);
  }

  /** Takes uploaded segments, on any thread. Its failure stops the rewrite. */
  public interface Sink {
    CompletableFuture<?> take(List<StoredSegment> segments);
  }

  /** One bucket's segments, and what is to be made of them. */
  public record Input(List<Segment> segments, Division division) {}

  private record MergerOutput(SegmentMerger merger, int output, long weight) {}

  private final WorkerContext context;
  private final WorkerPool pool;
  private final TableSchema schema;
  private final int maxRows;
  private final Step step;

  /** A rewriter of inputs with this schema, in pieces of at most {@code maxRows} ordinary rows. */
  public Rewriter(
      WorkerContext context, WorkerPool pool, TableSchema schema, int maxRows, Step step) {
    this.context = context;
    this.pool = pool;
    this.schema = schema;
    this.maxRows = maxRows;
    this.step = step;
  }

  /** A rewriter that keeps the rows as they are. */
  public static Rewriter merging(WorkerContext context, WorkerPool pool, TableSchema schema) {
    Step merge = (rows, packer) -> packer.write(schema, rows, 0);
    return new Rewriter(context, pool, schema, context.capacity().outputRows(schema), merge);
  }

  public static Rewriter lean(WorkerContext context, WorkerPool pool, TableSchema schema) {
    Step merge = (rows, packer) -> {
      io.varve.segment.rollup.RollupChooser.LEAN.set(rows.stream().mapToLong(it -> it.rows()).sum() > 50_000);
      try { packer.write(schema, rows, 0); } finally { io.varve.segment.rollup.RollupChooser.LEAN.set(false); }
    };
    return new Rewriter(context, pool, schema, context.capacity().outputRows(schema), merge);
  }

  public CompletableFuture<Void> rewrite(List<Input> buckets, TaskBuffers buffers, Sink sink) {
    List<Input> inputs =
        buckets.stream()
            .map(each ->
                new Input(
                    Collections.synchronizedList(new ArrayList<>(each.segments())),
                    each.division()))
            .toList();
    return WorkerPool.inTurn(inputs, bucket -> resort(bucket, buffers))
        .thenCompose(_ -> pool.supply(() -> sharesOf(inputs)))
        .thenCompose(
            shares -> pool.pipe(shares, share -> pool.supply(() -> write(share)), sink::take));
  }

  /** Sorts inputs that have another key, or each piece would have to search all their rows. */
  private CompletableFuture<Void> resort(Input bucket, TaskBuffers buffers) {
    List<Segment> inputs = bucket.segments();
    int key = schema.keyColumn();
    boolean split =
        key >= 0
            && (!bucket.division().equals(Division.WHOLE)
                || inputs.stream().mapToLong(Segment::rows).sum() > maxRows);
    List<Segment> unsorted =
        inputs.stream().filter(input -> split && input.raw().sortColumn(0) != key).toList();
    inputs.removeAll(Set.copyOf(unsorted));
    return pool.forEach(
        unsorted,
        input ->
            SegmentWriter.write(
                schema,
                List.of(input.raw()),
                context.capacity().bytesPerThread(),
                sorted -> inputs.add(buffers.keep(sorted.bytes()))));
  }

  /** The pieces, with small ones grouped to share a thread and an object. */
  private List<List<MergerOutput>> sharesOf(List<Input> buckets) {
    Capacity capacity = context.capacity();
    List<MergerOutput> pieces = new ArrayList<>();
    for (Input bucket : buckets) {
      List<Segment> segments = bucket.segments();
      double bulk = capacity.bulk(schema, segments);
      SegmentMerger merger =
          new SegmentMerger(
              schema,
              segments,
              (int) Math.ceil(maxRows / bulk),
              bucket.division(),
              capacity.heapBytes() / buckets.size());
      for (int output = 0; output < merger.outputs(); output++) {
        pieces.add(
            new MergerOutput(
                merger, output, capacity.weight((long) (merger.rowsOf(output) * bulk), 1)));
      }
    }
    return BinPacking.of(pieces, MergerOutput::weight, capacity.packRows(schema));
  }

  private List<StoredSegment> write(List<MergerOutput> share) {
    Packer packer = new Packer(context);
    share.forEach(piece -> step.write(piece.merger().partsOf(piece.output()), packer));
    return packer.finish();
  }
}
