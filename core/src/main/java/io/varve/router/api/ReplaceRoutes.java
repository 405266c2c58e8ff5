package io.varve.router.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.base.Clock;
import io.varve.base.Digests;
import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.http.Access;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.http.HttpRoutes;
import io.varve.timeline.Job;
import io.varve.timeline.JobSpec;
import io.varve.timeline.Positions;
import io.varve.timeline.ReplaceLock;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.RequestKey;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Locks, commits, renews and gives up replaces whose rows come from outside. */
record ReplaceRoutes(CatalogLink catalog, FirstTries firstTries, Arrivals arrivals) {
  private static final Duration DEFAULT_LEASE = Duration.ofMinutes(5);

  /**
   * Records that a stream reads after the cut are carried, so rows from another source would count
   * twice. Only a client that cuts its source at the lock's positions, or that keeps unmatched
   * rows, can do without the wait.
   */
  private static final String STREAM_BEHIND =
      "No lock was taken. %s What it has yet to read would be added to this replace's rows. If those hold none of it, give \"caughtUp\": false. That makes it a new request, which also replaces the rows that have come since this one.";

  /** Less than clients and proxies usually wait. They are then told to ask again. */
  private static final Duration COMMIT_WAIT = Duration.ofSeconds(50);

  /** The tries of a request with a {@code backfillId} all have the cut of the first. */
  private record LockRequest(
      @Nullable String interval,
      @Nullable Long exportedAt,
      @Nullable Long leaseSeconds,
      @Nullable Boolean caughtUp,
      @Nullable String keep,
      @Nullable String backfillId,
      @Nullable Boolean reopen,
      @Nullable Long firstTriedAt) {
    /** A request that was first sent to an earlier release must still be known as the same. */
    private String contents() {
      return toString()
          .replace(", firstTriedAt=" + firstTriedAt + "]", "]")
          .replace(", reopen=null]", "]");
    }

    @Nullable RequestKey key(String table) {
      if (backfillId == null) {
        return null;
      }
      if (exportedAt != null) {
        throw VarveException.badInput("Give 'backfillId' or 'exportedAt', and not both");
      }
      return RequestKey.inTable(
          RequestKey.Kind.LOCK, table, backfillId, Digests.of("lock", table, contents()));
    }

    boolean keepsUnmatched() {
      if (keep != null && !keep.equals("unmatched")) {
        throw VarveException.badInput("'keep' must be \"unmatched\"");
      }
      return keep != null;
    }

    Duration lease() {
      return leaseSeconds == null ? DEFAULT_LEASE : Duration.ofSeconds(leaseSeconds);
    }
  }

  private record CommitRequest(@Nullable Integer parts) {}

  private record Locked(long id, long commit, Positions positions) {}

  private record Committed(long commit, long version) {}

  void addTo(HttpRoutes routes) {
    routes.add("POST", "/v1/tables/{table}/replaces", Access.WRITE, this::lock);
    routes.add("POST", "/v1/replaces/{id}/commit", Access.WRITE, this::commit);
    routes.addWithoutBody("POST", "/v1/replaces/{id}/renew", Access.WRITE, this::renew);
    routes.addWithoutBody("DELETE", "/v1/replaces/{id}", Access.WRITE, this::giveUp);
  }

  private CompletableFuture<HttpResponse> lock(HttpRequest request) {
    LockRequest asked = request.json(LockRequest.class);
    String table = request.path("table");
    return firstTries.once(
        asked.key(table),
        asked.firstTriedAt(),
        sending ->
            catalog
                .latest()
                .thenCompose(now -> lock(now.requireTable(table), asked, sending, request)),
        _ -> {
          throw new IllegalStateException("Only a refusal ends the request for a lock");
        });
  }

  private CompletableFuture<HttpResponse> lock(
      TableView table, LockRequest asked, FirstTries.Try sending, HttpRequest request) {
    Interval interval = Intervals.parse(asked.interval());
    boolean keepsUnmatched = asked.keepsUnmatched();
    BiFunction<Long, CompletableFuture<Long>, CompletableFuture<HttpResponse>> take =
        (arrival, flushed) ->
            flushed
                .thenApply(flush ->
                    new Command.LockReplace(
                        CatalogLink.newRequest(),
                        table.name(),
                        interval,
                        asked.exportedAt(),
                        asked.lease(),
                        flush,
                        keepsUnmatched,
                        arrival))
                .thenCompose(
                    command -> take(command, table, asked.reopen(), sending.key(), request))
                .thenApply(HttpResponse::json);
    if (asked.exportedAt() != null) {
      // An earlier export's input is fixed already, so no stream could add to it.
      return take.apply(0L, completedFuture(0L));
    }
    var wanted =
        new Arrivals.Request(
            table,
            interval,
            sending,
            Objects.requireNonNullElse(asked.caughtUp(), !keepsUnmatched),
            STREAM_BEHIND,
            request.abandoned());
    return arrivals.haveCuts() || (sending.key() != null && !table.schema().hasIdentity())
        ? arrivals.announce(wanted, take)
        : take.apply(0L, arrivals.earlyRows(wanted, 0));
  }

  /** A lock whose id never reaches the client would only block its next attempt. */
  private CompletableFuture<Locked> take(
      Command.LockReplace command,
      TableView table,
      @Nullable Boolean reopen,
      @Nullable RequestKey key,
      HttpRequest request) {
    if (request.abandoned().isDone()) {
      // To take the lock and give it up would end it for a retry that shares it.
      throw new VarveException(ErrorCode.UNAVAILABLE, "The client has hung up");
    }
    return catalog
        .write(command.meantFor(table).reopeningIf(reopen, request.askedBy()).asTryOf(key))
        .thenCompose(id ->
            catalog
                .metadata()
                .positionsAt(id)
                .thenCombine(
                    catalog.atLeast(id),
                    (positions, now) -> new Locked(id, cutOf(id, now, command), positions)))
        .whenComplete((_, failure) -> {
          if (failure != null || request.abandoned().isDone()) {
            abandon(command.request());
          }
        });
  }

  /** The last commit whose appends the lock hides, unless it has an {@code exportedAt}. */
  private static long cutOf(long id, Timeline timeline, Command.LockReplace command) {
    ReplaceLock lock = timeline.lock(id);
    return command.arrival() == 0 || (lock != null && lock.cut() == id) ? id : command.arrival();
  }

  /** Tries for as long as the quorum is lost, since no lease runs out meanwhile. */
  private void abandon(long request) {
    var _ =
        catalog
            .metadata()
            .submit(new Command.AbandonLock(request))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null && VarveException.of(failure).code() == ErrorCode.NO_QUORUM) {
                    abandon(request);
                  }
                },
                CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, CatalogLink.SLOW));
  }

  private CompletableFuture<HttpResponse> commit(HttpRequest request) {
    long id = CatalogLink.idIn(request, "replace");
    Integer parts = request.json(CommitRequest.class).parts();
    if (parts != null && parts < 0) {
      throw VarveException.badInput("'parts' must not be negative");
    }
    if (parts == null && arrivals.protocols().finalized() >= 7) {
      parts = Command.CommitReplace.ALL_SENT;
    }
    long deadline = Clock.SYSTEM.nanos() + COMMIT_WAIT.toNanos();
    return asClient(id, new Command.CommitReplace(id, parts))
        .exceptionallyCompose(thrown -> {
          VarveException failure = VarveException.of(thrown);
          return failure.code() == ErrorCode.UNAVAILABLE
              ? catalog.latest().thenCompose(timeline -> awaitJob(id, timeline, deadline, failure))
              : CompletableFuture.failedFuture(failure);
        })
        .thenApply(commit -> HttpResponse.json(new Committed(commit, id)));
  }

  /** The catalog hands a unique table's commit to a job, and refuses it for the time being. */
  private CompletableFuture<Long> awaitJob(
      long lock, Timeline timeline, long deadline, VarveException refusal) {
    Job job =
        timeline.jobs().reversed().stream()
            .filter(
                each -> each.spec().kind() == JobSpec.Kind.COMMIT && each.spec().replace() == lock)
            .findFirst()
            .orElseThrow(() -> refusal);
    if (job.state() == Job.State.SUCCEEDED) {
      return catalog.observe(job.commit());
    }
    if (job.state() == Job.State.FAILED) {
      throw new VarveException(
          ErrorCode.CONFLICT, "Replace %d was not committed: %s".formatted(lock, job.error()));
    }
    if (Clock.SYSTEM.nanos() - deadline > 0) {
      throw refusal;
    }
    return catalog
        .atLeast(timeline.commit() + 1)
        .thenCompose(next -> awaitJob(lock, next, deadline, refusal));
  }

  private CompletableFuture<HttpResponse> renew(HttpRequest request) {
    long id = CatalogLink.idIn(request, "replace");
    return acknowledge(id, new Command.RenewReplace(id));
  }

  private CompletableFuture<HttpResponse> giveUp(HttpRequest request) {
    long id = CatalogLink.idIn(request, "replace");
    return acknowledge(id, new Command.AbortReplace(id, "it was given up", false));
  }

  private CompletableFuture<HttpResponse> acknowledge(long id, Command command) {
    return asClient(id, command).thenApply(_ -> HttpResponse.json(Map.of("id", id)));
  }

  /** Workers send the same commands for their jobs' locks, which only they know to be complete. */
  private CompletableFuture<Long> asClient(long lock, Command command) {
    return catalog
        .latest()
        .thenCompose(timeline -> {
          // A lock that is granted after this look might be a job's.
          if (lock > timeline.commit()) {
            throw new VarveException(ErrorCode.NOT_FOUND, "There is no replace " + lock);
          }
          for (Job job : timeline.jobs()) {
            if ((job.lock() == lock || job.lockCommit() == lock) && lock != 0) {
              throw new VarveException(
                  ErrorCode.CONFLICT,
                  "Replace %d belongs to job %d, which commits by itself. DELETE /v1/jobs/%<d cancels it"
                      .formatted(lock, job.id()));
            }
          }
          return catalog.write(command);
        });
  }
}
