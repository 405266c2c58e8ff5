package io.varve.cli.rehearsal;

import io.varve.base.VarveException;
import io.varve.cluster.node.NodeConfig;
import io.varve.cluster.node.NodeContext;
import io.varve.cluster.node.NodeServer;
import io.varve.cluster.node.Role;
import io.varve.cluster.node.RoleNode;
import io.varve.cluster.node.Secrets;
import io.varve.http.Access;
import io.varve.http.Tokens;
import io.varve.timeline.StreamSpec;
import io.varve.transport.ClusterKey;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One node of each role in this JVM, on loopback ports that the system chooses. */
final class Cast implements AutoCloseable {
  static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  /** The others need the first one's address. */
  private static final List<Role> ROLES =
      List.of(Role.META, Role.STORE, Role.WRITER, Role.WORKER, Role.ROUTER);

  private static final Duration FETCH_TIME = Duration.ofMillis(40);
  private static final int PAIR_TRIES = 200;
  private static final int PORT_TRIES = 20;

  /** Long leases, since the JVM is busy and cold, and a quick pace, since time is short. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          "meta.electionMillis", "50",
          "meta.writerLeaseMillis", "60000",
          "meta.leaseMillis", "60000",
          "writer.chunkMillis", "20",
          "writer.commitMillis", "250");

  private final String token = UUID.randomUUID().toString();
  private final Deque<NodeServer> nodes = new ArrayDeque<>();
  private final Map<Role, Integer> ports = new EnumMap<>(Role.class);
  private final StandInBroker broker = new StandInBroker(MadeUpTable.NUMBERED::liveRow, FETCH_TIME);
  private final Path folder;
  private final Secrets secrets;
  private final Function<NodeContext, RoleNode> startRole;

  /** With a cluster key, its ports are closed to whoever the real node's are. */
  Cast(Path folder, @Nullable ClusterKey key, Function<NodeContext, RoleNode> startRole)
      throws IOException {
    this.folder = folder;
    this.secrets = new Secrets(Tokens.of(Map.of(Access.ADMIN, List.of(token))), key, null, null);
    this.startRole = startRole;
  }

  /** Returns once every node is ready. */
  void start(BooleanSupplier timeIsUp) throws IOException {
    for (Role role : ROLES) {
      if (timeIsUp.getAsBoolean()) {
        throw new Caller.TimeIsUp();
      }
      startNode(role);
    }
    for (Role role : ROLES) {
      try (Caller node = call(role, timeIsUp)) {
        node.require("GET /health", "text/plain", "");
      }
    }
  }

  /** A stream of {@link MadeUpTable#NUMBERED}, whose broker outlasts the writer. */
  StreamSpec stream() {
    return broker.stream();
  }

  Caller call(Role role, BooleanSupplier timeIsUp) throws IOException {
    return new Caller(Objects.requireNonNull(ports.get(role)), token, timeIsUp);
  }

  /**
   * A node needs two ports in a row. The system offers one, and connections often hold the next.
   */
  private static int freePair() throws IOException {
    for (int tries = 1; ; tries++) {
      try (var first = new ServerSocket(0, 1, HOST);
          var _ = new ServerSocket(first.getLocalPort() + 1, 1, HOST)) {
        return first.getLocalPort();
      } catch (BindException taken) {
        if (tries == PAIR_TRIES) {
          throw taken;
        }
      }
    }
  }

  /** Another process may take a port between its test and its use. */
  private void startNode(Role role) throws IOException {
    for (int tries = 1; ; tries++) {
      ports.put(role, freePair());
      try {
        nodes.push(NodeServer.start(configOf(role), secrets, startRole));
        return;
      } catch (VarveException taken) {
        if (tries == PORT_TRIES) {
          throw taken;
        }
      }
    }
  }

  private NodeConfig configOf(Role role) {
    String host = HOST.getHostAddress();
    return new NodeConfig(
        role.label(),
        role,
        host,
        Objects.requireNonNull(ports.get(role)),
        folder.resolve(role.label()),
        folder.resolve("objects").toString(),
        Map.of(Role.META.label(), host + ":" + ports.get(Role.META)),
        SETTINGS,
        null);
  }

  @Override
  public void close() throws IOException {
    try (broker) {
      nodes.forEach(NodeServer::close);
    }
  }
}
