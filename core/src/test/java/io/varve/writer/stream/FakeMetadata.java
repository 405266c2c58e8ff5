package io.varve.writer.stream;

import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.Metadata;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Positions;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.Rules;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The real catalog behind a network that a test controls. */
public final class FakeMetadata implements Metadata {
  /** What happens to one command on its way there and back. */
  public record Fate(long millisThere, boolean arrives, long millisBack, boolean answered) {
    public static final Fate PROMPT = new Fate(2, true, 2, true);
    public static final Fate LOST = new Fate(2, false, 500, false);
    public static final Fate REPLY_LOST = new Fate(2, true, 500, false);
  }

  final List<Command> applied = new ArrayList<>();
  public Function<Command, Fate> network = _ -> Fate.PROMPT;
  boolean refusesAllocations;
  long clockAheadMillis;
  Rules rules = Rules.CURRENT;
  int maxCommandBytes = MetaApi.MAX_COMMAND_BYTES;
  Runnable afterEach = () -> {};

  private final Catalog catalog = new Catalog();
  private final Loop loop;

  FakeMetadata(Loop loop) {
    this.loop = loop;
  }

  Outcome apply(Command command) {
    if (refusesAllocations && command instanceof Command.Allocate) {
      return new Outcome.Refused(Outcome.Reason.LIMIT, "too many segments");
    }
    applied.add(command);
    Outcome outcome =
        catalog
            .apply(rules, loop.wallMillis() + clockAheadMillis, List.of(command))
            .outcomes()
            .getFirst();
    afterEach.run();
    return outcome;
  }

  /** Moves the catalog's clocks on, in the small steps that it believes. */
  void skip(Duration time) {
    for (long left = time.toSeconds(); left > 0; left -= 2) {
      clockAheadMillis += 2_000;
      catalog.apply(rules, loop.wallMillis() + clockAheadMillis, List.of(new Command.Tick()));
    }
  }

  public long done(Command command) {
    return apply(command).expect(Outcome.Done.class).commit();
  }

  public <T> List<T> applied(Class<T> kind) {
    return applied.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public Timeline timeline() {
    return catalog.timeline();
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    if (Mappers.BINARY.writeValueAsBytes(command).length > maxCommandBytes) {
      return CompletableFuture.failedFuture(new VarveException(ErrorCode.TOO_LARGE, "too large"));
    }
    Fate fate = network.apply(command);
    CompletableFuture<Outcome> reply = new CompletableFuture<>();
    loop.schedule(
        Duration.ofMillis(fate.millisThere()),
        () -> {
          Outcome outcome = fate.arrives() ? apply(command) : null;
          loop.schedule(
              Duration.ofMillis(fate.millisBack()),
              fate.answered()
                  ? () -> reply.complete(outcome)
                  : () ->
                      reply.completeExceptionally(
                          new VarveException(ErrorCode.NO_QUORUM, "no leader")));
        });
    return reply;
  }

  @Override
  public CompletableFuture<Long> latestCommit() {
    return CompletableFuture.completedFuture(timeline().commit());
  }

  @Override
  public CompletableFuture<Positions> positions(String table) {
    return CompletableFuture.completedFuture(catalog.image().positions(table));
  }

  @Override
  public CompletableFuture<Positions> positionsAt(long lock) {
    return CompletableFuture.completedFuture(catalog.image().positionsAt(lock));
  }

  @Override
  public CompletableFuture<StreamProgress> progress(String table, String stream) {
    return CompletableFuture.completedFuture(catalog.image().progress(table, stream));
  }

  @Override
  public CompletableFuture<TakenFiles.Found> takenFiles(TakenFiles.Search search) {
    return CompletableFuture.completedFuture(catalog.image().takenFiles(search));
  }

  @Override
  public CompletableFuture<HiddenRows> hiddenRows(HiddenRows.After after) {
    return CompletableFuture.completedFuture(catalog.image().hiddenRows(after));
  }

  @Override
  public CompletableFuture<Long> retainedFrom(String table) {
    return CompletableFuture.completedFuture(catalog.image().retainedFrom(table));
  }

  @Override
  public CompletableFuture<NamedSnapshot.All> snapshots() {
    return CompletableFuture.completedFuture(catalog.image().snapshots());
  }

  @Override
  public CompletableFuture<Timeline> input(long lock) {
    return CompletableFuture.completedFuture(catalog.image().input(lock));
  }
}
