package io.varve.router.scatter;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.cluster.metadata.Metadata;
import io.varve.timeline.NamedSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Asks the leader what a name stands for each time, and keeps a few of the timelines. */
final class NamedSnapshots {
  private static final int KEPT = 4;

  private final Metadata metadata;
  private final Executor builders;
  private final AsyncCache<Long, Snapshot> byCommit =
      Caffeine.newBuilder().maximumSize(KEPT).executor(Runnable::run).buildAsync();

  NamedSnapshots(Metadata metadata, Executor builders) {
    this.metadata = metadata;
    this.builders = builders;
  }

  CompletableFuture<Snapshot> get(String name) {
    return metadata
        .snapshots()
        .thenApply(all -> all.require(name))
        .thenCompose(found -> byCommit.get(found.commit(), (_, _) -> fetch(found)));
  }

  private CompletableFuture<Snapshot> fetch(NamedSnapshot named) {
    return metadata
        .input(named.commit())
        .thenApplyAsync(tables -> Snapshot.of(named, tables), builders);
  }
}
