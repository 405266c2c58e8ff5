package io.varve.bench.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.bench.load.RunClock;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.LocalCluster.Node;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Looks at a cluster as its operator would, and waits for it to be well. */
final class Watch {
  /** A table of its own for appends that only test whether commits are possible. */
  static final String CANARY = "/v1/tables/canary";

  static final Duration RECOVERY_LIMIT = Duration.ofSeconds(60);
  private static final Duration HANDOVER_LIMIT = Duration.ofSeconds(10);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration GAP = Duration.ofMillis(100);

  private final LocalCluster cluster;
  private final RunClock clock;
  private final Violations violations;

  Watch(LocalCluster cluster, RunClock clock, Violations violations) {
    this.cluster = cluster;
    this.clock = clock;
    this.violations = violations;
  }

  void createCanary() {
    String spec =
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "n", "type": "long"}]}\
        """;
    cluster.client().send("PUT", CANARY, spec).orThrow();
  }

  List<String> names() {
    return cluster.nodes().stream().map(Node::name).toList();
  }

  List<String> names(String role) {
    return cluster.nodes(role).stream().map(Node::name).toList();
  }

  List<String> replicasLeaderFirst() {
    String leader = cluster.client().status().path("leader").asString("");
    return names("meta").stream()
        .sorted(Comparator.comparing(name -> !name.equals(leader)))
        .toList();
  }

  VarveClient client(String node) {
    return new VarveClient(cluster.node(node).http(), TIMEOUT);
  }

  Reply appendCanary(String node) {
    byte[] row = "{\"ts\": 0, \"n\": 1}".getBytes(UTF_8);
    return client(node).send("POST", CANARY + "/append", VarveClient.NDJSON, row);
  }

  Reply count(String router, String table, Map<String, ?> context) {
    return client(router).sql("SELECT COUNT(*) AS n FROM " + table, context);
  }

  static long rows(Reply count) {
    return count.json().path(0).path("n").asLong(0);
  }

  /** A node's gauge, or -1 if it has none of that name. */
  long gauge(String node, String name) {
    return client(node).metrics().getOrDefault(name, -1L);
  }

  void expectCommits(String when) {
    expect(
        Promise.RESUMES,
        "commits " + when,
        RECOVERY_LIMIT,
        () -> errorOf(appendCanary(names("writer").getFirst())));
  }

  /** Pushes through every router must be committed while a node is cut off from object storage. */
  void expectCommitsWithout(String node) {
    for (String router : names("router")) {
      expect(
          Promise.RESUMES,
          "commits through " + router + " without " + node,
          HANDOVER_LIMIT,
          () -> errorOf(appendCanary(router)));
    }
  }

  /** Waits until every node is well and each stream has committed all that it was sent so far. */
  boolean expectHealth(List<Traffic> traffic) {
    List<Integer> sent = traffic.stream().map(it -> it.load().ledger().sent()).toList();
    return expect(
        Promise.RESUMES,
        "health",
        RECOVERY_LIMIT,
        () -> {
          for (int i = 0; i < traffic.size(); i++) {
            if (traffic.get(i).load().ledger().committed().latest() < sent.get(i)) {
              return traffic.get(i).table() + " is not committed up to date";
            }
          }
          return ailment(traffic);
        });
  }

  /** Polls until there is no complaint, or notes the last one as a violation. */
  boolean expect(Promise promise, String what, Duration limit, Supplier<@Nullable String> test) {
    long deadline = clock.now() + limit.toNanos();
    for (String complaint; (complaint = complaintOf(test)) != null; ) {
      if (clock.now() > deadline || !clock.sleep(GAP)) {
        violations.add(
            promise,
            clock.now(),
            "waited %d s for %s: %s".formatted(limit.toSeconds(), what, complaint));
        return false;
      }
    }
    return true;
  }

  static @Nullable String errorOf(Reply reply) {
    return reply.ok() ? null : reply.status() + " " + reply.body();
  }

  private static @Nullable String complaintOf(Supplier<@Nullable String> test) {
    try {
      return test.get();
    } catch (UncheckedIOException e) {
      return e.getMessage();
    }
  }

  private @Nullable String ailment(List<Traffic> traffic) {
    for (String node : names()) {
      if (!client(node).send("GET", "/health", "").ok()) {
        return node + " is not ready";
      }
    }
    for (String router : names("router")) {
      JsonNode status = client(router).status();
      Stream<JsonNode> alive =
          status.path("nodes").valueStream().filter(node -> node.path("alive").asBoolean());
      if (status.has("problem") || alive.count() < names().size()) {
        return router + " reports " + status;
      }
      for (Traffic each : traffic) {
        Reply reply = count(router, each.table(), Map.of());
        if (!reply.ok() || reply.stale() || reply.partial()) {
          return router + " answers " + reply.headers().map() + " " + reply.body();
        }
      }
    }
    return null;
  }
}
