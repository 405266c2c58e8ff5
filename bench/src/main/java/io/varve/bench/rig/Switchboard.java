package io.varve.bench.rig;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Puts a proxy on every link between the nodes of a local cluster, with no privilege and no help
 * from the product. All nodes use one host name, and each JVM gets a hosts file that resolves it to
 * a loopback address of its own. A node listens there, and when it calls another's port there, it
 * reaches the proxy of that pair. Linux answers on all of 127.0.0.0/8.
 *
 * <p>A proxy for each pair of hundreds of nodes would take more sockets than a process may have. So
 * in a large cluster most nodes share one address, and are cut off only together.
 */
public final class Switchboard implements AutoCloseable {
  static final String HOST = "localhost";

  /** Where {@code bin/varve} itself looks for every node. Those links are never cut. */
  private static final String OUTSIDE = "127.0.0.1";

  private static final int MAX_FULLY_WIRED = 40;

  /** In a larger cluster, the replicas and this many of each other role have their own address. */
  private static final int WIRED_OF_A_ROLE = 2;

  private static final String KAFKA = "kafka";
  private static final String CROWD = "127.0.2.1";

  /** What stops between two nodes. */
  public enum Cut {
    /** Every byte, both ways. */
    BOTH_WAYS,
    /** Every byte that the first sends. It still hears requests, and acts on them. */
    BYTES_ONE_WAY,
    /** The connections that the first opens. The second can still call it, and get replies. */
    CALLS_ONE_WAY
  }

  /** The proxy that nodes at one address use to reach a node at another. */
  private record Link(String caller, String callee, Relay relay) {}

  private final Path hostsFiles;
  private final int port;
  private final LocalCluster.Shape shape;
  private final List<String> names = new ArrayList<>();
  private final Map<String, String> addresses = new LinkedHashMap<>();
  private final List<Link> links = new ArrayList<>();

  Switchboard(Path hostsFiles, int port, LocalCluster.Shape shape) {
    this.hostsFiles = hostsFiles;
    this.port = port;
    this.shape = shape;
    // The order in which bin/varve hands out ports.
    name("router", shape.routers());
    name("meta", shape.meta());
    name("store", shape.stores());
    name("worker", shape.workers());
    name("writer", shape.writers());
    try {
      Files.createDirectories(hostsFiles);
      for (String name : names) {
        wire(name);
      }
    } catch (IOException e) {
      close();
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a cut can part this node from every other. */
  public boolean standsAlone(String name) {
    return !addressOf(name).equals(CROWD);
  }

  /** Silently holds back traffic from one node to another, until {@link #heal}. */
  public void cut(String from, String to, Cut cut) {
    cut(List.of(from), List.of(to), cut);
  }

  /** The same from each of some nodes to each of others. */
  public void cut(List<String> from, List<String> to, Cut cut) {
    Set<String> near = from.stream().map(this::addressOf).collect(toSet());
    Set<String> far = to.stream().map(this::addressOf).collect(toSet());
    for (Link link : links) {
      if (near.contains(link.caller) && far.contains(link.callee)) {
        link.relay.hold(true, cut != Cut.BYTES_ONE_WAY);
      }
      if (far.contains(link.caller) && near.contains(link.callee)) {
        link.relay.hold(cut == Cut.BOTH_WAYS, cut != Cut.CALLS_ONE_WAY);
      }
    }
  }

  /**
   * Starts a broker that each node reaches through a proxy of its own, at {@link
   * #addressOf(KafkaBroker)}.
   */
  public KafkaBroker startKafka(Path dir) throws IOException {
    int at = Processes.freePorts(2);
    KafkaBroker kafka =
        KafkaBroker.start(dir, at, "advertised.listeners=PLAINTEXT://" + HOST + ":" + at);
    for (String caller : new LinkedHashSet<>(addresses.values())) {
      links.add(
          new Link(
              caller,
              KAFKA,
              new Relay(
                  new InetSocketAddress(caller, at),
                  new InetSocketAddress(InetAddress.ofLiteral(OUTSIDE), at))));
    }
    return kafka;
  }

  /** The {@code bootstrap.servers} that nodes are to use for such a broker. */
  public static String addressOf(KafkaBroker kafka) {
    return kafka.address().replace(OUTSIDE, HOST);
  }

  /** Silently holds back all traffic between a node and such a broker, until {@link #heal}. */
  public void cutFromKafka(String node) {
    links.stream()
        .filter(link -> link.caller.equals(addressOf(node)) && link.callee.equals(KAFKA))
        .forEach(link -> link.relay.hold(true, true));
  }

  /**
   * Ends all cuts.
   *
   * @param deliver whether what was held arrives late, or is lost with its connection
   */
  public void heal(boolean deliver) {
    links.forEach(link -> link.relay.release(deliver));
  }

  @Override
  public void close() {
    links.forEach(link -> link.relay.close());
  }

  int port() {
    return port;
  }

  LocalCluster.Shape shape() {
    return shape;
  }

  String javaOption() {
    return "-Djdk.net.hosts.file=" + hostsFiles.resolve("%n");
  }

  /** The node's own address, with no proxy between. */
  URI http(String name) {
    return URI.create("http://" + addressOf(name) + ":" + httpPort(name));
  }

  private void name(String role, int count) {
    boolean large = shape.ports() / LocalCluster.PORTS_PER_NODE > MAX_FULLY_WIRED;
    for (int number = 1; number <= count; number++) {
      names.add(role + "-" + number);
      boolean crowd = large && number > WIRED_OF_A_ROLE && !role.equals("meta");
      addresses.put(
          names.getLast(),
          crowd ? CROWD : "127.0.1." + (1 + new HashSet<>(addresses.values()).size()));
    }
  }

  private void wire(String callee) throws IOException {
    Files.writeString(hostsFiles.resolve(callee), addressOf(callee) + " " + HOST + "\n");
    int rpcPort = httpPort(callee) + 1;
    link(OUTSIDE, callee, httpPort(callee));
    link(OUTSIDE, callee, rpcPort);
    for (String caller : new LinkedHashSet<>(addresses.values())) {
      if (!caller.equals(addressOf(callee))) {
        link(caller, callee, rpcPort);
      }
    }
  }

  private void link(String caller, String callee, int at) throws IOException {
    var relay =
        new Relay(new InetSocketAddress(caller, at), new InetSocketAddress(addressOf(callee), at));
    links.add(new Link(caller, addressOf(callee), relay));
  }

  private String addressOf(String name) {
    return Objects.requireNonNull(addresses.get(name), name);
  }

  private int httpPort(String name) {
    return port + LocalCluster.PORTS_PER_NODE * names.indexOf(name);
  }
}
