package io.varve.cluster.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.base.Version;
import io.varve.base.VirtualLoop;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.MetaApi.Changes;
import io.varve.cluster.metadata.MetaStatus;
import io.varve.cluster.metadata.StoredImages;
import io.varve.objects.MemoryObjectStore;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Timeline;
import io.varve.transport.Protocols;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node that started before its cluster had finalized the newest protocol, as in a new one. */
final class FeedFollowerTest implements Rpc {
  private final Protocols protocols = new Protocols();
  private boolean answered;

  @Test
  void itKnowsTheProtocolBeforeAnyCommitUnderIt() {
    var loop = new VirtualLoop();
    var objects = new MemoryObjectStore();
    var replicas = new ReplicaAddresses(Map.of("meta-1", "meta-1:1"), "here", objects, this);
    var others =
        new LastKnownTimeline(replicas, this, StoredImages.backups(objects), StoredLog.UNREAD);
    var follower =
        new FeedFollower(false, new LeaderLink(replicas, loop), others, protocols, loop, loop);
    follower.state().offer(Timeline.EMPTY);
    CompletableFuture<Integer> knownThen =
        follower.state().await(1, Duration.ofSeconds(1)).thenApply(_ -> protocols.finalized());

    follower.poll();
    loop.run(100);

    assertThat(knownThen).isCompletedWithValue(Version.PROTOCOL);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      String address, Method<Q, R> method, Q request, Duration timeout) {
    ByteBuf wire = Unpooled.buffer();
    if (method.equals(MetaApi.STATUS)) {
      var leader =
          new MetaStatus.Replica(
              "meta-1", true, 0, 1, 1, null, List.of(), Map.of(), null, null, 0, 0);
      MetaApi.STATUS.reply().write(leader, wire);
    } else if (answered) {
      return new CompletableFuture<>();
    } else {
      answered = true;
      var changes = new Changes(false, 1, 1, 0, List.of(), new long[] {1}, Version.PROTOCOL);
      MetaApi.POLL.reply().at(Version.PROTOCOL).write(changes, wire);
    }
    return CompletableFuture.completedFuture(method.reply().at(Version.PROTOCOL).read(wire));
  }
}
