package io.varve.router.api;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.DefinitionChange;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.http.HttpRequest;
import io.varve.http.HttpResponse;
import io.varve.router.scatter.QueryRunner;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;

/** How the endpoints read and change the catalog. */
record CatalogLink(Metadata metadata, TimelineFeed feed, QueryRunner queries) {
  /** For work that grows with the timeline or with a body, and so must leave the I/O threads. */
  static final Executor SLOW = Thread::startVirtualThread;

  /** The catalog ends each wait at a deadline, so a feed that is silent this long is cut off. */
  private static final Duration FEED_SILENCE_LIMIT = Duration.ofSeconds(8);

  private static final SecureRandom RANDOM = new SecureRandom();

  static long newRequest() {
    return RANDOM.nextLong();
  }

  /** The number in the path's {@code {id}}. Anything else names nothing. */
  static long idIn(HttpRequest request, String kind) {
    String id = request.path("id");
    if (!id.matches("[0-9]{1,18}")) {
      throw new VarveException(ErrorCode.NOT_FOUND, "There is no " + kind + " " + id);
    }
    return Long.parseLong(id);
  }

  /** Gives the command's commit, once this router's next query would see it. */
  CompletableFuture<Long> write(Command command) {
    return metadata.submit(command, Outcome.Done.class).thenCompose(done -> observe(done.commit()));
  }

  /** As {@link #write}, for a {@link DefinitionChange}. */
  CompletableFuture<Long> define(String table, Function<Timeline, Command> change) {
    return new DefinitionChange(metadata, feed, table).submit(change).thenCompose(this::observe);
  }

  CompletableFuture<Long> observe(long commit) {
    return queries.awaitVisible(commit).thenApply(_ -> commit);
  }

  CompletableFuture<Timeline> latest() {
    return metadata.latest(feed);
  }

  CompletableFuture<Timeline> atLeast(long commit) {
    return Metadata.reaching(feed, commit, Metadata.FEED_LAG_LIMIT);
  }

  /** Lets writers commit the rows that the user could already see, and gives that flush's id. */
  CompletableFuture<Long> flush(TableView table, Interval interval) {
    Command request = new Command.RequestFlush(newRequest(), table.name(), interval);
    return metadata
        .submit(request.meantFor(table), Outcome.Done.class)
        .thenApply(Outcome.Done::commit)
        .thenCompose(id -> waitWhile(table, id, view -> view.flushing(id)).thenApply(_ -> id));
  }

  /**
   * Follows a table from a commit on, under any name, for as long as it is busy. Fails if it is
   * dropped meanwhile.
   */
  CompletableFuture<Void> waitWhile(TableView meant, long fromCommit, Predicate<TableView> busy) {
    return Metadata.reaching(feed, fromCommit, FEED_SILENCE_LIMIT)
        .thenCompose(timeline -> {
          TableView table = timeline.tableOnceNamed(meant.name(), meant.id());
          if (table == null) {
            throw new VarveException(
                ErrorCode.NOT_FOUND, "Table " + meant.name() + " was dropped during the request");
          }
          return busy.test(table)
              ? waitWhile(table, timeline.commit() + 1, busy)
              : CompletableFuture.completedFuture(null);
        });
  }

  /**
   * Shows the latest timeline or, without quorum, the last known one marked as stale. An error has
   * no such mark, so only the latest can tell that something does not exist.
   */
  CompletableFuture<HttpResponse> show(Function<Timeline, Object> view) {
    Timeline known = feed.current();
    if (known == null) {
      return showLatest(view);
    }
    if (queries.stale()) {
      return CompletableFuture.supplyAsync(() -> stale(known, view), SLOW)
          .exceptionallyCompose(failure ->
              isNotFound(failure) ? showLatest(view) : CompletableFuture.failedFuture(failure));
    }
    return latest()
        .handleAsync(
            (timeline, noLeader) -> {
              if (noLeader == null) {
                return HttpResponse.json(view.apply(timeline));
              }
              try {
                return stale(known, view);
              } catch (VarveException failure) {
                throw isNotFound(failure) ? VarveException.of(noLeader) : failure;
              }
            },
            SLOW);
  }

  private CompletableFuture<HttpResponse> showLatest(Function<Timeline, Object> view) {
    return latest().thenApplyAsync(timeline -> HttpResponse.json(view.apply(timeline)), SLOW);
  }

  private static boolean isNotFound(Throwable failure) {
    return VarveException.of(failure).code() == ErrorCode.NOT_FOUND;
  }

  private static HttpResponse stale(Timeline known, Function<Timeline, Object> view) {
    return HttpResponse.json(view.apply(known)).withHeader("X-Varve-Stale", "true");
  }
}
