package io.varve.audit;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
   * For a time, nobody can call the node. If {@code bothWays}, its own calls are cut too, though a
   * new connection works until the next look at its sockets.
   */
  void cut(Node node, boolean bothWays, long millis) {
    Set<Integer> peers = cluster.nodes.stream().map(Network::port).collect(toSet());
    long pid = cluster.processes.node(node.name).pid();
    Set<String> blocked = new HashSet<>();
    for (long end = Tasks.now() + millis; Tasks.now() < end; Tasks.sleep(20)) {
      Set<String> flows = new HashSet<>(Set.of("sport " + port(node), "dport " + port(node)));
      Matcher socket = SOCKET.matcher(bothWays ? Tasks.run("ss", "-Htnp") : "");
      while (socket.find()) {
        if (Long.parseLong(socket.group(3)) == pid
            && peers.contains(Integer.valueOf(socket.group(2)))) {
          // Both ports are named, since other nodes' connections may share the local one.
          flows.add("sport " + socket.group(1) + " dport " + socket.group(2));
          flows.add("sport " + socket.group(2) + " dport " + socket.group(1));
        }
      }
      flows.stream().filter(blocked::add).forEach(Network::block);
    }
    blocked.forEach(_ -> Tasks.run("ip", "rule", "del", "pref", "10"));
  }

  private static void block(String flow) {
    Tasks.run(("ip rule add pref 10 ipproto tcp " + flow + " unreachable").split(" ", -1));
  }

  private static int port(Node node) {
    return node.url.getPort() + 1;
  }
}
