package io.varve.cluster.metadata;

import io.varve.timeline.Receipt;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The part of {@link Metadata} that changes it. */
public interface CommandSink {
  /**
   * A refusal is an outcome, not a failure. After {@code NO_QUORUM} the command may or may not take
   * effect, and the same command may be submitted again to find out.
   */
  CompletableFuture<Outcome> submit(Command command);

  /** Like {@link #submit(Command)}, but a refusal fails the future. */
  default <T extends Outcome> CompletableFuture<T> submit(Command command, Class<T> success) {
    return submit(command).thenApply(outcome -> outcome.expect(success));
  }

  /**
   * Has a task's cut raised soon. The leader may gather reports, and answer before it logs them.
   */
  default CompletableFuture<?> reportCut(Command.CutReport report) {
    return submit(new Command.AdvanceCuts(List.of(report), List.of(), List.of()));
  }

  /** Waits a moment for the seal of a unique table's batch. A mere log cannot tell of that. */
  default CompletableFuture<Receipt> receipt(Receipt.Request request) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException());
  }
}
