package io.varve.bench.meta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What users of a whole cluster see when metadata loses its quorum, or all its disks. */
@SuppressWarnings("NullAway.Init") // JUnit sets the folder.
class WholeClusterTest {
  private static final List<String> REPLICAS = List.of("meta-1", "meta-2", "meta-3");
  private static final int ROWS_A_BATCH = 100;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private LocalCluster cluster;
  private VarveClient client;

  @BeforeEach
  void start() {
    cluster = LocalCluster.up(dir, new LocalCluster.Shape(3, 1, 2, 1, 1));
    client = cluster.client();
    client.putTable(
        "t",
        """
        {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["id"],
         "columns": [{"name": "id", "type": "long"}, {"name": "amount", "type": "long"}]}\
        """);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private Reply send(int seq, long amount) {
    String rows =
        IntStream.range(0, ROWS_A_BATCH)
            .mapToObj(id -> "{\"ts\": 0, \"id\": %d, \"amount\": %d}\n".formatted(id, amount))
            .collect(joining());
    return client.append("t", "p", seq, VarveClient.NDJSON, rows.getBytes(UTF_8));
  }

  private void push(int seq, long amount) {
    Processes.await("batch " + seq, MetaCluster.PATIENCE, () -> send(seq, amount).status() == 200);
  }

  /** The sum of the amounts of all batches. */
  private long total() {
    return totalIn(query());
  }

  private Reply query() {
    return client.sql("SELECT SUM(amount) AS total FROM t", Map.of());
  }

  private static long totalIn(Reply reply) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return Mappers.JSON.readTree(reply.body()).get(0).get("total").asLong() / ROWS_A_BATCH;
  }

  @Test
  void withoutQuorumWritesGet503AndARestartedRouterAndStoreAnswerInFull() {
    push(0, 1);
    push(1, 10);
    String leader = client.status().get("leader").asString();
    REPLICAS.stream().filter(name -> !name.equals(leader)).forEach(cluster::kill);

    assertThat(send(2, 100).status()).isEqualTo(503);
    assertThat(client.status().get("quorum").asBoolean()).isFalse();
    for (String name : List.of("router-1", "store-1")) {
      cluster.kill(name);
      cluster.start(name);
    }
    Processes.await("the router", MetaCluster.PATIENCE, () -> query().status() == 200);
    Reply stale = query();
    assertThat(totalIn(stale)).isEqualTo(11);
    assertThat(stale.headers().firstValue("X-Varve-Stale")).contains("true");

    cluster.resumeAll();
    push(2, 100);
    assertThat(total()).isEqualTo(111);
  }

  @Test
  void afterARestoreWarmStoresServeNothingOfTheLostHistory() {
    push(0, 1);
    cluster.varve("backup");
    push(1, 10);
    assertThat(total()).isEqualTo(11);

    REPLICAS.forEach(cluster::kill);
    REPLICAS.forEach(name -> Processes.deleteTree(cluster.node(name).dataDir()));
    cluster.varve("restore");
    cluster.resumeAll();
    Processes.await("the router to notice", MetaCluster.PATIENCE, () -> total() == 1);

    push(1, 500); // Other rows in the lost batch's place, so that a reused name would show.
    assertThat(total()).isEqualTo(501);
    cluster.varve("verify");
    Processes.deleteTree(cluster.objects().resolve("data"));
    assertThatThrownBy(() -> cluster.varve("verify")).hasMessageContaining("is missing");
  }
}
