package io.varve.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Which of the product's fast paths a run has met. One that it missed was not tested. */
final class FastPaths {
  /** Counters that must rise on some node. */
  private static final List<String> COUNTERS =
      List.of(
          "varve_store_results_hits_total",
          "varve_query_plans_total{cache=\"hit\"}",
          "varve_query_hedges_total");

  private static final String LAYOUTS = "varve_store_layouts_rows_read_total";
  private static final String PROJECTIONS = "projections";
  private static final String SPLIT_KEY = "a split key";

  private final Cluster cluster;
  private final boolean wide;
  private final Set<String> met = new HashSet<>();

  FastPaths(Cluster cluster, boolean wide) {
    this.cluster = cluster;
    this.wide = wide;
  }

  void note() {
    for (Node node :
        cluster.nodes.stream().filter(node -> node.role.matches("store|router")).toList()) {
      node.metrics()
          .forEach((series, value) -> {
            if (value > 0) {
              met.add(series);
            }
          });
    }
    if (!plan("clicks").path("read").path("projections").isEmpty()) {
      met.add(PROJECTIONS);
    }
    if (wide) {
      var _ = hotKeyIsSplit();
    }
  }

  /** Whether several stores answer for the one key that has most rows. */
  boolean hotKeyIsSplit() {
    if (plan("views").path("nodes").size() > 1 && met.add(SPLIT_KEY)) {
      Tasks.say("the hot key is split");
    }
    return met.contains(SPLIT_KEY);
  }

  void report(History history) {
    List<String> wanted = new ArrayList<>(COUNTERS);
    wanted.addAll(wide ? List.of(PROJECTIONS, LAYOUTS, SPLIT_KEY) : List.of(PROJECTIONS));
    wanted.forEach(
        path -> history.observe(Promise.COVERAGE, met.contains(path), "never met: " + path));
  }

  private JsonNode plan(String table) {
    String explain = "EXPLAIN SELECT SUM(spend) FROM " + table + " WHERE advertiser = 1";
    return Node.JSON.readTree(
        cluster
            .router()
            .send("POST", "/v1/sql", Map.of("query", explain))
            .json()
            .path(0)
            .path("PLAN")
            .asString("{}"));
  }
}
