package io.varve.bench.ingest;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A stream of one real broker, whose connections are slow, lag, or come to lead to another log. */
class KafkaConnectionTest extends OnStreams {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int BYTES_A_TURN = 2_000;
  private static final Duration TURN = Duration.ofMillis(50);

  @TempDir private static Path dir;
  private static int port;
  private static KafkaBroker kafka;

  @BeforeAll
  static void startKafka() {
    port = Processes.freePorts(4);
    // Those who come in by the third port are told to go on by the fourth, which is a proxy's.
    String listeners =
        """
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d,SLOW://127.0.0.1:%3$d
        advertised.listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d,SLOW://127.0.0.1:%4$d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SLOW:PLAINTEXT
        """
            .formatted(port, port + 1, port + 2, port + 3);
    kafka = KafkaBroker.start(dir, port, listeners);
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @BeforeEach
  void createTopic() {
    kafka.createTopic(name, 1);
  }

  @Override
  String brokers() {
    return kafka.address();
  }

  @Test
  void aFetchMayTakeLongerThanAnyTimeoutWhileItsBytesKeepComing() throws IOException {
    produce(0, 12_000);
    try (ServerSocket proxy = new ServerSocket(port + 3, 50, LOOPBACK)) {
      Thread.startVirtualThread(() -> serveSlowly(proxy));
      startStream(
          Map.of("bootstrap.servers", "127.0.0.1:" + (port + 3), "request.timeout.ms", "5000"));
      awaitExactRows();
    }
  }

  @Test
  void aLogThatHasRegrownUnderTheSameEpochIsNoticed() throws IOException {
    String other = name + "-other";
    kafka.createTopic(other, 1);
    try (Producer<String, String> producer = producer(Map.of())) {
      for (int offset = 0; offset < 300; offset++) {
        var _ = producer.send(new ProducerRecord<>(other, "{\"ts\":1800000000000,\"id\":-1}"));
      }
    }
    startStream();
    produce(0, 200);
    awaitExactRows();
    kafka.kill();
    Files.copy(logOf(other), logOf(name), REPLACE_EXISTING);
    kafka.restart();
    awaitError("cut back to offset 199 or earlier");
    assertThat(ids()).isEqualTo(expected);
  }

  /** The new log has offsets 0 to 99 and 200, as if compaction had taken the others. */
  @Test
  void soIsOneThatLacksTheLastOffsetReadByTheNextTask() throws IOException {
    startStream();
    produce(0, 200);
    awaitExactRows();
    varve.send("DELETE", stream(), "").orThrow();

    String other = name + "-other";
    kafka.createTopic(other, 1);
    long last = 0;
    try (Producer<String, String> producer = producer(Map.of("enable.idempotence", false))) {
      for (int offset = 0; offset <= 100; offset++) {
        last = Files.size(logOf(other));
        assertThat(producer.send(new ProducerRecord<>(other, "{}"))).succeedsWithin(PATIENCE);
      }
    }
    kafka.kill();
    Files.copy(logOf(other), logOf(name), REPLACE_EXISTING);
    try (FileChannel log = FileChannel.open(logOf(name), WRITE)) {
      log.write(ByteBuffer.allocate(Long.BYTES).putLong(0, 200), last);
    }
    kafka.restart();

    startStream();
    awaitError("offset 0 now holds a record that was never read");
  }

  /** A batch's first offset ends with its byte 7, and its format's version is byte 16. */
  @ParameterizedTest
  @CsvSource({"7, is stopped", "16, offset 1"})
  void aDamagedHeaderHoldsUpItsPartitionAlone(int zeroed, String error) throws Exception {
    try (Admin admin = kafka.admin()) {
      admin.createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all().get();
      KafkaBroker.awaitLeaders(admin, name, 2);
    }
    produce(0, 1);
    long second = Files.size(logOf(name));
    try (Producer<String, String> producer = producer(Map.of())) {
      send(producer, 0, 1);
      send(producer, 0, 1);
    }
    try (FileChannel log = FileChannel.open(logOf(name), WRITE)) {
      log.write(ByteBuffer.allocate(1), second + zeroed);
    }
    startStream(Map.of("bootstrap.servers", brokers()));
    awaitError(error);
    produce(1, 5);

    JsonNode status = await("the other", now -> now.at("/partitions/1/committed").asLong() == 5);
    assertThat(status.at("/partitions/0/committed").asLong()).isLessThanOrEqualTo(1);
    assertThat(status.path("state").asString()).isEqualTo("stalled");
  }

  @Test
  void aGapStallsItsPartitionUnlessTheTopicIsCompacted() throws Exception {
    produce(0, 1);
    long second = Files.size(logOf(name));
    produce(0, 1);
    try (FileChannel log = FileChannel.open(logOf(name), WRITE)) {
      log.write(ByteBuffer.allocate(Long.BYTES).putLong(0, 9), second);
    }
    startStream(Map.of("bootstrap.servers", brokers()));
    awaitError("lacks offsets 1 to 8");

    try (Admin admin = kafka.admin()) {
      var policy = new ConfigEntry("cleanup.policy", "compact,delete");
      var topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
      var change = new AlterConfigOp(policy, AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
    }
    await("the gap to be passed", now -> now.at("/partitions/0/committed").asLong() == 10);
  }

  @Test
  void aLastRecordThatHasExpiredIsNoLoss() throws Exception {
    startStream();
    produce(0, 200);
    awaitExactRows();
    varve.send("DELETE", stream(), "").orThrow();
    try (Admin admin = kafka.admin()) {
      var all = Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(200));
      admin.deleteRecords(all).all().get();
    }
    produce(0, 10);
    startStream();
    awaitExactRows();
  }

  @Test
  void aRecordProducedAfterItsPathWasChangedHasItsValueThoughTheWritersLag() {
    startStream();
    produce(0, 1);
    awaitExactRows();
    try (Producer<String, String> producer = producer(Map.of())) {
      for (int round = 0; round < 5; round++) {
        cluster.nodes("writer").forEach(node -> cluster.pause(node.name()));
        var resumed =
            CompletableFuture.runAsync(
                () -> cluster.nodes("writer").forEach(node -> cluster.resume(node.name())),
                CompletableFuture.delayedExecutor(700, TimeUnit.MILLISECONDS));
        varve.putTable(
            name,
            """
            {"time": {"field": "ts", "format": "millis"},
             "columns": [{"name": "id", "type": "long", "path": "$.id%d"}]}\
            """
                .formatted(round));
        expected.add(100L + round);
        String record = "{\"ts\":1800000000000,\"id%d\":%d}".formatted(round, 100 + round);
        assertThat(producer.send(new ProducerRecord<>(name, record))).succeedsWithin(PATIENCE);
        resumed.join();
        awaitExactRows();
      }
    }
  }

  private static Path logOf(String topic) {
    return dir.resolve("data/" + topic + "-0/00000000000000000000.log");
  }

  private static void serveSlowly(ServerSocket proxy) {
    try {
      while (true) {
        Socket caller = proxy.accept();
        Socket broker = new Socket(LOOPBACK, port + 2);
        Thread.startVirtualThread(() -> copy(caller, broker, Duration.ZERO));
        Thread.startVirtualThread(() -> copy(broker, caller, TURN));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  private static void copy(Socket from, Socket to, Duration pause) {
    byte[] buffer = new byte[BYTES_A_TURN];
    try (from;
        to) {
      for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
        to.getOutputStream().write(buffer, 0, length);
        Thread.sleep(pause);
      }
    } catch (IOException | InterruptedException _) {
      // The other side sees its connection end.
    }
  }
}
