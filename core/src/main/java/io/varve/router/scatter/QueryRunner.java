package io.varve.router.scatter;

import io.varve.router.freshness.Age;
import io.varve.timeline.Timeline;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a router's endpoints need from the cluster behind it. */
public interface QueryRunner {
  /**
   * Runs one stage over one table.
   *
   * @param planner makes the scan for the chosen snapshot. It may be called again with a newer one,
   *     on an I/O thread, and what it throws fails the query.
   */
  CompletableFuture<Answer> run(QueryOptions options, Function<Timeline, TableScan> planner);

  /**
   * The snapshot that {@link #run} would choose now, for several scans. The timeout covers them
   * all.
   */
  CompletableFuture<PinnedSnapshot> pin(QueryOptions options);

  /** The tables that a query on a named snapshot reads, or {@code NOT_FOUND}. */
  CompletableFuture<Timeline> named(String snapshot);

  /** The tables that a query with a {@link QueryOptions#replace} reads. */
  CompletableFuture<Timeline> locked(QueryOptions options);

  /** What {@link #serving} gives, once a scan would be run on it. It fails as that scan would. */
  CompletableFuture<Timeline> served(QueryOptions options);

  /** The snapshot that a query would be planned on now, or null before there is one. */
  @Nullable Timeline serving();

  /** Whether an answer given now would be marked stale. */
  boolean stale();

  /** That of an answer from what {@link #serving} gives after this call, if it reads no stream. */
  Age age();

  /** Ends when this router's queries see a commit, or after a bounded wait. It never fails. */
  CompletableFuture<Void> observe(long commit);

  /**
   * Ends when this router's queries see a write, and only then may the write be acknowledged. It
   * fails with {@code UNAVAILABLE} if that takes too long.
   */
  CompletableFuture<Void> awaitVisible(long commit);
}
