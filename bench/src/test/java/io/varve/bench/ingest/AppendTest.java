package io.varve.bench.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Appends over HTTP, through a real router and real writers. */
class AppendTest {
  private static final String ID = "{\"name\": \"id\", \"type\": \"long\"}";

  @TempDir private static Path dir;
  private static LocalCluster cluster;
  private static VarveClient router;

  @BeforeAll
  static void start() {
    cluster = LocalCluster.up(dir, new LocalCluster.Shape(1, 2, 1, 1, 1));
    router = cluster.client();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static void putTable(String name, String columns) {
    router.putTable(
        name,
        "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [" + columns + "]}");
  }

  private static Reply append(VarveClient to, String table, long seq, String csv) {
    return to.append(table, "p", seq, VarveClient.CSV, csv.getBytes(UTF_8));
  }

  private static long number(String select) {
    return router.rows(select).get(0).path("n").asLong();
  }

  @Test
  void aBatchSentToEveryNodeCountsOnceAndFillsAColumnJustAdded() {
    putTable("once", ID);
    putTable("once", ID + ", {\"name\": \"added\", \"type\": \"long\"}");
    List<LocalCluster.Node> writers = cluster.nodes("writer");
    List<VarveClient> nodes =
        List.of(
            new VarveClient(writers.get(0).http()), new VarveClient(writers.get(1).http()), router);
    assertThat(nodes)
        .map(node ->
            append(node, "once", 0, "ts,added\n1,7\n")
                .orThrow()
                .json()
                .path("duplicate")
                .asBoolean())
        .containsExactly(false, true, true);
    assertThat(number("SELECT SUM(added) AS n FROM once")).isEqualTo(7);
  }

  @Test
  void refusalsHaveTheirStatusAndNameTheCause() {
    putTable("refusing", ID);
    assertRefused(append(router, "absent", 0, "ts\n1\n"), 404, "absent");
    assertRefused(append(router, "refusing", 3, "ts\n1\n"), 409, "expected seq is 0");
    assertRefused(append(router, "refusing", 0, "ts,id\n1,2\n1,x\n"), 400, "line 3: column 'id'");
    String path = "/v1/tables/refusing/append";
    assertRefused(router.send("POST", path + "?producer=p", "{}"), 400, "seq");
    assertRefused(router.send("POST", path, "text/plain", new byte[1]), 400, "Content-Type");
    assertThat(number("SELECT COUNT(*) AS n FROM refusing")).isZero();
  }

  private static void assertRefused(Reply reply, int status, String cause) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(status);
    assertThat(reply.body()).contains(cause);
  }

  @Test
  void aFrozenWriterFailsNoAppend() {
    putTable("frozen", ID);
    cluster.pause(cluster.nodes("writer").getFirst().name());
    try {
      for (int seq = 0; seq < 4; seq++) {
        router.append("frozen", "{\"ts\":1}");
        router.append("frozen", "{\"ts\":1}");
        append(router, "frozen", seq, "ts\n1\n").orThrow();
      }
    } finally {
      cluster.nodes().forEach(node -> cluster.resume(node.name()));
    }
    assertThat(number("SELECT COUNT(*) AS n FROM frozen")).isEqualTo(12);
  }
}
