package io.varve.writer.env;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.metadata.CommandSink;
import io.varve.timeline.Receipt;
import java.util.concurrent.CompletableFuture;

/** Waits for the seal that acknowledges a unique table's batch. */
public record Receipts(Clock clock, CommandSink metadata) {
  public CompletableFuture<Receipt> await(Receipt.Request request) {
    return await(request, clock.nanos());
  }

  private CompletableFuture<Receipt> await(Receipt.Request request, long startNanos) {
    if (clock.nanos() - startNanos > WriterApi.SEAL_WAIT.toNanos()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "The rows still wait to be checked for repeats, and GET /v1/status may say why. It is safe to send them again");
    }
    return metadata
        .receipt(request)
        .thenCompose(receipt ->
            receipt.equals(Receipt.WAITING)
                ? await(request, startNanos)
                : CompletableFuture.completedFuture(receipt.orThrow()));
  }
}
