package io.varve.bench.ops;

import static io.varve.bench.rig.Processes.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

final class WarmRestartTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String ON_COPIES = "Warmed up on [1-9][0-9]* copies";
  private static final String REHEARSAL = " Rehearsal - ";
  private static final int QUERIES = 20;

  @Test
  void nodesWarmUpOnRealQueriesForWhichNobodyIsCharged(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    var shape = new LocalCluster.Shape(1, 1, 1, 2, 0, Map.of("warmUpMillis", "3000"));
    try (LocalCluster cluster = LocalCluster.up(dir, shape)) {
      for (String name : List.of("store-1", "router-2")) {
        assertThat(cluster.logOf(name)).as("in a new cluster").content().contains(REHEARSAL);
      }
      VarveClient client = cluster.client();
      client.putTable(
          "t",
          """
          {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "n", "type": "long"}]}\
          """);
      client.append("t", "{\"ts\": 0, \"n\": 1}");
      for (int n = 0; n < QUERIES; n++) {
        assertThat(client.rows("SELECT COUNT(*) FROM t WHERE n > " + n)).hasSize(1);
      }

      assertThat(restart(cluster, "router-2"))
          .containsPattern(ON_COPIES)
          .containsOnlyOnce(REHEARSAL);
      var restarted = new VarveClient(cluster.node("router-2").http());
      assertThat(restarted.metrics().keySet()).noneMatch(name -> name.contains("table=\"t\""));
      assertThat(restarted.rows("SELECT * FROM sys.queries WHERE \"query\" LIKE 'SELECT COUNT%'"))
          .isEmpty();

      Path saved = cluster.node("store-1").dataDir().resolve("recent-scans");
      await("the store to save its scans", PATIENCE, () -> Files.exists(saved));
      assertThat(restart(cluster, "store-1"))
          .containsPattern(ON_COPIES)
          .containsOnlyOnce(REHEARSAL);
    }
  }

  /** Gives its log once it is ready. */
  private static String restart(LocalCluster cluster, String name) throws IOException {
    cluster.kill(name);
    cluster.start(name);
    var node = new VarveClient(cluster.node(name).http());
    await(name + " to be ready", PATIENCE, () -> node.send("GET", "/health", "").ok());
    return Files.readString(cluster.logOf(name));
  }
}
