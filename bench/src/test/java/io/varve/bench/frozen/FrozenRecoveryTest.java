package io.varve.bench.frozen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each release's cluster comes back after it has lost files. */
class FrozenRecoveryTest extends OnFrozenClusters {
  @Test
  void replaysItsWholeLogWithoutTheSnapshot() throws IOException {
    List<Path> snapshots = FrozenFolder.snapshots(cluster.dir());
    assertThat(snapshots).hasSize(1);
    Files.delete(snapshots.getFirst());

    VarveClient varve = startWithoutWorker();

    assertAnswers(varve, ALL);
  }

  @Test
  void restoresItsBackupWithoutTheReplicasDisk() {
    Processes.deleteTree(cluster.dir().resolve("meta-1"));

    if (isFirst()) {
      // That release kept no log in object storage.
      assertThatThrownBy(() -> cluster.varve("restore")).hasMessageContaining("Lost: commits");
      cluster.varve("restore", "--accept-loss");
    } else {
      cluster.varve("restore");
    }
    VarveClient varve = startWithoutWorker();

    List<Visit> expected = isFirst() ? BACKED_UP : ALL;
    assertThat(dir.resolve("cluster.log"))
        .content()
        .contains("Table visits: " + expected.size() + " rows", "from seq " + (isFirst() ? 6 : 7));
    assertAnswers(varve, expected);
  }
}
