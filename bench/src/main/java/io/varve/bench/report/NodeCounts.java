package io.varve.bench.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import io.varve.bench.load.Crew;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.VarveClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metrics and CPU time of each node of a cluster. */
public record NodeCounts(List<Node> nodes) {
  static final NodeCounts NONE = new NodeCounts(List.of());

  /** A gauge that only climbs, and so is taken for a counter. */
  static final String APPLIED = "varve_meta_commit";

  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final String CPU = "cpu_seconds_total";

  /** A metric, and the value of its first label, which is empty if it has none. */
  record Series(String name, String label) {
    boolean isCounter() {
      return name.endsWith("_total") || name.endsWith("_count") || name.equals(APPLIED);
    }
  }

  /** One process. It has no values if it did not answer. */
  record Node(String role, long pid, Map<Series, Double> values) {
    /** Reads Prometheus's text format. */
    static Node parse(String role, long pid, String metrics) {
      return new Node(
          role,
          pid,
          metrics
              .lines()
              .filter(line -> line.startsWith("varve_") || line.startsWith(CPU))
              .collect(
                  groupingBy(
                      line ->
                          new Series(
                              line.split("[ {]", 2)[0],
                              line.contains("\"") ? line.split("\"", 3)[1] : ""),
                      summingDouble(
                          line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1))))));
    }

    boolean silent() {
      return values.isEmpty();
    }

    Stream<Map.Entry<Series, Double>> series(String name) {
      return values.entrySet().stream().filter(series -> series.getKey().name().equals(name));
    }

    double total(String name) {
      return series(name).mapToDouble(Map.Entry::getValue).sum();
    }

    private Node since(@Nullable Node earlier) {
      if (earlier == null) {
        return this;
      }
      Map<Series, Double> gained = new HashMap<>(earlier.silent() ? Map.of() : values);
      gained.replaceAll((series, count) ->
          series.isCounter() ? count - earlier.values.getOrDefault(series, 0.0) : count);
      return new Node(role, pid, gained);
    }
  }

  /** Asks all nodes at once, so that those that are slow hold the run up only once. */
  public static NodeCounts sample(Rig rig) {
    Queue<Node> nodes = new ConcurrentLinkedQueue<>();
    try (Crew crew = new Crew()) {
      rig.cluster().stream()
          .flatMap(cluster -> cluster.nodes().stream())
          .forEach(node -> crew.start("metrics", () -> nodes.add(ask(node))));
      crew.finish();
    }
    return new NodeCounts(List.copyOf(nodes));
  }

  private static Node ask(LocalCluster.Node node) {
    try {
      String metrics =
          new VarveClient(node.http(), PATIENCE).send("GET", "/metrics", "").orThrow().body();
      double cpu = Resources.cpuSecondsOf(node.pid()).orElse(0.0);
      return Node.parse(node.role(), node.pid(), metrics + "\n" + CPU + " " + cpu);
    } catch (RuntimeException down) {
      return new Node(node.role(), node.pid(), Map.of());
    }
  }

  /**
   * These gauges, and what the counters have gained. A restarted node counts from its start, and
   * one that was silent at either time is silent.
   */
  public NodeCounts since(NodeCounts earlier) {
    Map<Long, Node> byPid = new HashMap<>();
    earlier.nodes.forEach(node -> byPid.put(node.pid(), node));
    return new NodeCounts(nodes.stream().map(node -> node.since(byPid.get(node.pid()))).toList());
  }

  Map<String, List<Node>> byRole() {
    return new TreeMap<>(nodes.stream().collect(groupingBy(Node::role)));
  }

  /** Whether any node has this metric. An older version may not. */
  boolean has(String name) {
    return nodes.stream().flatMap(node -> node.series(name)).findAny().isPresent();
  }

  CacheUse cache() {
    return new CacheUse(
        total("varve_store_results_hits_total"),
        total("varve_store_results_misses_total"),
        total("varve_store_segments_spared_total"),
        total("varve_store_segments_read_total"),
        total("varve_store_results_bytes") >> 20);
  }

  Report.Balance balance(double events) {
    String fresh = "varve_store_fresh_received_bytes_total";
    return new Report.Balance(
        (int) ofStores(CPU).count(),
        busiestOverMean(CPU),
        busiestOverMean("varve_store_cached_bytes"),
        busiestOverMean(fresh),
        total(fresh) / Math.max(1, events));
  }

  Report.Rewriting rewriting(double events) {
    double all = Math.max(1, events);
    String merged = "varve_worker_merge_bytes_total";
    return new Report.Rewriting(
        total("varve_objects_read_bytes_total") / all,
        ofAll(new Series("varve_worker_bytes_written_total", "")) / all,
        ofAll(new Series(merged, "appends")) / all,
        ofAll(new Series(merged, "runs")) / all);
  }

  private double ofAll(Series series) {
    return nodes.stream().mapToDouble(node -> node.values.getOrDefault(series, 0.0)).sum();
  }

  long total(String name) {
    return (long) ofStores(name).sum();
  }

  private double busiestOverMean(String name) {
    var all = ofStores(name).summaryStatistics();
    return all.getSum() == 0 ? 0 : all.getMax() / all.getAverage();
  }

  private DoubleStream ofStores(String name) {
    return nodes.stream()
        .filter(node -> node.role().equals("store") && !node.silent())
        .mapToDouble(node -> node.total(name));
  }
}
