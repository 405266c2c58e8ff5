package io.varve.cluster.link;

import io.varve.base.Loop;
import io.varve.cluster.metadata.Session;
import io.varve.cluster.metadata.StoredImages;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.Role;
import io.varve.objects.MemoryObjectStore;
import io.varve.objects.ObjectStore;
import io.varve.rpc.Rpc;
import io.varve.timeline.Timeline;
import io.varve.timeline.command.Command;
import io.varve.timeline.command.Outcome;
import io.varve.transport.Protocols;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A node's real session and feed follower on a test's loop, starting from an empty timeline. */
public record VirtualClient(Session session, TimelineFeed feed) {
  public static VirtualClient start(
      NodeConfig node, Function<Command, CompletableFuture<Outcome>> submit, Rpc rpc, Loop loop) {
    ObjectStore objects = new MemoryObjectStore();
    ReplicaAddresses replicas = new ReplicaAddresses(node, objects, rpc);
    LeaderLink link = new LeaderLink(replicas, loop);
    LastKnownTimeline others =
        new LastKnownTimeline(replicas, rpc, StoredImages.backups(objects), StoredLog.UNREAD);
    FeedFollower follower =
        new FeedFollower(node.role() == Role.WRITER, link, others, new Protocols(), loop, loop);
    LeasedSession session = new LeasedSession(node, submit, link, loop);
    follower.state().offer(Timeline.EMPTY);
    follower.poll();
    session.open();
    return new VirtualClient(session, follower.state());
  }
}
