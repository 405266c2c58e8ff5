package io.varve.cluster.metadata;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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

  /** The commit of an earlier try of a request, or else of the work that is now done. */
  public static CompletableFuture<Long> once(
      CommandSink metadata, @Nullable RequestKey key, Supplier<CompletableFuture<Long>> work) {
    return once(metadata, key, null, work, Outcome.Recalled::commit);
  }

  /**
   * Does a request's work, unless an earlier try has given it an outcome. The work must send its
   * commands {@link Command#asTryOf as tries}. Its refusal may become the outcome.
   *
   * @param firstTriedAt as in {@link Command.RecallRequest}
   */
  public static <T> CompletableFuture<T> once(
      CommandSink metadata,
      @Nullable RequestKey key,
      @Nullable Long firstTriedAt,
      Supplier<CompletableFuture<T>> work,
      Function<Outcome.Recalled, T> repeated) {
    if (key == null) {
      return work.get();
    }
    Function<Throwable, CompletableFuture<T>> lookAgain =
        failure -> {
          VarveException refusal = VarveException.of(failure);
          if (PASSING.contains(refusal.code())) {
            throw refusal;
          }
          Outcome.Recalled ending =
              key.kind().endsAt(refusal.code())
                  ? new Outcome.Recalled(0, null, refusal.code())
                  : null;
          return ask(metadata, new Command.RecallRequest(key, null, ending))
              .thenApply(first ->
                  first
                      .filter(it -> it.refusal() == null)
                      .map(repeated)
                      .orElseThrow(() -> refusal));
        };
    return ask(metadata, new Command.RecallRequest(key, firstTriedAt, null))
        .thenCompose(first ->
            first.isPresent()
                ? CompletableFuture.completedFuture(repeated.apply(accepted(key, first.get())))
                : CompletableFuture.completedFuture(key)
                    .thenCompose(_ -> work.get())
                    .exceptionallyCompose(lookAgain));
  }

  /** Makes "nothing to do" a request's outcome, and gives another try's if that came first. */
  public static CompletableFuture<Optional<Outcome.Recalled>> endUnchanged(
      CommandSink metadata, @Nullable RequestKey key, long commit) {
    return key == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : ask(
                metadata,
                new Command.RecallRequest(key, null, new Outcome.Recalled(commit, 0L, null)))
            .thenApply(first -> first.map(it -> accepted(key, it)));
  }

  private static CompletableFuture<Optional<Outcome.Recalled>> ask(
      CommandSink metadata, Command.RecallRequest question) {
    return metadata
        .submit(question)
        .thenApply(outcome ->
            switch (outcome) {
              case Outcome.Refused no when no.reason() == Outcome.Reason.NOT_FOUND ->
                  Optional.empty();
              // The answer of version 6.
              case Outcome.Done(long commit) ->
                  Optional.of(new Outcome.Recalled(commit, null, null));
              default -> Optional.of(outcome.expect(Outcome.Recalled.class));
            });
  }

  private static Outcome.Recalled accepted(RequestKey key, Outcome.Recalled first) {
    if (first.refusal() != null) {
      throw new VarveException(
          first.refusal(),
          "An earlier try with this %s %s. To try anew, use a new one"
              .formatted(
                  key.kind().idName(),
                  first.commit() == 0
                      ? "was refused, and changed nothing"
                      : "could not fill the table, since job " + first.commit() + " failed"));
    }
    return first;
  }
}
