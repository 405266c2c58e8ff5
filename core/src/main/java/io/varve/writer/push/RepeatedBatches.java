package io.varve.writer.push;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.WriterApi.Append;
import io.varve.cluster.api.WriterApi.Appended;
import io.varve.cluster.metadata.CommandSink;
import io.varve.cluster.metadata.Repeats;
import io.varve.input.BatchReader;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Recognizes a committed batch that today's definition, horizon or limits would refuse. */
record RepeatedBatches(CommandSink metadata, Executor decoders) {
  /** The answer to a duplicate, or else the failure. */
  CompletableFuture<Appended> recall(Append append, Timeline timeline, Throwable failure) {
    String producer = append.producer();
    ErrorCode code = VarveException.of(failure).code();
    if (producer == null || (code != ErrorCode.BAD_INPUT && code != ErrorCode.TOO_LARGE)) {
      return CompletableFuture.failedFuture(failure);
    }
    TableView table = timeline.requireTable(append.table());
    return CompletableFuture.supplyAsync(
            () -> BatchReader.digest(append.body(), append.rows()), decoders)
        .thenCompose(hash ->
            Repeats.recall(
                metadata,
                failure,
                new Command.RecallBatch(append.table(), producer, append.seq(), hash)
                    .meantFor(table)))
        .thenApplyAsync(
            commit ->
                new Appended(
                    BatchReader.count(append.body(), append.format(), table.schema()),
                    commit,
                    true),
            decoders);
  }
}
