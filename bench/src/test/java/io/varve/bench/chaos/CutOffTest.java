package io.varve.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.Rig;
import io.varve.bench.rig.S3Server;
import io.varve.bench.rig.StorageLatency;
import io.varve.bench.rig.Switchboard;
import io.varve.bench.rig.VarveClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Slow object storage, and nodes that are cut off from it or from Kafka. No step has a time limit
 * that a busy machine could miss, and each prints how long it took.
 */
@SuppressWarnings("NullAway.Init") // The test sets them first.
class CutOffTest {
  private static final int PARTITIONS = 2;
  private static final int ROWS = 10;
  private static final LocalCluster.Shape SHAPE = new LocalCluster.Shape(3, 2, 1, 1, 0);

  private LocalCluster cluster;
  private S3Server s3;
  private KafkaBroker kafka;
  private Table pushed;
  private Table streamed;
  private int batches;
  private long records;

  @Test
  void workGoesOnWhereverItCan(@TempDir Path dir) throws IOException {
    Rig rig = new Rig(dir, true, null, new PrintWriter(Writer.nullWriter()));
    try (Switchboard links = rig.switchboard(SHAPE);
        KafkaBroker broker = links.startKafka(dir.resolve("kafka"));
        rig) {
      kafka = broker;
      s3 = rig.startS3(StorageLatency.NONE);
      cluster = rig.startCluster(links);
      pushed = new Table(cluster.client(), "pushed");
      streamed = new Table(cluster.client(), "streamed");
      kafka.createTopic("streamed", PARTITIONS);
      cluster
          .client()
          .putStream("streamed", "s", Switchboard.addressOf(kafka), "streamed", PARTITIONS);
      push();
      stream();

      s3.setLatency(StorageLatency.fixed(Duration.ofMillis(200)));
      aPausedLeaderIsReplaced();
      aLeaderWithoutStorageGivesWay();
      s3.setLatency(StorageLatency.AMAZON);
      aLostMarkIsWrittenAgain();
      aWriterGivesWay("storage", () -> s3.cut("writer-1"), () -> s3.heal(false));
      aWriterWithoutStorageRefusesItsOwnClient();
      aWriterGivesWay("Kafka", () -> links.cutFromKafka("writer-1"), () -> links.heal(false));
      anOutageForAllMovesNothing();
      pushed.awaitIds((long) batches * ROWS, false);
      statusTellsOfRolesThatHaveStopped();
    }
  }

  private void aPausedLeaderIsReplaced() {
    String leader = leader();
    cluster.pause(leader);
    time("a push after the leader paused, at 200 ms a request", this::push);
    cluster.resume(leader);
    awaitHealth();
  }

  private void aLostMarkIsWrittenAgain() {
    s3.loseNext(
        request -> request.verb().equals("PUT") && request.key().startsWith("meta/witness/"));
    // Without a retry, it would be refused after 8 s.
    time(
        "a push whose mark was lost",
        () -> pushed.send(batches, (long) batches * ROWS, (batches + 1L) * ROWS).orThrow());
    batches++;
  }

  private void aLeaderWithoutStorageGivesWay() {
    String leader = leader();
    s3.cut(leader);
    time("a push after the leader lost storage, at 200 ms a request", this::push);
    await("a problem", () -> problem().contains(leader + ": It"));
    assertThat(problem()).contains("object storage").doesNotContain("restore");
    s3.heal(true);
    awaitHealth();
  }

  private void aWriterGivesWay(String what, Runnable cut, Runnable heal) {
    stream();
    cut.run();
    time("streaming after a writer lost " + what, this::stream);
    await("the writer to be reported", () -> problem().contains("writer-1"));
    time(
        "two pushes without it",
        () -> {
          push();
          push();
        });
    heal.run();
    awaitHealth();
  }

  private void aWriterWithoutStorageRefusesItsOwnClient() {
    Table direct = new Table(cluster.client(), "direct");
    VarveClient writer = new VarveClient(cluster.node("writer-2").http());
    Supplier<VarveClient.Reply> send =
        () -> writer.append(direct.name(), "p", 0, VarveClient.NDJSON, Table.rows(0, ROWS, _ -> 0));
    s3.cut("writer-2");
    time(
        "a refusal by a writer that lost storage",
        () -> assertThat(send.get().body()).contains("writer-2 is cut off"));
    s3.heal(false);
    await("its return", () -> send.get().ok());
    awaitHealth();
  }

  private void anOutageForAllMovesNothing() {
    s3.cutAll();
    streamed.produce(kafka, PARTITIONS, records, records + ROWS, _ -> 0);
    records += ROWS;
    assertThat(pushed.send(batches, (long) batches * ROWS, (batches + 1L) * ROWS).status())
        .isEqualTo(503);
    assertThat(problem())
        .contains("Object storage is failing")
        .doesNotContain("writer-1,", "No writer");
    assertThat(cluster.client().status().path("quorum").asBoolean()).isTrue();
    s3.heal(false);
    time("a push after an outage", this::push);
    stream();
  }

  private void statusTellsOfRolesThatHaveStopped() {
    awaitHealth();
    List.of("writer-1", "writer-2", "store-1").forEach(cluster::stop);
    await("both problems", () -> problem().contains("No store") && problem().contains("No writer"));
  }

  private void push() {
    pushed.push(batches, (long) batches * ROWS, (batches + 1L) * ROWS);
    batches++;
  }

  private void stream() {
    streamed.produce(kafka, PARTITIONS, records, records + ROWS, _ -> 0);
    records += ROWS;
    streamed.awaitIds(records, false);
  }

  private String leader() {
    return cluster.client().status().path("leader").asString();
  }

  private String problem() {
    return cluster.client().status().path("problem").asString("");
  }

  private void awaitHealth() {
    await("health", () -> problem().isEmpty());
  }

  private static void await(String what, BooleanSupplier condition) {
    Processes.await(what, Table.PATIENCE, Duration.ofMillis(100), condition);
  }

  private static void time(String what, Runnable step) {
    long start = System.nanoTime();
    step.run();
    System.out.printf("%s: %.1f s%n", what, (System.nanoTime() - start) / 1e9);
  }
}
