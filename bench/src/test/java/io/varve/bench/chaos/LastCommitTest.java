package io.varve.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.Switchboard;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store answers from what it holds only if its router is at the same commit. */
class LastCommitTest {
  private static final String COMMIT = "varve_timeline_commit";

  @ParameterizedTest
  @ValueSource(strings = {"router-1", "store-1"})
  void aNodeThatMissedTheLastCommitGetsItFromItsPeers(
      String behind, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    Rig rig = new Rig(dir, true, null, new PrintWriter(Writer.nullWriter()));
    try (Switchboard links = rig.switchboard(new LocalCluster.Shape(1, 1, 1, 1, 0));
        rig) {
      LocalCluster cluster = rig.startCluster(links);

      Table table = new Table(cluster.client(), "t");
      links.cut("meta-1", behind, Switchboard.Cut.BYTES_ONE_WAY);
      byte[] rows = Table.rows(0, 10, _ -> 0);
      long commit =
          new VarveClient(cluster.node("writer-1").http(), Duration.ofSeconds(15))
              .append("t", "p", 0, "application/x-ndjson", rows)
              .orThrow()
              .json()
              .path("commit")
              .asLong();
      String ahead = behind.equals("store-1") ? "router-1" : "store-1";
      Processes.await("the commit", Table.PATIENCE, () -> commitOf(cluster.node(ahead)) >= commit);
      assertThat(commitOf(cluster.node(behind))).isLessThan(commit);

      cluster.kill("meta-1");

      Processes.await(
          "one commit",
          Duration.ofSeconds(30),
          () -> commitOf(cluster.node(behind)) == commitOf(cluster.node(ahead)));
      table.awaitIds(10, true);
    }
  }

  @Test
  void aRouterThatIsCutOffAcknowledgesOnlyWritesThatItsQueriesSee(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
    Rig rig = new Rig(dir, true, null, new PrintWriter(Writer.nullWriter()));
    try (Switchboard links = rig.switchboard(new LocalCluster.Shape(1, 1, 1, 1, 0));
        rig) {
      LocalCluster cluster = rig.startCluster(links);
      Table table = new Table(cluster.client(), "t");
      IntFunction<Reply> push =
          seq ->
              table
                  .varve()
                  .append("t", "p", seq, VarveClient.NDJSON, Table.rows(seq, seq + 1, _ -> 0));
      links.cut("meta-1", "router-1", Switchboard.Cut.BOTH_WAYS);

      for (int seq = 0; seq < 5; seq++) {
        push.apply(seq).orThrow();
        assertThat(Table.idsIn(table.varve().sql("SELECT id FROM t", Map.of()))).hasSize(seq + 1);
      }
      assertThat(table.varve().sql("SELECT id FROM t", Map.of()).stale()).isTrue();

      links.cut("store-1", "router-1", Switchboard.Cut.BOTH_WAYS);
      Reply unseen = push.apply(5);
      assertThat(unseen.status()).isEqualTo(503);
      assertThat(unseen.body()).contains("cannot see it yet");

      links.heal(true);
      Processes.await("the batch", Table.PATIENCE, () -> push.apply(5).ok());
      table.awaitIds(6, true);
    }
  }

  private static long commitOf(LocalCluster.Node node) {
    return new VarveClient(node.http()).metrics().getOrDefault(COMMIT, -1L);
  }
}
