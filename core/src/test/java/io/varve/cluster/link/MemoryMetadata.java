package io.varve.cluster.link;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.Loop;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Metadata;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.timeline.HiddenRows;
import io.varve.timeline.NamedSnapshot;
import io.varve.timeline.Positions;
import io.varve.timeline.StreamProgress;
import io.varve.timeline.TakenFiles;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The real catalog with no Raft and no network, for tests. Each call is answered on the caller's
 * thread, and listeners hear of a commit on the loop. Time reaches the catalog only through
 * commands, so a test that needs leases or flush deadlines sends {@link Command.Tick}.
 */
public final class MemoryMetadata implements Metadata, TimelineFeed {
  private volatile Catalog catalog = new Catalog();
  private final Loop loop;
  private final List<Consumer<Timeline>> listeners = new ArrayList<>();
  private final List<Waiter> waiters = new ArrayList<>();

  /** The {@link Clock#nanos} at which quorum was lost, or null while there is one. */
  private @Nullable Long lostAtNanos;

  private record Waiter(long commit, CompletableFuture<Timeline> future) {}

  public MemoryMetadata(Loop loop) {
    this.loop = loop;
  }

  /** Without quorum every call fails with {@code NO_QUORUM}, and the feed grows stale. */
  public synchronized void setQuorum(boolean present) {
    lostAtNanos = present ? null : loop.nanos();
  }

  /** Applies a command whether or not there is a quorum. */
  public synchronized Outcome apply(Command command) {
    Catalog.Applied applied = catalog.apply(loop.wallMillis(), List.of(command));
    List<Consumer<Timeline>> audience = List.copyOf(listeners);
    List<Waiter> due =
        waiters.stream().filter(waiter -> waiter.commit() <= applied.timeline().commit()).toList();
    waiters.removeAll(due);
    loop.execute(() -> {
      audience.forEach(listener -> listener.accept(applied.timeline()));
      due.forEach(waiter -> waiter.future().complete(applied.timeline()));
    });
    return applied.outcomes().getFirst();
  }

  public synchronized void restore(CatalogImage backup) {
    catalog = new Catalog(backup.restored(catalog.timeline().commit(), List.of()));
  }

  public CatalogImage image() {
    return catalog.image();
  }

  private synchronized <T> CompletableFuture<T> answer(Function<CatalogImage, T> request) {
    if (lostAtNanos != null) {
      return CompletableFuture.failedFuture(
          new VarveException(ErrorCode.NO_QUORUM, "Metadata has no quorum"));
    }
    return CompletableFuture.completedFuture(image()).thenApply(request);
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    return answer(_ -> apply(command));
  }

  @Override
  public CompletableFuture<Long> latestCommit() {
    return answer(image -> image.timeline().commit());
  }

  @Override
  public CompletableFuture<Positions> positions(String table) {
    return answer(image -> image.positions(table));
  }

  @Override
  public CompletableFuture<Positions> positionsAt(long lock) {
    return answer(image -> {
      Positions positions = image.positionsAt(lock);
      if (positions == null) {
        throw new VarveException(ErrorCode.NOT_FOUND, "There is no replace " + lock);
      }
      return positions;
    });
  }

  @Override
  public CompletableFuture<StreamProgress> progress(String table, String stream) {
    return answer(image -> image.progress(table, stream));
  }

  @Override
  public CompletableFuture<TakenFiles.Found> takenFiles(TakenFiles.Search search) {
    return answer(image -> image.takenFiles(search));
  }

  @Override
  public CompletableFuture<HiddenRows> hiddenRows(HiddenRows.After after) {
    return answer(image -> image.hiddenRows(after));
  }

  @Override
  public CompletableFuture<Long> retainedFrom(String table) {
    return answer(image -> image.retainedFrom(table));
  }

  @Override
  public CompletableFuture<NamedSnapshot.All> snapshots() {
    return answer(CatalogImage::snapshots);
  }

  @Override
  public CompletableFuture<Timeline> input(long lock) {
    return answer(image -> image.input(lock));
  }

  @Override
  public Timeline current() {
    return catalog.timeline();
  }

  @Override
  public synchronized void subscribe(Consumer<Timeline> listener) {
    listeners.add(listener);
    Timeline first = current();
    loop.execute(() -> listener.accept(first));
  }

  @Override
  public boolean leaderless() {
    return false;
  }

  @Override
  public synchronized long confirmedAtNanos() {
    return lostAtNanos == null ? loop.nanos() : lostAtNanos;
  }

  @Override
  public synchronized CompletableFuture<Timeline> await(long commit, Duration timeout) {
    if (current().commit() >= commit) {
      return CompletableFuture.completedFuture(current());
    }
    CompletableFuture<Timeline> future = new CompletableFuture<>();
    waiters.add(new Waiter(commit, future));
    loop.schedule(
        timeout,
        () ->
            future.completeExceptionally(
                new VarveException(ErrorCode.TIMEOUT, "Commit " + commit + " has not arrived")));
    return future;
  }
}
