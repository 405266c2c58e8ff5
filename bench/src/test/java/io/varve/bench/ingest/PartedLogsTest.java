package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.KafkaBroker;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The two logs of an unclean election, on a broker and a copy of it. Both have records 0 to 99. The
 * old leader has 100 more, and the new one has 50 others.
 */
class PartedLogsTest extends OnStreams {
  private static final String TOPIC = "parted";

  private static KafkaBroker oldLeader;
  private static KafkaBroker newLeader;

  /** Where {@link #lead} sends new connections. */
  private volatile KafkaBroker found = oldLeader;

  @BeforeAll
  static void partTheLogs(@TempDir Path dir) throws IOException {
    oldLeader = KafkaBroker.start(dir.resolve("old"));
    oldLeader.createTopic(TOPIC, 1);
    fill(oldLeader, 0, 100);
    Path data = dir.resolve("old/data");
    Path copy = Files.createDirectory(dir.resolve("new")).resolve("data");
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(data.relativize(file)));
      }
    }
    fill(oldLeader, 100, 200);
    newLeader = KafkaBroker.start(dir.resolve("new"));
    fill(newLeader, 1_000, 1_050);
  }

  @AfterAll
  static void stopKafka() {
    oldLeader.close();
    newLeader.close();
  }

  @Override
  String brokers() {
    return oldLeader.address();
  }

  @Test
  void aResetReadsNothingTwiceOnceTheOldLogIsBack() {
    readFrom(oldLeader.address());
    awaitCommitted();
    readFrom(newLeader.address());
    awaitError("cut back to offset 100");
    readFrom(oldLeader.address());

    if (varve.send("POST", stream() + "/reset", "{\"partitions\": {\"0\": 100}}").status() == 200) {
      await(
          "the end, or a stop",
          status ->
              status.at("/partitions/0/committed").asLong() == 200
                  || status.path("error").asString("").contains("is stopped"));
    }
    assertThat(ids()).as("each event once").doesNotHaveDuplicates();
  }

  /** The task keeps its connection to the old leader, as it does until it hears of the election. */
  @Test
  void aStreamHasNotCaughtUpWithALogThatEndsBeforeItsOffset() throws IOException {
    try (var bootstrap = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> lead(bootstrap));
      readFrom("127.0.0.1:" + bootstrap.getLocalPort());
      awaitCommitted();
      String check = "/v1/tables/" + name + "/catch-up";
      varve.send("POST", check, "").orThrow();

      found = newLeader;

      assertThat(varve.send("POST", check, "").status())
          .as("the check before a backfill")
          .isNotEqualTo(200);
    }
  }

  private void readFrom(String servers) {
    varve.putStream(name, "s", servers, TOPIC, 1);
  }

  private void awaitCommitted() {
    await("the old log", status -> status.at("/partitions/0/committed").asLong() == 200);
  }

  private void lead(ServerSocket bootstrap) {
    try (Socket client = bootstrap.accept()) {
      Thread.startVirtualThread(() -> lead(bootstrap));
      int port = Integer.parseInt(found.address().replaceFirst(".*:", ""));
      try (var broker = new Socket(InetAddress.getLoopbackAddress(), port)) {
        Thread.startVirtualThread(() -> copy(broker, client));
        copy(client, broker);
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private static void copy(Socket from, Socket to) {
    try {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException _) {
      // One side has hung up.
    }
  }

  private static void fill(KafkaBroker broker, int from, int to) {
    try (Admin admin = broker.admin()) {
      KafkaBroker.awaitLeaders(admin, TOPIC, 1);
    }
    Map<String, Object> config =
        Map.of("bootstrap.servers", broker.address(), "enable.idempotence", false);
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      IntStream.range(from, to)
          .mapToObj(id -> "{\"ts\":1800000000000,\"id\":" + id + "}")
          .map(value -> producer.send(new ProducerRecord<>(TOPIC, value)))
          .toList()
          .forEach(sent -> assertThat(sent).succeedsWithin(PATIENCE));
    }
  }
}
