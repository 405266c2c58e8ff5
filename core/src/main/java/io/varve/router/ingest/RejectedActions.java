package io.varve.router.ingest;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.RoleCalls;
import io.varve.cluster.api.WriterApi;
import io.varve.cluster.api.WriterApi.Replay;
import io.varve.cluster.api.WriterApi.Replayed;
import io.varve.cluster.link.MetaClient;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.RejectFile;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** Reads a stream's rejected records in again, or discards them. */
final class RejectedActions {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_LOST_RACES = 20;

  /** How many records became rows, and how many were rejected once more. */
  private record Summary(long rows, long rejected, long commit) {}

  private final MetaClient meta;
  private final RoleCalls writers;
  private final LongFunction<CompletableFuture<Void>> observe;
  private final RandomGenerator random = new SecureRandom();

  RejectedActions(MetaClient meta, Rpc rpc, LongFunction<CompletableFuture<Void>> observe) {
    this.meta = meta;
    this.writers = new RoleCalls(Node.WRITER, meta.feed(), rpc);
    this.observe = observe;
  }

  CompletableFuture<HttpResponse> replay(HttpRequest request) {
    boolean ignoresReplaces = isOn(request, "ignoreReplaces");
    boolean ignoresMoves = isOn(request, "ignoreMoves");
    return CompletableFuture.supplyAsync(
            () ->
                replay(
                    request.path("table"), request.path("stream"), ignoresReplaces, ignoresMoves),
            Thread::startVirtualThread)
        .thenCompose(done -> observe.apply(done.commit()).thenApply(_ -> HttpResponse.json(done)));
  }

  private static boolean isOn(HttpRequest request, String parameter) {
    String value = Objects.requireNonNullElse(request.query(parameter), "false");
    if (!value.matches("true|false")) {
      throw VarveException.badInput(parameter + " must be true or false, not " + value);
    }
    return value.equals("true");
  }

  /** It ends at what was rejected when it began, however fast more comes. */
  private Summary replay(
      String table, String stream, boolean ignoresReplaces, boolean ignoresMoves) {
    List<String> damage = new ArrayList<>();
    List<RejectFile> files = meta.progress(table, stream).join().rejectedFiles();
    Summary done = new Summary(0, 0, meta.latestCommit().join());
    for (long after = 0; !files.isEmpty() && after < files.getLast().commit(); ) {
      Replayed step = step(new Replay(table, stream, after, ignoresReplaces, ignoresMoves));
      Optional.ofNullable(step.damage()).ifPresent(damage::add);
      done =
          new Summary(
              done.rows() + step.rows(),
              done.rejected() + step.rejected(),
              Math.max(done.commit(), step.commit()));
      after = step.through();
    }
    if (!damage.isEmpty()) {
      throw new VarveException(
          ErrorCode.DAMAGED,
          "%d records became rows, and %d were rejected again, but those of %d files cannot be read: %s"
              .formatted(done.rows(), done.rejected(), damage.size(), damage.getFirst()));
    }
    return done;
  }

  private Replayed step(Replay replay) {
    for (int lost = 0; ; lost++) {
      List<Node> candidates = writers.candidates();
      if (candidates.isEmpty()) {
        throw new VarveException(ErrorCode.UNAVAILABLE, "No writer is running");
      }
      try {
        return writers.call(candidates.getFirst(), WriterApi.REPLAY, replay, STEP_TIMEOUT).join();
      } catch (CompletionException failure) {
        if (VarveException.of(failure).code() != ErrorCode.CONFLICT || lost == MAX_LOST_RACES) {
          throw VarveException.of(failure);
        }
      }
    }
  }

  CompletableFuture<HttpResponse> discard(HttpRequest request) {
    String table = request.path("table");
    String stream = request.path("stream");
    Long through = request.queryNumber("through");
    if (through == null) {
      throw VarveException.badInput(
          "Give ?through= from the listing, so that no record is discarded unseen");
    }
    return meta.progress(table, stream)
        .thenCompose(_ ->
            meta.submit(
                new Command.DiscardRejects(random.nextLong(), table, stream, through),
                Outcome.Done.class))
        .thenApply(done -> HttpResponse.json(Map.of("commit", done.commit())));
  }
}
