package io.varve.worker.job;

import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.TableSchema;
import io.varve.timeline.Entry;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.join.Flows;
import io.varve.worker.rewrite.Packer;
import io.varve.worker.rewrite.Rewriter;
import io.varve.worker.rewrite.RowWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The rows of a REPLACE whose query reads a join of two large sides. They come in the order of
 * their keys, so they are put aside by bucket first, and each bucket gets few segments.
 *
 * @param schema the target's
 */
record JoinedSource(
    WorkerContext context,
    Flows flows,
    PlannedQuery query,
    TableSchema schema,
    Function<Packer, RowWriter> results)
    implements JobSource {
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
    return flows.mostRows(query);
  }

  @Override
  public CompletableFuture<?> process(
      List<Rewriter.Input> buckets, TaskBuffers buffers, Rewriter.Sink sink) {
    throw new IllegalStateException("It has no input");
  }

  @Override
  public CompletableFuture<?> finish(Rewriter.Sink sink) {

    return flows.writeByBucket(
        query,
        schema.segmentGranularity(),
        context.capacity().outputRows(schema),
        rows -> PartitionedSource.write(context, results, rows).thenCompose(sink::take));
  }
}
