package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.Mappers;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import io.varve.bench.rig.VarveClient.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Snapshots and locks do not pass over what a stream has yet to read. */
class UnreadRecordsTest extends OnStreams {
  private static final String HOUR = "\"interval\": \"2027-01-15T08:00Z/PT1H\"";

  private static KafkaBroker kafka;

  @BeforeAll
  static void startKafka(@TempDir Path dir) {
    kafka = KafkaBroker.start(dir.resolve("kafka"));
  }

  @AfterAll
  static void stopKafka() {
    kafka.close();
  }

  @Override
  String brokers() {
    return kafka.address();
  }

  @Test
  void aSnapshotAndALockThatAsksHoldAllThatKafkaHeld() {
    kafka.createTopic(name, 3);
    startStream();
    produce(0, 5_000);
    assertThat(rowsOfSnapshot("first")).isEqualTo(5_000);

    try (Producer<String, String> producer = producer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      producer.beginTransaction();
      send(producer, 1, 10);
      producer.commitTransaction();
      producer.beginTransaction();
      send(producer, 1, 10);
      producer.abortTransaction();
    }
    produce(1, 1);
    assertThat(rowsOfSnapshot("second")).isEqualTo(5_011);

    produce(2, 100);
    long lock = lock(", \"caughtUp\": true").orThrow().json().path("id").asLong();
    assertThat(rows(Map.of("replace", lock))).isEqualTo(5_111);
  }

  @Test
  void aPlainLockWaitsOutABacklog() {
    kafka.createTopic(name, 1);
    produce(0, 100_000);
    startStream();

    long lock = lock("").orThrow().json().path("id").asLong();

    assertThat(rows(Map.of("replace", lock))).isEqualTo(100_000);
    varve.send("POST", "/v1/tables/" + name + "/catch-up", "").orThrow();
  }

  @Test
  void aStreamThatStartsAtTheEndHasCaughtUp() {
    kafka.createTopic(name, 1);
    produce(0, 10);
    startStreamAt("latest");

    assertThat(rowsOfSnapshot("latest")).isZero();
  }

  @Test
  void aStartAtTheEndIsConfirmedOnlyOnceItIsFixed() {
    Reply early = putStreamAt("latest");
    assertThat(early.status()).isEqualTo(503);
    assertThat(early.json().toString()).contains("Records are skipped until");

    kafka.createTopic(name, 2);
    Processes.await("the start", PATIENCE, () -> putStreamAt("latest").status() == 200);
    produce(1, 10);
    awaitExactRows();
  }

  @Test
  void besideAStalledStreamBothAreRefusedUnlessTheyInsist() {
    startStream();
    awaitState("stalled");
    String path = "/v1/snapshots/" + name;

    Reply snapshot = varve.send("PUT", path, "");
    assertThat(snapshot.status()).isEqualTo(503);
    assertThat(snapshot.json().toString()).contains("Stream s of table " + name, "caughtUp");
    Reply lock = lock("");
    assertThat(lock.status()).isEqualTo(409);
    assertThat(lock.json().toString()).contains("Stream s of table " + name, "caughtUp");

    lock(", \"caughtUp\": false").orThrow();
    Reply taken = varve.send("PUT", path, "{\"caughtUp\": false}").orThrow();
    assertThat(varve.send("PUT", path, "").json()).as("a repeat").isEqualTo(taken.json());
  }

  @Test
  void whatLiesBehindAnOpenTransactionIsLagUntilThatEnds() {
    kafka.createTopic(name, 1);
    startStream();
    try (Producer<String, String> hung = withOpenTransaction("hung")) {
      produce(0, 100);

      Reply check = varve.send("POST", "/v1/tables/" + name + "/catch-up", "");
      assertThat(check.status()).isEqualTo(409);
      assertThat(check.json().toString())
          .contains("101 offsets behind", "transaction", "offset 0 of partition 0");
      await("the lag", status -> status.at("/partitions/0/end").asLong() == 101);

      hung.abortTransaction();
      assertThat(rowsOfSnapshot("aborted")).isEqualTo(100);
    }
  }

  @Test
  void aWaitFollowsItsTableThroughARename() {
    kafka.createTopic(name, 1);
    startStream();
    try (Producer<String, String> hung = withOpenTransaction("renamed")) {
      produce(0, 100);
      var check =
          CompletableFuture.supplyAsync(
              () -> varve.send("POST", "/v1/tables/" + name + "/catch-up", ""));
      await("the lag", status -> status.at("/partitions/0/end").asLong() == 101);
      assertThat(check).failsWithin(Duration.ofSeconds(1));

      String rename = "{\"query\": \"ALTER TABLE %s RENAME TO %s\"}";
      varve.send("POST", "/v1/sql", rename.formatted(name, name + "_away")).orThrow();
      Reply waited = check.join();
      varve.send("POST", "/v1/sql", rename.formatted(name + "_away", name)).orThrow();
      hung.abortTransaction();

      assertThat(waited.status()).isEqualTo(409);
      assertThat(waited.json().toString()).contains(name + "_away", "101 offsets behind");
    }
  }

  @Test
  void aStreamCatchesUpThoughSomeTransactionIsAlwaysOpen() {
    kafka.createTopic(name, 1);
    startStream();
    try (Producer<String, String> one = withOpenTransaction("one");
        Producer<String, String> other = withOpenTransaction("other")) {
      produce(0, 100);
      var rows = CompletableFuture.supplyAsync(() -> rowsOfSnapshot("overlapping"));
      for (int turn = 0; !rows.isDone(); turn++) {
        Producer<String, String> older = turn % 2 == 0 ? one : other;
        older.commitTransaction();
        older.beginTransaction();
        send(older, 0, 1);
      }
      assertThat(rows.join()).isGreaterThanOrEqualTo(102);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamStartsPastAnOpenTransactionIfItIsToldTo(boolean byOffset) {
    kafka.createTopic(name, 1);
    try (Producer<String, String> hung = withOpenTransaction("hung")) {
      produce(0, 10);
      expected.clear();
      startStreamAt(byOffset ? Map.of("0", 11) : "latest");
      awaitState("running");
      send(hung, 0, 1);
      produce(0, 5);
      hung.abortTransaction();
      assertThat(rowsOfSnapshot(name)).isEqualTo(5);
      awaitExactRows();
    }
  }

  @Test
  void aBackfillCarriesWhatIsPushedWhileItsRequestWaits() throws IOException {
    backfillWhile(() -> varve.append(name, "{\"ts\":1800000000000,\"id\":500}"));
    assertThat(ids()).containsExactly(500L, 1000L);
  }

  @Test
  void andWhatReachesKafkaMeanwhile() throws IOException {
    backfillWhile(() -> produce(0, 1));
    assertThat(ids()).containsExactly(11L, 1000L);
  }

  @Test
  void soDoesALockForRowsThatAreFixed() {
    kafka.createTopic(name, 1);
    startStream();
    awaitState("running");
    try (Producer<String, String> hung = withOpenTransaction("hung")) {
      produce(0, 10);
      var reply = CompletableFuture.supplyAsync(() -> lock(", \"backfillId\": \"b\""));
      assertThat(reply).as("the request, while it waits").failsWithin(Duration.ofSeconds(2));
      produce(0, 1);
      varve.append(name, "{\"ts\":1800000000000,\"id\":500}");
      hung.abortTransaction();
      long lock = reply.join().orThrow().json().path("id").asLong();
      assertThat(rows(Map.of("replace", lock))).isEqualTo(10);
      varve.send("POST", "/v1/replaces/" + lock + "/commit", "{\"parts\": 0}").orThrow();
    }
    Processes.await("the later rows", PATIENCE, () -> ids().equals(List.of(11L, 500L)));
  }

  @Test
  void onAUniqueTableSuchALockWaitsForTheStreamToo() {
    assertThat(rows(Map.of("replace", lockUniqueWhile(() -> {})))).isEqualTo(10);
  }

  @Test
  void andLeavesOutWhatIsPushedMeanwhile() {
    long lock = lockUniqueWhile(() -> varve.append(name, "{\"ts\":1800000000000,\"id\":500}"));
    assertThat(rows(Map.of("replace", lock))).isEqualTo(10);
  }

  @Test
  void soDoesItsLakeBackfill() throws IOException {
    makeTheTableUnique();
    backfillWhile(() -> varve.append(name, "{\"ts\":1800000000000,\"id\":3}"));
    assertThat(ids()).containsExactly(3L, 1000L);
  }

  private void makeTheTableUnique() {
    dropTable();
    varve.putTable(
        name,
        """
        {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["id"], "unique": ["id"],
         "columns": [{"name": "id", "type": "long"}]}
        """);
  }

  private long lockUniqueWhile(Runnable action) {
    makeTheTableUnique();
    kafka.createTopic(name, 1);
    startStream();
    awaitState("running");
    try (Producer<String, String> hung = withOpenTransaction("hung")) {
      produce(0, 10);
      var reply = CompletableFuture.supplyAsync(() -> lock(", \"backfillId\": \"b\""));
      assertThat(reply).as("the request, while it waits").failsWithin(Duration.ofSeconds(2));
      action.run();
      hung.abortTransaction();
      return reply.join().orThrow().json().path("id").asLong();
    }
  }

  @Test
  void aRetryKeepsWhatCameSinceTheFirstTry() throws IOException {
    Path file = Files.createDirectories(lake).resolve(name + ".json");
    Files.writeString(file, "{\"ts\":1800000000000,\"id\":1000}");
    kafka.createTopic(name, 1);
    startStream();
    awaitState("running");
    String path = "/v1/tables/" + name + "/backfills";
    String request =
        "{%s, \"overwrite\": true, \"uri\": \"%s\", \"requestId\": \"r\"}"
            .formatted(HOUR, file.toUri());
    try (Producer<String, String> hung = withOpenTransaction("hung")) {
      produce(0, 10);
      assertThat(varve.send("POST", path, request).status()).isEqualTo(503);
      produce(0, 1);
      varve.append(name, "{\"ts\":1800000000000,\"id\":500}");
      hung.abortTransaction();
    }
    varve.awaitJob(
        varve.send("POST", path, request).orThrow().json().path("job").asString(), PATIENCE);
    assertThat(ids()).containsExactly(11L, 500L, 1000L);
  }

  @Test
  void soDoesALockWhoseClientTimedOut() {
    kafka.createTopic(name, 1);
    startStream();
    awaitState("running");
    String retried = ", \"backfillId\": \"b\"";
    try (Producer<String, String> hung = withOpenTransaction("hung")) {
      produce(0, 10);
      var hasty = new VarveClient(varve.base(), Duration.ofSeconds(2));
      assertThatThrownBy(() -> lock(hasty, retried)).isInstanceOf(UncheckedIOException.class);
      varve.append(name, "{\"ts\":1800000000000,\"id\":500}");
      var reply = CompletableFuture.supplyAsync(() -> lock(retried));
      hung.abortTransaction();
      JsonNode lock = reply.join().orThrow().json();

      assertThat(lock(retried).orThrow().json()).as("a retry after the grant").isEqualTo(lock);
      commit(lock);
    }
    assertThat(ids()).containsExactly(500L);
  }

  @Test
  void noStreamsCutWaitsForTheOthersToCatchUp() {
    List<String> topics = IntStream.range(10, 27).mapToObj(stream -> name + "_" + stream).toList();
    for (String topic : topics) {
      kafka.createTopic(topic, 1);
      varve.putStream(name, topic, brokers(), topic, 1);
    }
    String catchUp = "/v1/tables/" + name + "/catch-up";
    Processes.await("the streams", PATIENCE, () -> varve.send("POST", catchUp, "").ok());
    try (Producer<String, String> hung = producer(Map.of("transactional.id", name));
        Producer<String, String> later = producer(Map.of())) {
      hung.initTransactions();
      hung.beginTransaction();
      topics.subList(0, 16).forEach(topic -> send(hung, topic, "{}"));
      topics.subList(0, 16).forEach(topic -> send(later, topic, "{}"));
      var reply = CompletableFuture.supplyAsync(() -> lock(""));
      assertThat(reply).as("the request, while it waits").failsWithin(Duration.ofSeconds(10));
      send(later, topics.getLast(), "{\"ts\":1800000000000,\"id\":500}");
      hung.abortTransaction();
      commit(reply.join().orThrow().json());
    }
    Processes.await("the later row", PATIENCE, () -> ids().equals(List.of(500L)));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void aReplayBringsBackNoEventThatAUniqueTablesReplaceLeftOut(boolean keepsUnmatched, int rows) {
    String definition =
        """
        {"time": {"field": "ts", "format": "millis"}, "clusterBy": ["id"], "unique": ["id"],
         "columns": [{"name": "id", "type": "long", "path": "%s"}]}
        """;
    dropTable();
    varve.putTable(name, definition.formatted("$.wrong"));
    kafka.createTopic(name, 1);
    startStream();
    produce(0, 1);
    await("the rejection", status -> status.path("rejected").asLong() == 1);
    varve.putTable(name, definition.formatted("$.id"));
    commit(lock(keepsUnmatched ? ", \"keep\": \"unmatched\"" : "").orThrow().json());

    varve.send("POST", stream() + "/rejected/replay", "").orThrow();
    assertThat(ids()).hasSize(rows);

    varve.send("POST", stream() + "/rejected/replay?ignoreReplaces=true", "").orThrow();
    assertThat(ids()).containsExactly(0L);
  }

  private void commit(JsonNode lock) {
    varve
        .send("POST", "/v1/replaces/" + lock.path("id").asLong() + "/commit", "{\"parts\": 0}")
        .orThrow();
  }

  private static void send(Producer<String, String> producer, String topic, String value) {
    assertThat(producer.send(new ProducerRecord<>(topic, value))).succeedsWithin(PATIENCE);
  }

  /** Replaces ten records, which the stream cannot read until the action is over, with row 1000. */
  private void backfillWhile(Runnable action) throws IOException {
    Path file = Files.createDirectories(lake).resolve(name + ".json");
    Files.writeString(file, "{\"ts\":1800000000000,\"id\":1000}");
    kafka.createTopic(name, 1);
    startStream();
    awaitState("running");
    String request = "{%s, \"overwrite\": true, \"uri\": \"%s\"}".formatted(HOUR, file.toUri());
    try (Producer<String, String> hung = withOpenTransaction("hung")) {
      produce(0, 10);
      var reply =
          CompletableFuture.supplyAsync(
              () -> varve.send("POST", "/v1/tables/" + name + "/backfills", request));
      assertThat(reply).as("the request, while it waits").failsWithin(Duration.ofSeconds(2));
      action.run();
      hung.abortTransaction();
      String job = reply.join().orThrow().json().path("job").asString();
      assertThat(varve.awaitJob(job, PATIENCE).path("state").asString()).isEqualTo("succeeded");
    }
  }

  private Producer<String, String> withOpenTransaction(String id) {
    Producer<String, String> producer =
        producer(Map.of("transactional.id", name + id, "transaction.timeout.ms", 600_000));
    producer.initTransactions();
    producer.beginTransaction();
    send(producer, 0, 1);
    return producer;
  }

  private void startStreamAt(Object start) {
    putStreamAt(start).orThrow();
  }

  private Reply putStreamAt(Object start) {
    var spec =
        Map.of("topic", name, "startAt", start, "consumer", Map.of("bootstrap.servers", brokers()));
    return varve.send("PUT", stream(), Mappers.JSON.writeValueAsString(spec));
  }

  private Reply lock(String more) {
    return lock(varve, more);
  }

  private Reply lock(VarveClient client, String more) {
    return client.send("POST", "/v1/tables/" + name + "/replaces", "{" + HOUR + more + "}");
  }

  private long rowsOfSnapshot(String snapshot) {
    varve.send("PUT", "/v1/snapshots/" + snapshot, "{\"tables\": [\"" + name + "\"]}").orThrow();
    return rows(Map.of("snapshot", snapshot));
  }

  private long rows(Map<String, Object> context) {
    return varve
        .sql("SELECT COUNT(*) AS n FROM " + name, context)
        .orThrow()
        .json()
        .at("/0/n")
        .asLong();
  }
}
