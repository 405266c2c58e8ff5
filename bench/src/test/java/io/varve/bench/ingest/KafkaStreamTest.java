package io.varve.bench.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Streams from one real broker. */
class KafkaStreamTest extends OnStreams {
  @TempDir private static Path dir;
  private static KafkaBroker kafka;

  @BeforeAll
  static void startKafka() {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @BeforeEach
  void createTopic() {
    kafka.createTopic(name, 2);
  }

  @Override
  String brokers() {
    return kafka.address();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 5_000})
  void aRecreatedTopicIsReportedAndReadWholeAfterAReset(int newLength) throws Exception {
    startStream();
    produce(0, 1_000);
    awaitExactRows();
    // Frozen writers meet the new log only once it is past their old offsets.
    cluster.nodes("meta").forEach(node -> cluster.pause(node.name()));
    cluster.nodes("writer").forEach(node -> cluster.pause(node.name()));
    try (Admin admin = kafka.admin()) {
      admin.deleteTopics(List.of(name)).all().get();
      kafka.createTopic(name, 2);
      produce(0, newLength);
    } finally {
      cluster.nodes().forEach(node -> cluster.resume(node.name()));
    }
    assertThat(awaitState("failed").path("error").asString()).contains("recreated");
    assertThat(ids()).hasSize(1_000);
    varve.send("POST", stream() + "/reset", "").orThrow();
    awaitExactRows();
  }

  @Test
  void aChangedFilterAndExpressionApplyToLaterRecordsAlone() {
    String table =
        """
        {"time": {"field": "ts", "format": "millis"}, "where": "%s", "columns": [
          {"name": "id", "type": "long"}, {"name": "pair", "type": "long[]", "expr": "ARRAY[%s]"}]}
        """;
    startStream();
    produce(0, 10);
    awaitExactRows();
    varve.putTable(name, table.formatted("id % 2 = 0", "1, 2"));
    produce(1, 10);
    expected.removeIf(id -> id >= 10 && id % 2 == 1);
    Processes.await("live rows", PATIENCE, () -> ids().equals(expected));
    varve.putTable(name, table.formatted("FALSE", "9"));
    produce(0, 10);
    expected.removeIf(id -> id >= 20);

    await("15 filtered records", status -> status.path("filtered").asLong() == 15);
    awaitExactRows();
    assertThat(
            varve
                .rows("SELECT SUM(n) AS n FROM " + name + " CROSS JOIN UNNEST(pair) u(n)")
                .get(0)
                .path("n")
                .asLong())
        .isEqualTo(15);
  }

  @Test
  void expiredOffsetsAreReportedAndOnlyThatPartitionIsReset() throws Exception {
    startStream();
    produce(0, 1_000);
    awaitExactRows();
    varve.send("DELETE", stream(), "").orThrow();
    produce(0, 600);
    expected.subList(1_000, 1_500).clear();
    produce(1, 10);
    try (Admin admin = kafka.admin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(1_500)))
          .all()
          .get();
    }
    startStream();
    assertThat(awaitState("stalled").path("error").asString())
        .contains("Partition 0", "1000 to 1499");
    await("the other partition", status -> status.at("/partitions/1/committed").asLong() == 10);
    String both = "{\"partitions\": {\"0\": \"earliest\", \"1\": \"earliest\"}}";
    assertThat(varve.send("POST", stream() + "/reset", both).status()).isEqualTo(409);
    varve.send("POST", stream() + "/reset", "{\"partitions\": {\"0\": \"earliest\"}}").orThrow();
    awaitExactRows();

    String again = "{\"partitions\": {\"1\": 9}, \"readAgain\": true}";
    varve.send("POST", stream() + "/reset", again).orThrow();
    expected.add(expected.getLast());
    awaitExactRows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatWasCutBackAndHasGrownAgainIsNoticedByANewTask(boolean afterAReset)
      throws IOException {
    Path log = dir.resolve("kafka/data/" + name + "-0/00000000000000000000.log");
    startStream();
    produce(0, 100);
    long keptBytes = Files.size(log);
    produce(0, 100);
    awaitExactRows();
    produce(1, 10);
    awaitExactRows();
    if (afterAReset) {
      varve.send("POST", stream() + "/reset", "{\"partitions\": {\"0\": 200}}").orThrow();
      produce(1, 1);
      awaitExactRows();
    }
    varve.send("DELETE", stream(), "").orThrow();
    kafka.kill();
    try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
      file.truncate(keptBytes);
    }
    kafka.restart();
    produce(0, 300);
    startStream();
    awaitError("cut back to offset 100");
    assertThat(ids()).hasSize(afterAReset ? 211 : 210);
    varve.send("POST", stream() + "/reset", "{\"partitions\": {\"0\": 100}}").orThrow();
    awaitExactRows();
  }

  @Test
  void transactionsCountOnlyIfCommittedAndANewPartitionIsReadFromItsStart() throws Exception {
    startStream();
    try (Producer<String, String> producer = producer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      for (int transaction = 0; transaction < 4; transaction++) {
        producer.beginTransaction();
        List<Long> ids = send(producer, 0, 600);
        if (transaction % 2 == 0) {
          producer.commitTransaction();
          expected.addAll(ids);
        } else {
          producer.abortTransaction();
        }
      }
    }
    await("the last marker", status -> status.at("/partitions/0/committed").asLong() == 2_404);
    try (Admin admin = kafka.admin()) {
      admin.createPartitions(Map.of(name, NewPartitions.increaseTo(3))).all().get();
      KafkaBroker.awaitLeaders(admin, name, 3);
    }
    produce(2, 10);
    produce(0, 10);
    await("the new partition", status -> status.path("partitions").size() == 3);
    awaitExactRows();
  }

  @Test
  void aStreamThatHasFallenQuietReadsOnExactly() throws InterruptedException {
    startStream();
    produce(0, 100);
    awaitExactRows();
    Thread.sleep(Duration.ofSeconds(15)); // Long enough for tasks to change their pace.
    produce(0, 1);
    produce(1, 1_000);
    awaitExactRows();
    produce(0, 1_000);
    awaitExactRows();
  }

  @Test
  void aBrokerRestartIsReportedAndAWritersDeathLosesNothing() {
    startStream();
    produce(0, 100);
    awaitExactRows();
    kafka.kill();
    assertThat(awaitState("stalled").path("error").asString()).contains("does not answer");
    kafka.restart();
    produce(0, 100);
    produce(1, 100);
    JsonNode reading =
        await("live rows", status -> status.at("/partitions/0/read").asLong() == 200);
    String writer = reading.at("/partitions/0/writer").asString();
    cluster.kill(writer);
    produce(0, 100);
    awaitExactRows();
    cluster.start(writer);
  }

  private long countOverJdbc(String setting, String value) throws SQLException {
    return countOverJdbc(setting, value, _ -> {});
  }

  private long countOverJdbc(String setting, String value, Consumer<String> catalog)
      throws SQLException {
    Properties settings = new Properties();
    settings.setProperty(setting, value);
    String url = "jdbc:avatica:remote:url=" + varve.base() + "/druid/v2/sql/avatica/";
    try (Connection jdbc = DriverManager.getConnection(url, settings);
        ResultSet count = jdbc.createStatement().executeQuery("SELECT COUNT(*) FROM " + name)) {
      assertThat(count.next()).isTrue();
      catalog.accept(count.getMetaData().getCatalogName(1));
      return count.getLong(1);
    }
  }

  @Test
  void jdbcWaitsForLiveRowsOrFailsUnlessQuorumIsLost() throws SQLException {
    startStream();
    produce(0, 100);
    awaitExactRows();
    cluster.nodes("writer").forEach(node -> cluster.kill(node.name()));
    CompletableFuture<Void> back;
    try {
      // Every row is committed, but after this the catalog no longer knows what was shown.
      String table = "/v1/tables/" + name;
      long drop = varve.send("DELETE", table, "").orThrow().json().path("commit").asLong();
      varve.send("POST", table + "/undo", "{\"commit\": " + drop + "}").orThrow();
      Processes.await(
          "a partial answer",
          PATIENCE,
          () -> varve.sql("SELECT COUNT(*) FROM " + name, Map.of()).partial());
      produce(0, 50);

      assertThatThrownBy(() -> countOverJdbc("timeout", "1000")).hasMessageContaining("live=false");
      assertThat(countOverJdbc("live", "false")).isEqualTo(100);

      cluster.pause("meta-1");
      try {
        // N4414.
        assertThat(
                countOverJdbc(
                    "timeout", "30000", mark -> assertThat(mark).isEqualTo("stale,partial")))
            .isEqualTo(100);
      } finally {
        cluster.resume("meta-1");
      }
    } finally {
      back = CompletableFuture.runAsync(cluster::resumeAll, Thread::startVirtualThread);
    }
    try {
      assertThat(countOverJdbc("timeout", "120000")).isBetween(100L, 150L);
    } finally {
      back.join();
    }
    awaitExactRows();
  }

  /** N4419. */
  @Test
  void aResetDoesNotBringAUniqueTablesDeletedRowsBack() {
    varve.send("DELETE", "/v1/tables/" + name, "").orThrow();
    varve.putTable(
        name,
        """
        {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "id", "type": "long"}],
         "clusterBy": ["id"], "unique": ["id"]}
        """);
    startStream();
    produce(0, 2);
    awaitExactRows();
    varve.awaitJob(varve.replace("DELETE FROM " + name + " WHERE id = 1", name), PATIENCE);
    assertThat(ids()).containsExactly(0L);

    var reset = varve.send("POST", stream() + "/reset", "{\"partitions\": {\"0\": \"earliest\"}}");
    assertThat(reset.json().toString()).contains("would come back", "readAgain");
    produce(0, 1);
    Processes.await("the next record", PATIENCE, () -> ids().contains(2L));

    assertThat(ids()).as("the rows after the reset").containsExactly(0L, 2L);
  }

  @Test
  void badRecordsAreSkippedAndListedWithTheirReasons() {
    try (Producer<String, String> producer =
        producer(Map.of("compression.type", "gzip", "max.request.size", 16 << 20))) {
      Stream.of(null, "", "{\"ts\":", "{\"ts\":1e18}", " ".repeat(5 << 20))
          .map(value -> producer.send(new ProducerRecord<>(name, 0, "key", value)))
          .toList()
          .forEach(sent -> assertThat(sent).succeedsWithin(PATIENCE));
    }
    produce(0, 3);
    startStream();
    awaitExactRows();
    JsonNode listing = varve.get(stream() + "/rejected");
    assertThat(listing.path("rejected").asLong()).as("the tombstone is no error").isEqualTo(4);
    assertThat(
            listing.path("records").valueStream().map(record -> record.path("reason").asString()))
        .zipSatisfy(
            List.of("4 MiB", "1900 to 2199", "cut short", "empty"),
            (reason, cause) -> assertThat(reason).contains(cause));
    assertThat(varve.get(stream() + "/rejected?skip=2&limit=1").at("/records/0/value").asString())
        .isEqualTo("{\"ts\":");
  }

  @Test
  void aStreamThatRejectsEverythingIsReportedAndStallsAndItsRecordsAreReadInAgain() {
    String table =
        "{\"time\": {\"field\": \"ts\", \"format\": \"millis\"}, \"columns\": [{\"name\": \"id\", \"type\": \"long\"}]%s}";
    varve.putTable(name, table.formatted(", \"retention\": \"P1D\""));
    varve.send("PUT", stream(), spec("", ", \"maxRejectedBytes\": 20000")).orThrow();
    produceOld(0, 10);
    await("a warning", status -> status.path("warning").asString("").contains("Most"));
    assertThat(varve.status().path("problem").asString()).contains(name, "Most of its");
    produceOld(10, 1_000);
    awaitError("maxRejectedBytes");
    assertThat(varve.status().path("problem").asString()).contains(name, "stalled");
    String count = "SELECT COUNT(*) FROM " + name;
    var strict =
        new ProcessBuilder(
            LocalCluster.launcher().toString(), "sql", "--strict", "--url=" + varve.base(), count);
    strict.environment().put("JAVA_HOME", System.getProperty("java.home"));
    assertThatThrownBy(() -> Processes.run(strict, dir.resolve("strict.log"), PATIENCE))
        .hasMessageContaining("REJECTED");
    varve.send("DELETE", stream(), "").orThrow();
    assertThat(varve.get(stream() + "/rejected").at("/records/0/reason").asString())
        .contains("retention");
    assertThat(varve.status().path("problem").asString()).contains("A deleted stream", name);

    varve.putTable(name, table.formatted(", \"retention\": null"));
    startStream();
    JsonNode replayed = varve.send("POST", stream() + "/rejected/replay", "").orThrow().json();

    assertThat(replayed.path("rows").asLong()).isGreaterThan(10);
    assertThat(varve.send("POST", stream() + "/rejected/replay", "").json().path("rows").asLong())
        .isZero();
    awaitExactRows();
    assertThat(varve.status().path("problem").asString("")).doesNotContain(name);
    assertThat(varve.sql(count, Map.of()).headers().firstValue("X-Varve-Rejected")).isEmpty();
  }

  private void produceOld(long fromId, long toId) {
    try (Producer<String, String> producer = producer(Map.of())) {
      for (long id = fromId; id < toId; id++) {
        var _ = producer.send(new ProducerRecord<>(name, 0, "key", "{\"ts\":5,\"id\":" + id + "}"));
        expected.add(id);
      }
    }
  }

  @Test
  void aBatchThatInflatesToGigabytesCostsOnlyItsOverlongRecord() throws IOException {
    int huge = 2_100_000_000;
    String row = "{\"ts\":1800000000000,\"id\":%d}";
    HugeBatch batch = new HugeBatch();
    batch.add(0, row.formatted(-3), 0);
    batch.add(0, row.formatted(-9), huge);
    batch.add(huge, row.formatted(-2), 0);
    batch.add(0, row.formatted(-1), 0);
    batch.send(kafka.address(), name);
    expected.addAll(List.of(-3L, -2L, -1L));
    produce(0, 3);
    startStream();
    awaitExactRows();
    JsonNode listing = varve.get(stream() + "/rejected");
    assertThat(listing.path("rejected").asLong()).isEqualTo(1);
    assertThat(listing.at("/records/0/offset").asLong()).isEqualTo(1);
    assertThat(listing.at("/records/0/size").asInt()).isGreaterThan(huge);
    assertThat(listing.at("/records/0/reason").asString()).contains("4 MiB");
  }

  @Test
  void everyCompressionIsRead() {
    for (String type : List.of("gzip", "snappy", "lz4", "zstd")) {
      try (Producer<String, String> producer = producer(Map.of("compression.type", type))) {
        expected.addAll(send(producer, 0, 2_000));
      }
    }
    startStream();
    awaitExactRows();
  }

  @Test
  void startAtLatestAppliesOnlyOnce() {
    produce(0, 10);
    expected.clear();
    String spec = spec("", ", \"startAt\": \"latest\"");
    varve.send("PUT", stream(), spec).orThrow();
    awaitState("running");
    varve.send("DELETE", stream(), "").orThrow();
    produce(0, 10);
    varve.send("PUT", stream(), spec).orThrow();
    awaitExactRows();
  }

  @Test
  void secretsAreNeitherShownNorLoggedNorBackedUp() throws IOException {
    String login =
        """
        , "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
        "sasl.jaas.config": "org.apache.kafka.common.security.plain.PlainLoginModule required hunter2;"
        """;
    varve.send("PUT", stream(), spec(login, "")).orThrow();
    assertThat(awaitState("stalled").toString())
        .contains("sasl.jaas.config is not valid")
        .doesNotContain("hunter2");
    cluster.varve("backup");
    try (Stream<Path> logs = Files.walk(cluster.dir(), 2);
        Stream<Path> backups = Files.list(cluster.objects().resolve("meta/backups"))) {
      assertThat(Stream.concat(logs.filter(file -> file.toString().endsWith(".log")), backups))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).content(ISO_8859_1).doesNotContain("hunter2"));
    }

    Files.delete(cluster.dir().resolve("streams.key"));
    varve.send("POST", stream() + "/reset", "").orThrow();
    awaitError("PUT the stream again");
  }

  private String spec(String moreSettings, String moreFields) {
    return "{\"topic\": \"%s\", \"consumer\": {\"bootstrap.servers\": \"%s\"%s}%s}"
        .formatted(name, kafka.address(), moreSettings, moreFields);
  }
}
