package io.varve.bench.frozen;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a folder whose replica died under 0.2.0, because a refusal and a job's error were cut
 * inside an emoji. The table's second row came after the last backup, and between those two
 * commands.
 */
class UnencodableClusterTest {
  @ParameterizedTest(name = "restored: {0}")
  @ValueSource(booleans = {false, true})
  void startsWithEveryCommit(boolean restored, @TempDir Path dir) throws IOException {
    Path frozen = Path.of("src/test/frozen/0.2.0-unencodable");
    try (LocalCluster cluster = FrozenFolder.thaw(frozen, dir.toRealPath().resolve("cluster"))) {
      if (restored) {
        Processes.deleteTree(cluster.dir().resolve("meta-1"));
        cluster.varve("restore");
      }
      List.of("meta-1", "store-1", "writer-1", "router-1").forEach(cluster::start);
      VarveClient varve = cluster.client();

      assertThat(varve.rows("SELECT rule FROM rules")).hasSize(2);
      assertThat(varve.get("/v1/jobs").at("/jobs/0/error").asString()).endsWith("x\ufffd");
      cluster.varve("backup");
      cluster.varve("verify");
    }
  }
}
