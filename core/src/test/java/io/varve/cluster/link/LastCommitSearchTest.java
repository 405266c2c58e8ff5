package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.StoredImages;
import io.varve.objects.MemoryObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Timeline;
import io.varve.timeline.catalog.Catalog;
import io.varve.timeline.command.Command;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A follower at commit 1 that reaches no replica. */
final class LastCommitSearchTest implements StoredLog, Rpc {
  private final VirtualLoop loop = new VirtualLoop();
  private final Catalog catalog = new Catalog();
  private final FeedFollower follower;
  private @Nullable ErrorCode failure;
  private boolean growing;
  private int replays;

  LastCommitSearchTest() {
    var objects = new MemoryObjectStore();
    var replicas = new ReplicaAddresses(Map.of("meta-1", "meta-1:1"), objects, this);
    var others = new LastKnownTimeline(replicas, this, StoredImages.backups(objects), this);
    follower = new FeedFollower(false, new LeaderLink(replicas, loop), others, loop, loop);
    commit();
    follower.state().offer(catalog.timeline());
    follower.poll();
  }

  @Test
  void readsTheLastCommitOnceAndAsSoonAsItsPollIsOverdue() {
    commit();

    loop.run(MetaApi.POLL_HOLD.toMillis());
    assertThat(follower.state().commit()).isEqualTo(2);

    loop.run(60_000);
    assertThat(replays).isOne();
  }

  @Test
  void replaysNothingIfItLacksNothing() {
    loop.run(60_000);

    assertThat(replays).isZero();
  }

  @Test
  void leavesALogAloneUntilItStopsGrowing() {
    growing = true;
    loop.run(60_000);
    assertThat(replays).isZero();

    growing = false;
    loop.run(3_000);
    assertThat(follower.state().commit()).isEqualTo(catalog.timeline().commit());
  }

  @Test
  void triesAgainAfterAnOutageOfStorage() {
    commit();
    failure = ErrorCode.UNAVAILABLE;
    loop.run(10_000);

    failure = null;
    loop.run(3_000);
    assertThat(follower.state().commit()).isEqualTo(2);
  }

  @Test
  void doesNotKeepReadingADamagedLog() {
    commit();
    failure = ErrorCode.DAMAGED;

    loop.run(60_000);

    assertThat(replays).isOne();
    assertThat(follower.state().commit()).isOne();
  }

  private void commit() {
    catalog.apply(loop.wallMillis(), List.of(new Command.RenewLeases()));
  }

  @Override
  public long lastCommit() {
    if (growing) {
      commit();
    }
    return catalog.timeline().commit();
  }

  @Override
  public Timeline replay() {
    replays++;
    if (failure != null) {
      throw new VarveException(failure, "The log cannot be read");
    }
    return catalog.timeline();
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    return CompletableFuture.failedFuture(new VarveException(ErrorCode.UNAVAILABLE, "Refused"));
  }
}
