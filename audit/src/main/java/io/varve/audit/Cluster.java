package io.varve.audit;

import io.varve.bench.rig.LocalCluster;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;

/** The nodes of a running cluster, as its clients know them. */
final class Cluster {
  final List<Node> nodes = new CopyOnWriteArrayList<>();
  final LocalCluster processes;
  final String token;

  /** The token is empty on a cluster without credentials. */
  Cluster(LocalCluster processes, String token) {
    this.processes = processes;
    this.token = token;
    meetNewNodes();
  }

  void meetNewNodes() {
    processes.nodes().stream()
        .filter(listed -> !names().contains(listed.name()))
        .forEach(listed -> nodes.add(new Node(listed, token)));
  }

  Node node(String name) {
    return nodes.get(names().indexOf(name));
  }

  List<Node> withRole(String role) {
    return nodes.stream().filter(node -> node.role.equals(role)).toList();
  }

  /** The nodes of the same zone, with itself. */
  List<Node> zoneOf(Node node) {
    return processes.zoneOf(node.name).stream().map(this::node).toList();
  }

  List<String> names() {
    return Node.names(nodes);
  }

  List<String> names(String role) {
    return Node.names(withRole(role));
  }

  /** Any node of a role. One that is out is picked too, but 20 times less often. */
  Node any(String role) {
    List<Node> all = withRole(role);
    while (true) {
      Node node = all.get(ThreadLocalRandom.current().nextInt(all.size()));
      if (!node.withdrawn && (!node.out || ThreadLocalRandom.current().nextInt(20) == 0)) {
        return node;
      }
    }
  }

  Node router() {
    return any("router");
  }
}
