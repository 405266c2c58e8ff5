package io.varve.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.StorageLatency;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with only a web identity, on the rig's own STS and S3 Express bucket. */
class ExpressTest {
  @Test
  void itTakesRowsAndIsRestoredWithoutItsDisks(@TempDir Path dir) throws IOException {
    try (Rig rig = new Rig(dir, true, null, new PrintWriter(Writer.nullWriter()))) {
      rig.startS3(StorageLatency.NONE).actAsExpress();
      LocalCluster cluster = rig.startCluster(new LocalCluster.Shape(1, 1, 1, 1, 0));
      Table table = new Table(cluster.client(), "t");
      table.push(0, 0, 100);
      cluster.varve("backup");
      table.push(1, 100, 200);

      for (String name : List.of("meta-1", "store-1")) {
        cluster.kill(name);
        Processes.deleteTree(cluster.node(name).dataDir());
      }
      cluster.varve("restore");
      cluster.resumeAll();

      table.push(2, 200, 300);
      assertThat(table.ids()).isEqualTo(Table.range(0, 300));
      cluster.varve("verify");
    }
  }
}
