package io.varve.cluster.metadata;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a change of a table or its streams, so that a copy which arrives long after its client has
 * given up cannot overturn a later change.
 */
public record DefinitionChange(Metadata metadata, TimelineFeed feed, String table) {
  /** A round is lost only to another change of the same table. */
  private static final int MAX_ROUNDS = 100;

  /**
   * Gives the change's commit.
   *
   * @param change makes the command from the latest timeline, and again if that is overtaken
   */
  public CompletableFuture<Long> submit(Function<Timeline, Command> change) {
    return attempt(change).thenApply(done -> done.expect(Outcome.Done.class).commit());
  }

  /** The same, for a caller that can mend a refusal. */
  public CompletableFuture<Outcome> attempt(Function<Timeline, Command> change) {
    return submit(change, MAX_ROUNDS);
  }

  /** A change that fails rather than go to a later table of the same name. */
  public static Function<Timeline, Command> onlyOf(
      @Nullable TableView meant, Function<Timeline, Command> change) {
    if (meant == null) {
      return change;
    }
    String name = meant.name();
    long id = meant.id();
    return timeline -> {
      TableView found = timeline.table(name);
      if (found != null && found.id() != id) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "Table " + name + " was dropped and created again during the change");
      }
      return change.apply(timeline);
    };
  }

  private CompletableFuture<Outcome> submit(Function<Timeline, Command> change, int rounds) {
    return metadata
        .latest(feed)
        .thenComposeAsync(seen -> submit(change, seen, rounds), Thread::startVirtualThread);
  }

  private CompletableFuture<Outcome> submit(
      Function<Timeline, Command> change, Timeline seen, int rounds) {
    long request = ThreadLocalRandom.current().nextLong();
    return metadata
        .submit(new Command.Define(request, table, seen.commit(), change.apply(seen)))
        .thenCompose(outcome ->
            rounds > 1
                    && outcome instanceof Outcome.Refused refused
                    && refused.reason() == Outcome.Reason.FENCED
                ? submit(onlyOf(seen.table(table), change), rounds - 1)
                : CompletableFuture.completedFuture(outcome));
  }
}
