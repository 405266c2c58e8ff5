package io.varve.worker;

import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.Segment;
import io.varve.segment.SegmentMerger;
import io.varve.segment.SegmentWriter;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Merges each of some buckets' segments and uploads the outputs, using a whole lane. */
final class Rewriter {

  private record Output(SegmentMerger merger, int index, long weight) {}

  private final WorkerContext context;
  private final Lane lane;
  private final TableSchema schema;
  private final Workspace workspace;
  private final int maxRows;

  Rewriter(WorkerContext context, Lane lane, TableSchema schema, Workspace workspace) {
    this.context = context;
    this.lane = lane;
    this.schema = schema;
    this.workspace = workspace;
    maxRows = context.capacity().outputRows(schema);
  }

  /**
   * Rewrites buckets, each given as its segments.
   *
   * @param onPack gets the segments of each uploaded object, on any thread. Its failure stops the
   *     rest.
   */
  CompletableFuture<Void> rewrite(
      Collection<List<Segment>> buckets,
      Function<List<StoredSegment>, CompletableFuture<?>> onPack) {
    List<List<Segment>> inputs = buckets.stream().<List<Segment>>map(ArrayList::new).toList();
    return Lane.inTurn(inputs, this::resort)
        .thenCompose(_ -> lane.supply(() -> packsOf(inputs)))
        .thenCompose(packs ->
            lane.forEachAsync(
                packs,
                pack ->
                    lane.supply(() -> upload(context, encode(pack))).thenCompose(onPack::apply)));
  }

  /** Sorts inputs that have another key, or each output would have to search all their rows. */
  private CompletableFuture<Void> resort(List<Segment> inputs) {
    int key = schema.keyColumn();
    boolean split = key >= 0 && inputs.stream().mapToLong(Segment::rows).sum() > maxRows;
    List<Integer> unsorted =
        IntStream.range(0, inputs.size())
            .filter(i -> split && inputs.get(i).raw().sortColumn(0) != key)
            .boxed()
            .toList();
    return lane.forEach(
        unsorted,
        i ->
            inputs.set(
                i,
                workspace.keep(
                    SegmentWriter.writeWithoutRollups(schema, inputs.get(i).toBatch()).bytes())));
  }

  private List<List<Output>> packsOf(List<List<Segment>> buckets) {
    List<Output> outputs = new ArrayList<>();
    for (List<Segment> segments : buckets) {
      double bulk = context.capacity().bulk(schema, segments);
      SegmentMerger merger = new SegmentMerger(schema, segments, (int) Math.ceil(maxRows / bulk));
      for (int index = 0; index < merger.outputs(); index++) {
        long weight = context.capacity().weight((long) (merger.rowsOf(index) * bulk), 1);
        outputs.add(new Output(merger, index, weight));
      }
    }
    return Batches.of(outputs, Output::weight, context.capacity().packRows(schema));
  }

  private static List<EncodedSegment> encode(List<Output> pack) {
    return pack.stream().map(output -> output.merger().write(output.index())).toList();
  }

  /** Uploads segments as one object. */
  static List<StoredSegment> upload(WorkerContext context, List<EncodedSegment> segments) {
    List<StoredSegment> stored = new ArrayList<>();
    String key = context.session().nextObjectKey();
    ByteBuffer pack =
        ByteBuffer.allocate(segments.stream().mapToInt(segment -> segment.bytes().length).sum());
    for (EncodedSegment segment : segments) {
      stored.add(
          new StoredSegment(
              new FileRef(key, pack.position(), segment.bytes().length), segment.summary()));
      pack.put(segment.bytes());
      context
          .metrics()
          .counter("varve.worker.rows.written")
          .increment((double) segment.summary().rows());
    }
    context.objects().put(key, pack.array());
    context.metrics().counter("varve.worker.bytes.written").increment(pack.capacity());
    return stored;
  }
}
