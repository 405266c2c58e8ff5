package io.varve.timeline;

import io.varve.timeline.index.Order;

/**
 * A process with an open session.
 *
 * @param session never reused; a process that loses its session opens another
 * @param role "writer", "store", "router", "worker" or "meta"
 */
public record Node(
    long session, String name, String role, String http, String rpc, boolean draining) {
  public static final String WRITER = "writer";
  public static final String STORE = "store";
  public static final String ROUTER = "router";
  public static final String WORKER = "worker";

  public static final Order<Long, Node> ORDER = Order.byLong(Node::session);
}
