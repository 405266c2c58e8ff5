package io.varve.bench.meta;

import static io.varve.known.KnownBug.Needs.LUCK;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.known.KnownBug;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas are stopped and continued by signals, as a CPU quota does it. */
class StarvedReplicasTest {
  @Test
  @KnownBug(id = "K13", failsWith = "stale answers", needs = LUCK)
  void answersAreNotStaleWhileAllReplicasAreShortOfCpu(@TempDir Path dir) throws Exception {
    try (LocalCluster cluster = LocalCluster.up(dir, new LocalCluster.Shape(3, 1, 1, 1, 1))) {
      VarveClient client = cluster.client();
      client.putTable(
          "t",
          """
          {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "id", "type": "long"}]}\
          """);
      client.append("t", "{\"ts\": 0, \"id\": 1}\n");
      String replicas =
          cluster.nodes("meta").stream().map(node -> "" + node.pid()).collect(joining(" "));

      String starve =
          "for i in {1..25}; do kill -STOP $*; sleep 0.4; kill -CONT $*; sleep 0.005; done";

      int stale = 0;
      Process quota =
          Processes.start(
              new ProcessBuilder("bash", "-c", starve, "quota", replicas),
              dir.resolve("quota.log"));
      try {
        while (!quota.waitFor(100, TimeUnit.MILLISECONDS)) {
          stale += client.sql("SELECT COUNT(*) FROM t", Map.of()).orThrow().stale() ? 1 : 0;
        }
      } finally {
        quota.destroyForcibly().waitFor(10, TimeUnit.SECONDS);
        cluster.nodes("meta").forEach(node -> Processes.signal(node.pid(), "CONT"));
      }

      assertThat(stale).as("stale answers").isZero();
    }
  }
}
