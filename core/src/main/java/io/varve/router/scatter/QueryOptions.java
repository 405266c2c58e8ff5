package io.varve.router.scatter;

import io.varve.query.exec.QueryMemory;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How to run a query.
 *
 * @param minCommit the oldest snapshot that will do
 * @param live whether to count rows that are not committed yet
 * @param replace a running replace, to read exactly the rows that it will hide
 * @param fastPaths false to read raw rows only, for comparing answers
 * @param cancellation completed when nobody wants the answer any more
 * @param memory where replies, merges and rows are charged; the caller closes it
 * @param snapshot the name of a snapshot to read instead of the latest commit
 * @param tenant any name; when stores are short of time, each tenant gets an equal share
 * @param maxAge the oldest answer that will do
 * @param held the commit that it shares with other queries
 */
public record QueryOptions(
    long minCommit,
    boolean live,
    @Nullable Long replace,
    Duration timeout,
    boolean fastPaths,
    CompletableFuture<?> cancellation,
    QueryMemory memory,
    @Nullable String snapshot,
    String tenant,
    @Nullable Duration maxAge,
    @Nullable HeldCommit held) {

  public QueryOptions(
      long minCommit,
      boolean live,
      @Nullable Long replace,
      Duration timeout,
      boolean fastPaths,
      CompletableFuture<?> cancellation) {
    this(
        minCommit,
        live,
        replace,
        timeout,
        fastPaths,
        cancellation,
        QueryMemory.UNCOUNTED,
        null,
        "",
        null,
        null);
  }

  public QueryOptions chargedTo(QueryMemory account) {
    return new QueryOptions(
        minCommit,
        live,
        replace,
        timeout,
        fastPaths,
        cancellation,
        account,
        snapshot,
        tenant,
        maxAge,
        held);
  }

  public QueryOptions withTimeout(Duration other) {
    return new QueryOptions(
        minCommit,
        live,
        replace,
        other,
        fastPaths,
        cancellation,
        memory,
        snapshot,
        tenant,
        maxAge,
        held);
  }

  public QueryOptions withSnapshot(@Nullable String name) {
    return new QueryOptions(
        minCommit,
        live,
        replace,
        timeout,
        fastPaths,
        cancellation,
        memory,
        name,
        tenant,
        maxAge,
        held);
  }

  /** Whether it reads committed rows of an earlier commit, which stores no longer follow. */
  public boolean readsThePast() {
    return replace != null || snapshot != null;
  }

  public QueryOptions withTenant(String name) {
    return new QueryOptions(
        minCommit,
        live,
        replace,
        timeout,
        fastPaths,
        cancellation,
        memory,
        snapshot,
        name,
        maxAge,
        held);
  }

  public QueryOptions withMaxAge(@Nullable Duration age) {
    return new QueryOptions(
        minCommit,
        live,
        replace,
        timeout,
        fastPaths,
        cancellation,
        memory,
        snapshot,
        tenant,
        age,
        held);
  }

  public QueryOptions holding(@Nullable HeldCommit commit) {
    return new QueryOptions(
        minCommit,
        live,
        replace,
        timeout,
        fastPaths,
        cancellation,
        memory,
        snapshot,
        tenant,
        maxAge,
        commit);
  }

  /** The snapshot that an earlier query has settled for this one, if any has. */
  HeldCommit.@Nullable Choice settled() {
    return held == null || readsThePast() ? null : held.fixed();
  }

  /** The tables and views at that snapshot. */
  public @Nullable Timeline settledTimeline() {
    HeldCommit.Choice settled = settled();
    return settled == null ? null : settled.chosen().snapshot().timeline();
  }

  public static QueryOptions within(Duration timeout) {
    return new QueryOptions(0, true, null, timeout, true, new CompletableFuture<>());
  }
}
