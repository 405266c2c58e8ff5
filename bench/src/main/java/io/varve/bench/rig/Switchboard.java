package io.varve.bench.rig;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Puts a proxy on every link between the nodes of a local cluster, with no privilege and no help
 * from the product. All nodes use one host name, and each JVM gets a hosts file that resolves it to
 * a loopback address of its own. A node listens there, and when it calls another's port there, it
 * reaches the proxy of that pair. Linux answers on all of 127.0.0.0/8.
 */
public final class Switchboard implements AutoCloseable {
  static final String HOST = "localhost";

  /** Where {@code bin/varve} itself looks for every node. Those links are never cut. */
  private static final String OUTSIDE = "127.0.0.1";

  /** What stops between two nodes. */
  public enum Cut {
    /** Every byte, both ways. */
    BOTH_WAYS,
    /** Every byte that the first sends. It still hears requests, and acts on them. */
    BYTES_ONE_WAY,
    /** The connections that the first opens. The second can still call it, and get replies. */
    CALLS_ONE_WAY
  }

  private record Link(String caller, String callee, Relay relay) {}

  private final Path hostsFiles;
  private final int port;
  private final LocalCluster.Shape shape;
  private final List<String> names = new ArrayList<>();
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

  /** Silently holds back traffic from one node to another, until {@link #heal}. */
  public void cut(String from, String to, Cut cut) {
    for (Link link : links) {
      if (link.caller.equals(from) && link.callee.equals(to)) {
        link.relay.hold(true, cut != Cut.BYTES_ONE_WAY);
      } else if (link.caller.equals(to) && link.callee.equals(from)) {
        link.relay.hold(cut == Cut.BOTH_WAYS, cut != Cut.CALLS_ONE_WAY);
      }
    }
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
    IntStream.rangeClosed(1, count).forEach(number -> names.add(role + "-" + number));
  }

  private void wire(String callee) throws IOException {
    Files.writeString(hostsFiles.resolve(callee), addressOf(callee) + " " + HOST + "\n");
    int rpcPort = httpPort(callee) + 1;
    link(OUTSIDE, OUTSIDE, callee, httpPort(callee));
    link(OUTSIDE, OUTSIDE, callee, rpcPort);
    for (String caller : names) {
      if (!caller.equals(callee)) {
        link(caller, addressOf(caller), callee, rpcPort);
      }
    }
  }

  private void link(String caller, String address, String callee, int at) throws IOException {
    var relay =
        new Relay(new InetSocketAddress(address, at), new InetSocketAddress(addressOf(callee), at));
    links.add(new Link(caller, callee, relay));
  }

  private String addressOf(String name) {
    int index = names.indexOf(name);
    return "127.0." + (1 + index / 200) + "." + (1 + index % 200);
  }

  private int httpPort(String name) {
    return port + LocalCluster.PORTS_PER_NODE * names.indexOf(name);
  }
}
