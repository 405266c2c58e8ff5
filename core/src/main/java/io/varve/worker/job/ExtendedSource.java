package io.varve.worker.job;

import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.Rewriter;
import io.varve.worker.rewrite.RowWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The rows of a source, and then some that are at hand. */
record ExtendedSource(
    WorkerContext context, JobSource main, RowBatch more, Function<Packer, RowWriter> writers)
    implements JobSource {
  @Override
  public TableSchema schema() {
    return main.schema();
  }

  @Override
  public boolean divisible() {
    return main.divisible();
  }

  @Override
  public int keyColumn() {
    return main.keyColumn();
  }

  @Override
  public List<List<Entry>> input() {
    return main.input();
  }

  @Override
  public CompletableFuture<?> process(
      List<Rewriter.Input> buckets, TaskBuffers buffers, Rewriter.Sink sink) {
    return main.process(buckets, buffers, sink);
  }

  @Override
  public CompletableFuture<?> finish(Rewriter.Sink sink) {
    return main.finish(sink)
        .thenCompose(_ -> context.jobs().supply(this::writeMore))
        .thenCompose(sink::take);
  }

  private List<StoredSegment> writeMore() {
    Packer packer = new Packer(context);
    RowWriter writer = writers.apply(packer);
    writer.addPacked(more);
    writer.flush();
    return packer.finish();
  }
}
