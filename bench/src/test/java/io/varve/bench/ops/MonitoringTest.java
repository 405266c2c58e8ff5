package io.varve.bench.ops;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of a real cluster: first a healthy one, then one that loses a node. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir private static Path dir;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() {
    cluster = LocalCluster.up(dir.resolve("varve"), new LocalCluster.Shape(3, 1, 1, 2, 1));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static String scrapeAll() {
    return cluster.nodes().stream()
        .map(node -> new VarveClient(node.http()).send("GET", "/metrics", "").orThrow().body())
        .collect(joining());
  }

  @Test
  @Order(1)
  void aHealthyStartWarnsOfNothing() throws IOException {
    for (LocalCluster.Node node : cluster.nodes()) {
      assertThat(Files.readString(cluster.dir().resolve("logs/" + node.name() + ".log")))
          .contains("is listening")
          .doesNotContain("WARN", "ERROR");
    }
  }

  @Test
  @Order(2)
  void theAlertsAndTheManualNameOnlyMetricsThatNodesExport() throws IOException {
    String text =
        Files.readString(Path.of("../monitoring/alerts.yml"))
            + Files.readString(Path.of("../monitoring/dashboard.json"))
            + Files.readString(Path.of("../docs/operations/monitoring.md"))
            + Files.readString(Path.of("../docs/operations/runbooks.md"));
    List<String> names =
        Pattern.compile("varve_[a-z_]+").matcher(text).results().map(MatchResult::group).toList();
    VarveClient varve = cluster.client();
    try (KafkaBroker kafka = KafkaBroker.start(dir.resolve("kafka"))) {
      kafka.createTopic("t", 1);
      varve.putTable(
          "t",
          "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [{\"name\": \"n\", \"type\": \"long\"}]}");
      varve.putStream("t", "s", kafka.address(), "t", 1);
      varve.append("t", "{\"ts\": 1}");
      assertThat(
              varve.send("POST", "/v1/tables/t/append", VarveClient.NDJSON, new byte[] {'x'}).ok())
          .isFalse();
      assertThat(varve.sql("SELECT", Map.of()).ok()).isFalse();
      varve.sql("SELECT COUNT(*) FROM t", Map.of()).orThrow();
      Processes.await(
          "the stream's task", PATIENCE, () -> scrapeAll().contains("varve_stream_lag"));
      String exported = scrapeAll();
      assertThat(exported).contains("varve_query_seconds_count{table=\"t\"} 1");
      assertThat(names)
          .isNotEmpty()
          .allSatisfy(name ->
              assertThat(
                      Pattern.compile("(?m)^" + name + "(_bucket)?[{ ]").matcher(exported).find())
                  .as(name)
                  .isTrue());
    }
    Processes.await(
        "a stuck stream", PATIENCE, () -> scrapeAll().contains("varve_streams_stuck 1.0"));
  }

  @Test
  void theAlertsFireWhenTheyShould() {
    String promtool = Programs.require("promtool").toString();
    Processes.run(
        new ProcessBuilder(promtool, "test", "rules", "../monitoring/alerts-test.yml"),
        dir.resolve("promtool.log"),
        PATIENCE);
  }

  @Test
  void theDashboardsQueriesAreValid() throws IOException {
    List<Map<String, String>> rules =
        Mappers.JSON
            .readTree(Path.of("../monitoring/dashboard.json"))
            .findValuesAsString("expr")
            .stream()
            .map(
                query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
            .toList();
    Path file = dir.resolve("panels.yml");
    Mappers.JSON.writeValue(
        file, Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));

    Path log = dir.resolve("panels.log");
    Processes.run(
        new ProcessBuilder(
            Programs.require("promtool").toString(),
            "check",
            "rules",
            "--lint=none",
            file.toString()),
        log,
        PATIENCE);
    assertThat(rules).hasSizeGreaterThan(15);
    assertThat(Files.readString(log)).contains(rules.size() + " rules found");
  }

  @Test
  void aRouterThatNeverSawANodeAliveShowsItDeadUntilItIsDeleted() {
    VarveClient first = cluster.client();
    VarveClient late = new VarveClient(cluster.node("router-2").http());
    cluster.kill("router-2");
    cluster.kill("worker-1");
    Processes.await(
        "both to be missed", PATIENCE, () -> dead(first).equals(List.of("router-2", "worker-1")));
    cluster.start("router-2");
    Processes.await("router-2 to serve", PATIENCE, () -> late.send("GET", "/health", "").ok());
    Processes.await(
        "only the worker to be dead", PATIENCE, () -> dead(late).equals(List.of("worker-1")));

    late.send("DELETE", "/v1/nodes/worker-1", "").orThrow();
    assertThat(dead(first)).isEmpty();
    assertThat(late.send("DELETE", "/v1/nodes/store-1", "").status()).isEqualTo(404);
    cluster.start("worker-1");
  }

  private static List<String> dead(VarveClient router) {
    return router
        .status()
        .path("nodes")
        .valueStream()
        .filter(node -> !node.path("alive").asBoolean())
        .map(node -> node.path("name").asString())
        .toList();
  }
}
