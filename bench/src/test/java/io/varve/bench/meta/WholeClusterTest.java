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
import io.varve.cli.Main;
import io.varve.meta.recovery.History;
import io.varve.objects.ObjectStores;
import io.varve.timeline.catalog.CatalogImage;
import io.varve.timeline.catalog.NeededFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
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
  private static final String TOTAL = "SELECT SUM(amount) AS total FROM t";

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
    return client.sql(TOTAL, Map.of());
  }

  private static long totalIn(Reply reply) {
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return Mappers.JSON.readTree(reply.body()).get(0).get("total").asLong() / ROWS_A_BATCH;
  }

  @Test
  void withoutQuorumWritesGet503AndARestartedRouterAndStoreAnswerInFull() throws SQLException {
    push(0, 1);
    client.send("PUT", "/v1/snapshots/first", "").orThrow();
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
    assertThat(totalIn(client.sql(TOTAL, Map.of("snapshot", "first")))).isEqualTo(1);
    assertThat(client.sql(TOTAL, Map.of("snapshot", "other")).status()).isEqualTo(404);
    assertThat(catalogOverJdbc(false)).isEqualTo("stale");
    assertThatThrownBy(() -> catalogOverJdbc(true)).hasMessageContaining("recent commits");

    cluster.resumeAll();
    push(2, 100);
    assertThat(total()).isEqualTo(111);
    assertThat(catalogOverJdbc(true)).isNull();
  }

  private String catalogOverJdbc(boolean refuseStale) throws SQLException {
    String url = "jdbc:avatica:remote:url=" + client.base() + "/druid/v2/sql/avatica/";
    Properties settings = new Properties();
    settings.setProperty("refuseStale", String.valueOf(refuseStale));
    try (Connection connection = DriverManager.getConnection(url, settings)) {
      return connection
          .prepareStatement("SELECT COUNT(*) FROM t")
          .executeQuery()
          .getMetaData()
          .getCatalogName(1);
    }
  }

  @Test
  void aNodeOnOtherStorageRefusesToJoinAndSaysWhy(@TempDir Path elsewhere) throws Exception {
    push(0, 1);
    Path copy = Files.createDirectories(elsewhere.resolve("copy/meta")).getParent();
    Files.copy(cluster.objects().resolve("meta/cluster-id"), copy.resolve("meta/cluster-id"));
    Path foreign = Files.createDirectories(elsewhere.resolve("foreign/meta")).getParent();
    Files.writeString(foreign.resolve("meta/cluster-id"), UUID.randomUUID().toString());
    Path mistyped = elsewhere.resolve("mistyped");
    cluster.kill("meta-3");

    assertThat(refusalOf("writer", elsewhere.resolve("w"), mistyped))
        .contains("holds no cluster's id");
    assertThat(mistyped).doesNotExist();
    assertThat(refusalOf("worker", elsewhere.resolve("w"), copy)).contains("is only a copy");
    assertThat(refusalOf("meta", cluster.node("meta-3").dataDir(), foreign))
        .contains("belongs to cluster");
    assertThat(refusalOf("meta", elsewhere.resolve("m"), mistyped))
        .contains("holds no cluster's id");
    Path halfMoved = Files.createDirectories(elsewhere.resolve("half/data")).getParent();
    Files.createFile(halfMoved.resolve("data/1-1"));
    String alone = "meta-3=" + cluster.node("meta-3").http().getAuthority();
    assertThat(refusalOf("meta", elsewhere.resolve("founder"), halfMoved, alone))
        .contains("no metadata");

    cluster.start("meta-3");
    push(1, 10);
    assertThat(total()).isEqualTo(11);

    Path id = cluster.objects().resolve("meta/cluster-id");
    String own = Files.readString(id).strip();
    cluster.varve("backup");
    REPLICAS.forEach(cluster::kill);

    Files.writeString(id, UUID.randomUUID().toString());
    assertThatThrownBy(() -> cluster.varve("restore", "--force"))
        .hasMessageContaining("is of cluster " + own);
  }

  @Test
  void aReplicaWhoseCopyOfTheIdLooksLikeAnothersCatchesUp() throws Exception {
    push(0, 1);
    Path file = cluster.node("meta-3").dataDir().resolve("cluster-id");
    Processes.await("its copy", MetaCluster.PATIENCE, () -> Files.exists(file));
    cluster.kill("meta-3");
    String sound = Files.readString(file);
    Files.writeString(file, (sound.startsWith("0") ? "1" : "0") + sound.substring(1));

    cluster.start("meta-3");
    cluster.kill("meta-2");

    push(1, 10);
    assertThat(total()).isEqualTo(11);
  }

  /** Runs a node in the place of meta-3, and returns its output once it has exited with 1. */
  private String refusalOf(String role, Path dataDir, Path objects) throws Exception {
    String replicas =
        cluster.nodes("meta").stream()
            .map(node -> node.name() + "=" + node.http().getAuthority())
            .collect(joining(","));
    return refusalOf(role, dataDir, objects, replicas);
  }

  private String refusalOf(String role, Path dataDir, Path objects, String replicas)
      throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "node",
                "--role=" + role,
                "--meta=" + replicas,
                "--port=" + cluster.node("meta-3").http().getPort(),
                "--data-dir=" + dataDir,
                "--objects=" + objects,
                "--set=warmUpMillis=0")
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(node.waitFor(MetaCluster.PATIENCE)).isTrue();
      assertThat(node.exitValue()).isEqualTo(1);
      return new String(node.getInputStream().readAllBytes(), UTF_8);
    } finally {
      node.destroyForcibly();
    }
  }

  @Test
  void aPlainCopyIsVerifiedAndRestoredWithoutItsOriginal(@TempDir Path standby) throws Exception {
    push(0, 1);
    cluster.varve("backup");
    REPLICAS.forEach(cluster::pause);
    Path copy = standby.resolve("objects");
    new ProcessBuilder("cp", "-r", cluster.objects().toString(), copy.toString()).start().waitFor();
    REPLICAS.forEach(cluster::resume);
    push(1, 10);
    String config =
        "{\"meta\": {\"meta-1\": \"127.0.0.1:%d\"}, \"objects\": \"%s\"}"
            .formatted(Processes.freePorts(2), copy);
    String own = "--config=" + Files.writeString(standby.resolve("node.json"), config);

    cluster.varve("verify", own); // It fails if it finds a fault.
    cluster.varve("restore", own, "--force");

    try (LocalCluster second = LocalCluster.up(standby, new LocalCluster.Shape(1, 0, 1, 1, 0))) {
      assertThat(totalIn(second.client().sql(TOTAL, Map.of()))).isEqualTo(1);
      assertThat(second.client().status().toString())
          .doesNotContain(cluster.node("store-2").http().getAuthority());
    }
    assertThat(total()).isEqualTo(11);
  }

  @Test
  void aRestoreTakesNoSilenceForPermission(@TempDir Path drill) throws IOException {
    push(0, 1);
    cluster.varve("backup");
    push(1, 10);
    String config =
        "{\"meta\": {\"meta-1\": \"127.0.0.1:%d\"}, \"objects\": \"%s\"}"
            .formatted(Processes.freePorts(2), cluster.objects());
    String deaf = "--config=" + Files.writeString(drill.resolve("node.json"), config);

    assertThatThrownBy(() -> cluster.varve("restore", deaf))
        .hasMessageContaining("A cluster is running");
    cluster.varve("restore", deaf, "--to=" + drill.resolve("objects"));
    REPLICAS.forEach(cluster::kill);
    assertThatThrownBy(() -> cluster.varve("restore"))
        .hasMessageContaining("meta-1 may hold every acknowledged commit");
    cluster.resumeAll();
    push(2, 100);
    assertThat(total()).isEqualTo(111);

    try (LocalCluster copy = LocalCluster.up(drill, new LocalCluster.Shape(1, 0, 1, 1, 0))) {
      assertThat(totalIn(copy.client().sql("SELECT SUM(amount) AS total FROM t", Map.of())))
          .isEqualTo(11);
    }
  }

  @Test
  void anUndoPutsALostFileInPlaceOfAReadableOneOnlyIfAsked() throws IOException {
    push(0, 1);
    String job = client.replace("UPDATE t SET amount = 5 WHERE amount = 1", "correction");
    long commit = client.awaitJob(job, MetaCluster.PATIENCE).path("commit").asLong();
    CatalogImage latest = History.read(ObjectStores.open(cluster.objects().toString())).latest();
    Files.delete(
        cluster
            .objects()
            .resolve(NeededFile.byUndoIn(latest, "t", commit).getFirst().file().key()));

    Reply undo = client.send("POST", "/v1/tables/t/undo", "{\"commit\": " + commit + "}");

    assertThat(undo.status()).as(undo.body()).isEqualTo(409);
    assertThat(total()).isEqualTo(5);
    assertThatThrownBy(() -> cluster.varve("verify")).hasMessageContaining("the undo of commit");

    client.append("t", "{\"ts\": 3600000, \"id\": 1, \"amount\": 700}");
    String accepted = "{\"commit\": " + commit + ", \"acceptLoss\": true}";
    assertThat(client.send("POST", "/v1/tables/t/undo", accepted).orThrow().body())
        .contains("lacks 1");
    String drop =
        "{\"commit\": " + client.send("DELETE", "/v1/tables/t", "").json().path("commit") + "}";
    assertThat(client.send("POST", "/v1/tables/t/undo", drop).orThrow().body()).contains("lacks 1");
    String wholeHour =
        "SELECT SUM(amount) AS total FROM t WHERE __time >= MILLIS_TO_TIMESTAMP(3600000)";
    assertThat(totalIn(client.sql(wholeHour, Map.of()))).isEqualTo(7);
  }

  @Test
  void aCopyAtTheStoragesPathTakesNoUploadAndARemovedFolderForThemIsMadeAgain() throws Exception {
    push(0, 1);
    Path objects = cluster.objects();
    Path copy = dir.resolve("copy");
    new ProcessBuilder("cp", "-a", objects.toString(), copy.toString()).start().waitFor();
    push(1, 10);

    Path away = Files.move(objects, dir.resolve("away"));
    Files.move(copy, objects);
    assertThat(send(2, 100).status()).isEqualTo(503);
    Files.move(objects, copy);
    Files.move(away, objects);
    push(2, 100);

    Files.move(objects.resolve("meta/probes"), dir.resolve("probes")); // They last ten minutes.
    Files.move(objects.resolve(".uploads"), dir.resolve("uploads"));
    push(3, 1000);
    assertThat(total()).isEqualTo(1111);
    cluster.varve("verify");
  }

  @Test
  void afterARestoreWarmStoresServeNothingOfTheLostHistory() {
    push(0, 1);
    cluster.varve("backup");
    push(1, 10);
    assertThat(total()).isEqualTo(11);

    REPLICAS.forEach(cluster::kill);
    REPLICAS.forEach(name -> Processes.deleteTree(cluster.node(name).dataDir()));
    cluster.varve("restore", "--force");
    cluster.resumeAll();
    Processes.await("the router to notice", MetaCluster.PATIENCE, () -> total() == 1);

    push(1, 500); // Other rows in the lost batch's place, so that a reused name would show.
    assertThat(total()).isEqualTo(501);
    cluster.varve("verify");
    Processes.deleteTree(cluster.objects().resolve("data"));
    assertThatThrownBy(() -> cluster.varve("verify")).hasMessageContaining("is missing");
  }
}
