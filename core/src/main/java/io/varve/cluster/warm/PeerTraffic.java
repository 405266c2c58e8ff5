package io.varve.cluster.warm;

import io.varve.base.VarveException;
import io.varve.cluster.api.Traffic;
import io.varve.cluster.metadata.MetaApi;
import io.varve.cluster.metadata.Transfers;
import io.varve.cluster.node.NodeContext;
import io.varve.rpc.Method;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a node, before it has joined, whether it will find requests to {@link WarmUp} on. */
public final class PeerTraffic {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTraffic.class);
  private static final Duration REPLICA_WAIT = Duration.ofSeconds(2);

  private PeerTraffic() {}

  /** Whether another node of its role has answered a request lately, and tells it. It blocks. */
  public static <T> boolean exists(NodeContext node, Method<Traffic.Ask, Traffic<T>> recent) {
    List<Node> peers =
        outline(node).nodes().stream()
            .filter(peer -> peer.role().equals(node.config().role().label()))
            .filter(peer -> !peer.name().equals(node.config().name()))
            .toList();
    return WarmUp.askPeers(node.rpc(), recent, peers, RecentTraffic.ALL.withinNanos())
        .join()
        .stream()
        .anyMatch(traffic -> !traffic.served().isEmpty());
  }

  /** As any replica knows it. It is empty if none answers, as in a new cluster. It blocks. */
  public static Timeline outline(NodeContext node) {
    for (String replica : node.config().metaRpcAddresses().values()) {
      try {
        var ticket = node.rpc().call(replica, MetaApi.SNAPSHOT, true, REPLICA_WAIT).join();
        return Transfers.take(node.rpc(), replica, ticket);
      } catch (CompletionException | VarveException failure) {
        LOG.debug("{} gives no timeline", replica, failure);
      }
    }
    return Timeline.EMPTY;
  }
}
