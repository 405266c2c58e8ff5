package io.varve.router.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Repeats;
import io.varve.cluster.streams.UnreadRecords;
import io.varve.timeline.BackfillCuts;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.timeline.command.RequestKey;
import io.varve.transport.Protocols;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The first step of a lake backfill or a lock: it logs the request's {@link
 * io.varve.timeline.Arrival}, and has the streams commit their early rows.
 */
record Arrivals(CatalogLink catalog, UnreadRecords unread, Protocols protocols) {
  /**
   * A request that replaces some hours.
   *
   * @param awaitsStreams whether it replaces all that Kafka holds, or only what has been read
   * @param refusal for a stream that stays behind, with a place for the reason
   * @param abandoned completes if its client hangs up
   */
  record Request(
      TableView table,
      Interval hours,
      FirstTries.Try sending,
      boolean awaitsStreams,
      String refusal,
      CompletableFuture<Void> abandoned) {
    long contents() {
      return sending.key() == null ? 0 : sending.key().contents();
    }
  }

  /** Whether every arrival has a cut, as it does once the upgrade from 0.5.0 is finalized. */
  boolean haveCuts() {
    return protocols.finalized() >= 6;
  }

  /**
   * Withdraws the arrival if the work fails, unless a retry with its id is to be expected.
   *
   * @param work gets the arrival, and the id of its flush once the early rows are committed
   */
  <T> CompletableFuture<T> announce(
      Request request, BiFunction<Long, CompletableFuture<Long>, CompletableFuture<T>> work) {
    String name = request.table.name();
    boolean cuts = haveCuts();
    Command announce =
        new Command.AnnounceBackfill(
            CatalogLink.newRequest(),
            name,
            request.hours,
            request.contents(),
            cuts && !request.awaitsStreams);
    return step(request, announce)
        .thenCompose(arrival -> {
          if (!cuts && !request.awaitsStreams && !request.table.schema().hasIdentity()) {
            unread.tellEnds(arrival, request.table);
          }
          CompletableFuture<?> doubted =
              request.sending.isLate() && protocols.finalized() >= 7
                  ? step(request, new Command.DoubtCut(name, arrival, request.sending.commit()))
                  : completedFuture(true);
          CompletableFuture<Long> early = earlyRows(request, arrival);
          return work.apply(arrival, doubted.thenCompose(_ -> early))
              .whenComplete((_, failure) -> {
                if (failure != null && !awaitsRetry(request, failure, early)) {
                  var withdraw = new Command.WithdrawBackfill(name, arrival, request.contents());
                  var _ = catalog.metadata().submit(withdraw);
                }
              });
        });
  }

  private CompletableFuture<Long> step(Request request, Command step) {
    return catalog
        .metadata()
        .submit(step.meantFor(request.table).asTryOf(request.sending.key()), Outcome.Done.class)
        .thenApply(Outcome.Done::commit);
  }

  /**
   * A client that has hung up learns of no refusal. One that met a stalled stream or another lock
   * may wait for that to pass.
   */
  private boolean awaitsRetry(Request request, Throwable failure, CompletableFuture<Long> early) {
    RequestKey key = request.sending.key();
    if (key == null) {
      return false;
    }
    if (request.abandoned.isDone() || Repeats.invitesARetry(failure)) {
      return true;
    }
    Timeline now = catalog.feed().current();
    boolean rival = now != null && now.lockOver(request.table.name(), request.hours) != null;
    return VarveException.of(failure).code() == ErrorCode.CONFLICT
        && (early.isCompletedExceptionally() || (rival && key.kind() == RequestKey.Kind.LOCK));
  }

  /**
   * Completes with the id of a flush, once the streams have committed what the request replaces.
   *
   * @param arrival 0 if it has none
   */
  CompletableFuture<Long> earlyRows(Request request, long arrival) {
    TableView table = request.table;
    CompletableFuture<?> caughtUp =
        request.awaitsStreams
            ? unread.awaitFor(arrival, table).thenAccept(found -> require(found, request.refusal))
            : completedFuture(true);
    CompletableFuture<Long> flushed = catalog.flush(table, request.hours);
    return caughtUp
        .thenCompose(_ -> flushed)
        .thenCompose(flush ->
            catalog
                .waitWhile(table, flush, now -> followsAnother(now, request.hours, arrival))
                .thenApply(_ -> flush));
  }

  private static boolean followsAnother(TableView table, Interval hours, long arrival) {
    return table.arrivalIndex().has(arrival)
        && new BackfillCuts(table).holdBack(hours, arrival - 1);
  }

  static void require(Optional<UnreadRecords.Behind> found, String refusal) {
    found.ifPresent(behind -> {
      throw new VarveException(
          behind.stalled() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
          refusal.formatted(behind.why()));
    });
  }
}
