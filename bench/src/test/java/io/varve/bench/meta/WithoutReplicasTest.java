package io.varve.bench.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.cluster.metadata.MetaApi;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Commits that only object storage can tell of, since they are in no backup and no live node. */
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
class WithoutReplicasTest {
  private static final List<String> READERS = List.of("router-1", "store-1");
  private static final String ROW = "{\"ts\": 0, \"id\": 1}\n";

  /** Paused readers keep their sessions, and the first backup stays the only one. */
  private static final Map<String, String> SETTINGS =
      Map.of("meta.leaseMillis", "120000", "meta.backupSeconds", "3600", "warmUpMillis", "0");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private LocalCluster cluster;

  @BeforeEach
  void start() {
    cluster = LocalCluster.up(dir, new LocalCluster.Shape(1, 1, 1, 1, 0, SETTINGS));
    cluster.varve("backup");
    cluster
        .client()
        .putTable(
            "t",
            """
            {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "id", "type": "long"}]}\
            """);
    cluster.client().append("t", ROW);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void readersFindTheCommitsThatTheLeaderDiedBeforeTellingThem() throws InterruptedException {
    VarveClient writer = new VarveClient(cluster.node("writer-1").http());
    READERS.forEach(cluster::pause);
    Thread.sleep(MetaApi.POLL_HOLD.multipliedBy(2)); // A paused reader's last poll is answered.
    writer.append("t", ROW);
    cluster.kill("meta-1");
    READERS.forEach(cluster::resume);

    Processes.await(
        "both rows",
        MetaCluster.PATIENCE,
        () -> {
          Reply reply = count();
          return reply.ok() && rowsIn(reply) == 2;
        });
  }

  @Test
  void restartedReadersAnswerFromTheLastCommit() {
    cluster.kill("meta-1");
    READERS.forEach(cluster::kill);
    READERS.forEach(cluster::start);

    Processes.await("an answer", MetaCluster.PATIENCE, () -> count().status() < 500);
    assertThat(rowsIn(count())).isEqualTo(1);
  }

  private Reply count() {
    return cluster.client().sql("SELECT COUNT(*) AS n FROM t", Map.of());
  }

  private static long rowsIn(Reply reply) {
    return reply.orThrow().json().get(0).get("n").asLong();
  }
}
