package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.Mappers;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A real cluster, in which each test has its own table and reads a topic of the same name. */
abstract class OnStreams {
  static final Duration PATIENCE = Duration.ofSeconds(60);

  static LocalCluster cluster;
  static VarveClient varve;
  static Path lake;

  /** Where a test may hand out OAuth tokens. */
  static int tokenPort;

  private static int tests;

  /** The ids that the table should hold, in order. */
  final List<Long> expected = new ArrayList<>();

  final String name = "t" + ++tests;
  private long nextId;

  /** Where producers and plain streams find Kafka. */
  abstract String brokers();

  @BeforeAll
  static void startCluster(@TempDir Path dir) {
    tokenPort = Processes.freePorts(1);
    lake = dir.resolve("lake");
    var settings =
        Map.of(
            "warmUpMillis",
            "0",
            "lake.locations",
            lake.toUri().toString(),
            "writer.oauthUrls",
            "http://127.0.0.1:" + tokenPort + "/token");
    cluster =
        LocalCluster.up(dir.resolve("varve"), new LocalCluster.Shape(1, 2, 1, 1, 1, settings));
    varve = cluster.client();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() {
    varve.putTable(
        name,
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "id", "type": "long"}]}\
        """);
  }

  @AfterEach
  void dropTable() {
    varve.send("DELETE", "/v1/tables/" + name, "").orThrow();
  }

  String stream() {
    return "/v1/tables/" + name + "/streams/s";
  }

  /** Reads the test's topic with one task, and these settings for its consumer. */
  void startStream(Map<String, String> consumer) {
    String spec = Mappers.JSON.writeValueAsString(Map.of("topic", name, "consumer", consumer));
    varve.send("PUT", stream(), spec).orThrow();
  }

  void startStream() {
    varve.putStream(name, "s", brokers(), name, 2);
  }

  Producer<String, String> producer(Map<String, ?> settings) {
    Map<String, Object> config = new HashMap<>(settings);
    config.put("bootstrap.servers", brokers());
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  void produce(int partition, int count) {
    try (Producer<String, String> producer = producer(Map.of("enable.idempotence", true))) {
      expected.addAll(send(producer, partition, count));
    }
  }

  List<Long> send(Producer<String, String> producer, int partition, int count) {
    List<Long> ids = Stream.generate(() -> nextId++).limit(count).toList();
    ids.stream()
        .map(id ->
            new ProducerRecord<>(
                name, partition, "key", "{\"ts\":1800000000000,\"id\":" + id + "}"))
        .map(producer::send)
        .toList()
        .forEach(sent -> assertThat(sent).succeedsWithin(PATIENCE));
    return ids;
  }

  JsonNode await(String what, Predicate<JsonNode> condition) {
    JsonNode[] last = new JsonNode[1];
    try {
      Processes.await(
          what,
          PATIENCE,
          () -> {
            last[0] = varve.stream(name, "s");
            return condition.test(last[0]);
          });
    } catch (IllegalStateException late) {
      throw new AssertionError("The stream stayed at " + last[0], late);
    }
    return last[0];
  }

  JsonNode awaitState(String state) {
    return await(state, status -> status.path("state").asString().equals(state));
  }

  JsonNode awaitError(String text) {
    return await(text, status -> status.path("error").asString("").contains(text));
  }

  void awaitExactRows() {
    JsonNode caughtUp =
        await(
            "no lag",
            status ->
                status.path("state").asString().equals("running")
                    && status
                        .path("partitions")
                        .valueStream()
                        .allMatch(each -> each.path("committed").equals(each.path("end"))));
    assertThat(ids()).as(caughtUp.toString()).containsExactlyElementsOf(expected);
  }

  List<Long> ids() {
    long commit = varve.status().path("commit").asLong();
    JsonNode rows =
        varve
            .sql("SELECT id FROM " + name + " ORDER BY id", Map.of("minCommit", commit))
            .orThrow()
            .json();
    return rows.valueStream().map(row -> row.path("id").asLong()).toList();
  }
}
