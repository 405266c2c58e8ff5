package io.varve.router.scatter;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.Metadata;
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
        .thenCompose(all ->
            all.snapshots().stream()
                .filter(each -> each.name().equals(name))
                .findFirst()
                .map(found -> byCommit.get(found.commit(), (commit, _) -> fetch(commit)))
                .orElseThrow(() ->
                    new VarveException(ErrorCode.NOT_FOUND, "There is no snapshot named " + name)));
  }

  private CompletableFuture<Snapshot> fetch(long commit) {
    return metadata.input(commit).thenApplyAsync(Snapshot.EMPTY::advancedTo, builders);
  }
}
