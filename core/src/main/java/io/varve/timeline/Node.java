package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.timeline.index.Order;
import org.jspecify.annotations.Nullable;

/**
 * A process with an open session.
 *
 * @param session never reused; a process that loses its session opens another
 * @param role "writer", "store", "router", "worker" or "meta"
 * @param version its release. Those before 0.4.0 gave none.
 * @param protocol the newest that its release knows, or 0 likewise
 */
public record Node(
    long session,
    String name,
    String role,
    String http,
    String rpc,
    boolean draining,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String version,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int protocol) {
  public static final String WRITER = "writer";
  public static final String STORE = "store";
  public static final String ROUTER = "router";
  public static final String WORKER = "worker";

  public static final Order<Long, Node> ORDER = Order.byLong(Node::session);

  public Node(long session, String name, String role, String http, String rpc, boolean draining) {
    this(session, name, role, http, rpc, draining, null, null, 0);
  }

  public Node asDraining() {
    return new Node(session, name, role, http, rpc, true, zone, version, protocol);
  }
}
