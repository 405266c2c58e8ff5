package io.varve.cluster.metadata;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that was carried out may be refused when it comes again, since its table may have
 * changed. Its sender would then mend it, and have it carried out twice.
 */
public final class Repeats {
  /** These make the sender try the same request again, so they need no second look. */
  private static final Set<ErrorCode> PASSING =
      Set.of(ErrorCode.OVERLOADED, ErrorCode.NO_QUORUM, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT);

  private Repeats() {}

  public static boolean invitesARetry(Throwable failure) {
    return PASSING.contains(VarveException.of(failure).code());
  }

  /** The commit that the catalog recalls for a request that has failed, or else that failure. */
  public static CompletableFuture<Long> recall(
      CommandSink metadata, Throwable failure, Command question) {
    VarveException refusal = VarveException.of(failure);
    if (PASSING.contains(refusal.code())) {
      throw refusal;
    }
    return metadata
        .submit(question)
        .thenApply(outcome -> {
          if (outcome instanceof Outcome.Refused no && no.reason() == Outcome.Reason.NOT_FOUND) {
            throw refusal;
          }
          return outcome.expect(Outcome.Done.class).commit();
        });
  }

  /** The job that the catalog recalls by its contents, or else the one that is now submitted. */
  public static CompletableFuture<Long> unlessKnown(
      CommandSink metadata,
      @Nullable String requestId,
      long contents,
      Supplier<CompletableFuture<Long>> submit) {
    if (requestId == null) {
      return submit.get();
    }
    Command question = new Command.RecallJob(contents);
    return metadata
        .submit(question)
        .thenCompose(outcome ->
            outcome instanceof Outcome.Refused no && no.reason() == Outcome.Reason.NOT_FOUND
                ? submit.get().exceptionallyCompose(failure -> recall(metadata, failure, question))
                : CompletableFuture.completedFuture(outcome.expect(Outcome.Done.class).commit()));
  }
}
