package io.varve.audit;

import java.util.List;

/**
 * The bytes that have crossed zones, by who called. Routers call for queries, and for the pushes
 * that they pass on. All others call for ingestion and upkeep.
 */
record ZoneBytes(double routers, double others) {
  static ZoneBytes of(Cluster cluster) {
    double routers = sum(cluster.withRole("router"));
    return new ZoneBytes(
        routers, sum(cluster.nodes.stream().filter(node -> !node.role.equals("router")).toList()));
  }

  /** What the load has cost since it began. A restart would have reset some counters. */
  static String summary(Cluster cluster, ZoneBytes before, List<Traffic> tables) {
    long events = tables.stream().mapToLong(Traffic::streamed).sum();
    long queries = tables.stream().mapToLong(table -> table.session.history.answers.size()).sum();
    ZoneBytes now = of(cluster);
    return "bytes between zones before the first fault: %.0f for each query, and %.1f for each event"
        .formatted((now.routers - before.routers) / queries, (now.others - before.others) / events);
  }

  private static double sum(List<Node> nodes) {
    return nodes.stream()
        .mapToDouble(node -> node.metrics().getOrDefault("varve_rpc_cross_zone_bytes_total", 0.0))
        .sum();
  }
}
