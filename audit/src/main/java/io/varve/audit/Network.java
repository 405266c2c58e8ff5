package io.varve.audit;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Partitions, as routing rules on the loopback of the audit's own network namespace. They cut the
 * ports on which nodes call each other, and leave clients, Kafka and object storage within reach.
 */
final class Network {
  private static final Pattern SOCKET =
      Pattern.compile(":(\\d+) +\\S+:(\\d+) +users:.*pid=(\\d+),");

  private final Cluster cluster;

  Network(Cluster cluster) {
    this.cluster = cluster;
    // The rule that delivers local packets normally comes before any that could stop them.
    Tasks.run("ip", "rule", "add", "pref", "100", "lookup", "local");
    Tasks.run("ip", "rule", "del", "pref", "0");
  }

  /**
   * For a time, nobody can call the nodes, apart from each other on the connections that they have.
   * If {@code bothWays}, their own calls are cut too, though a new connection works until the next
   * look at its sockets.
   */
  void cut(List<Node> nodes, boolean bothWays, long millis) {
    Set<Long> pids =
        nodes.stream().map(node -> cluster.processes.node(node.name).pid()).collect(toSet());
    Set<String> kept = flows(pids, nodes);
    rules(kept.stream().map("add pref 9 ipproto tcp %s lookup local"::formatted));
    Set<String> blocked = new HashSet<>();
    for (long end = Tasks.now() + millis; Tasks.now() < end; Tasks.sleep(20)) {
      Set<String> flows = bothWays ? flows(pids, cluster.nodes) : new HashSet<>();
      nodes.forEach(node -> flows.addAll(List.of("sport " + port(node), "dport " + port(node))));
      rules(
          flows.stream()
              .filter(blocked::add)
              .map("add pref 10 ipproto tcp %s unreachable"::formatted));
    }
    rules(blocked.stream().map(_ -> "del pref 10"));
    rules(kept.stream().map(_ -> "del pref 9"));
  }

  /** Both directions of the connections that some processes have opened to some nodes. */
  private static Set<String> flows(Set<Long> callers, List<Node> callees) {
    Set<Integer> ports = callees.stream().map(Network::port).collect(toSet());
    Set<String> flows = new HashSet<>();
    Matcher socket = SOCKET.matcher(Tasks.run("ss", "-Htnp"));
    while (socket.find()) {
      if (callers.contains(Long.valueOf(socket.group(3)))
          && ports.contains(Integer.valueOf(socket.group(2)))) {
        // Both ports are named, since other nodes' connections may share the local one.
        flows.add("sport " + socket.group(1) + " dport " + socket.group(2));
        flows.add("sport " + socket.group(2) + " dport " + socket.group(1));
      }
    }
    return flows;
  }

  /** A zone has thousands of connections, so one process changes all their rules. */
  private static void rules(Stream<String> changes) {
    String batch = changes.map("rule %s\n"::formatted).collect(joining());
    if (batch.isEmpty()) {
      return;
    }
    try {
      Path file = Files.writeString(Files.createTempFile("varve-rules", ""), batch);
      Tasks.run("ip", "-batch", file.toString());
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int port(Node node) {
    return node.url.getPort() + 1;
  }
}
