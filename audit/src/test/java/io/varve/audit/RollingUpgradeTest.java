package io.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * A short form of the audit's roll, without its load, and with a lock and a history that are older
 * than it.
 */
class RollingUpgradeTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Replicas compare their catalogs often, and each release loads the other's snapshots. */
  private static final LocalCluster.Shape SHAPE =
      new LocalCluster.Shape(
          3,
          1,
          2,
          3,
          1,
          Map.of("warmUpMillis", "0", "meta.digestSeconds", "1", "meta.snapshotBytes", "4096"));

  @Test
  void aClusterGoesForwardBackAndForwardAndIsFinalized(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    try (var cluster =
        LocalCluster.up(
            dir.resolve("cluster"),
            Processes.freePorts(SHAPE.ports()),
            SHAPE,
            List.of("--zones=3"),
            _ -> {})) {
      VarveClient client = cluster.client();
      assertThat(client.status().path("finalized").asBoolean()).isTrue();
      cluster.varve("finalize-upgrade");
      client.putTable(
          "t",
          """
          {"time": {"field": "ts", "format": "iso"}, "columns": [{"name": "n", "type": "long"}]}\
          """);
      client.append("t", row("2020-01-01", 1) + row("2020-01-02", 20));
      String deletion =
          client.replace(
              "DELETE FROM t WHERE __time >= TIMESTAMP '2020-01-01' AND __time < TIMESTAMP '2020-01-02'",
              "a");
      long deleted = client.awaitJob(deletion, PATIENCE).path("commit").asLong();
      String lock =
          "/v1/replaces/"
              + post(
                      client,
                      "/v1/tables/t/replaces",
                      """
                      {"interval": "2020-01-02/P1D", "leaseSeconds": 900}\
                      """)
                  .path("id")
                  .asString();
      var history = new History(new ConcurrentLinkedQueue<>());
      Path next = NextRelease.build(cluster, dir.resolve("next"));
      var roll = new Roll(new Watch(new Cluster(cluster, ""), history), next, () -> () -> null);

      roll.forward();
      client.append("t", row("2020-01-02", 300));
      roll.oneZoneBack();
      roll.forward();
      roll.finish();

      assertThat(history.observations).isNotEmpty().filteredOn(each -> !each.held()).isEmpty();
      client
          .send(
              "POST",
              lock + "/data?part=0",
              VarveClient.NDJSON,
              row("2020-01-02", 4000).getBytes(StandardCharsets.UTF_8))
          .orThrow();
      post(client, lock + "/commit", "{}");
      JsonNode undo = post(client, "/v1/tables/t/undo", "{\"commit\": " + deleted + "}");
      long undone = client.awaitJob(undo.path("job").asString(), PATIENCE).path("commit").asLong();
      assertThat(client.sql("SELECT SUM(n) AS n FROM t", Map.of("minCommit", undone)).body())
          .contains("{\"n\":4301}");
      cluster.varve("verify");
      assertThatThrownBy(() -> cluster.varveOf(LocalCluster.launcher(), "backup"))
          .hasMessageContaining("varve: The cluster's upgrade");
    }
  }

  private static String row(String day, int n) {
    return "{\"ts\": \"%sT00:00:00Z\", \"n\": %d}\n".formatted(day, n);
  }

  private static JsonNode post(VarveClient client, String path, String body) {
    return client.send("POST", path, body).orThrow().json();
  }
}
