package io.varve.cluster;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.metadata.TimelineFeed;
import io.varve.rpc.Method;
import io.varve.rpc.Rpc;
import io.varve.timeline.Node;
import io.varve.timeline.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Spreads long calls over the nodes of one role, any of which can serve them. */
public final class RoleCalls {
  private static final int MAX_CANDIDATES = 3;

  private record Call(Node node, CompletableFuture<?> reply) {}

  private final String role;
  private final TimelineFeed feed;
  private final Rpc rpc;
  private final AtomicInteger turn = new AtomicInteger();
  private final Set<Call> calls = ConcurrentHashMap.newKeySet();

  public RoleCalls(String role, TimelineFeed feed, Rpc rpc) {
    this.role = role;
    this.feed = feed;
    this.rpc = rpc;
    feed.subscribe(this::failCallsToLostNodes);
  }

  /** A few nodes to try in order. They take turns at being first, and draining ones come last. */
  public List<Node> candidates() {
    Timeline timeline = feed.current();
    if (timeline == null) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "This node is still starting");
    }
    List<Node> nodes = new ArrayList<>(timeline.nodes());
    nodes.removeIf(node -> !node.role().equals(role));
    Collections.rotate(nodes, turn.getAndIncrement());
    nodes.sort(Comparator.comparing(Node::draining));
    return nodes.subList(0, Math.min(MAX_CANDIDATES, nodes.size()));
  }

  /**
   * Fails as {@code UNAVAILABLE} once the node's session ends, since a paused one never hangs up.
   */
  public <Q, A> CompletableFuture<A> call(
      Node node, Method<Q, A> method, Q request, Duration timeout) {
    CompletableFuture<A> reply = rpc.call(node.rpc(), method, request, timeout);
    Call call = new Call(node, reply);
    calls.add(call);
    return reply.whenComplete((_, _) -> calls.remove(call));
  }

  private void failCallsToLostNodes(Timeline timeline) {
    for (Call call : calls) {
      if (timeline.node(call.node().session()) == null) {
        String message = call.node().name() + " was lost before it answered";
        call.reply().completeExceptionally(new VarveException(ErrorCode.UNAVAILABLE, message));
      }
    }
  }
}
