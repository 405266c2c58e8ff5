package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.VarveClient.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transactions that are open at a backfill's cut, or after it. */
class OpenTransactionCutTest extends OnStreams {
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
  void aReplaceKeepsWhatIsCommittedInKafkaAfterItsRequest() {
    startReading();
    List<Long> sent;
    Reply lock;
    try (Producer<String, String> producer = inTransaction()) {
      sent = send(producer, 0, 5);
      lock = lock("08");
      producer.commitTransaction();
    }
    empty(lock, 6);

    assertThat(ids()).as("the transaction's rows").isEqualTo(sent);
  }

  /** All rows are of hour 8. The second transaction stands for any lag that began after the cut. */
  @Test
  void aRepeatWaitsOnlyForItsCutAndKeepsALaterTransactionBeforeIt() {
    startReading();
    try (Producer<String, String> producer = inTransaction()) {
      List<Long> later = new ArrayList<>(send(producer, 0, 5));
      produce(0, 1);
      var ofTheRows = CompletableFuture.supplyAsync(() -> lock("08"), Thread::startVirtualThread);
      assertThat(lock("09").status()).isEqualTo(503);
      assertThat(ofTheRows.join().status()).isEqualTo(503);
      producer.commitTransaction();
      producer.beginTransaction();
      send(producer, 0, 5);
      produce(0, 1);
      later.add(expected.getLast());

      Reply repeat = lock("09");
      assertThat(repeat.status()).as("the repeated request").isEqualTo(200);
      varve.send("DELETE", "/v1/replaces/" + repeat.json().path("id").asLong(), "").orThrow();
      Reply lock = lock("08");
      producer.abortTransaction();
      empty(lock, 14);
      assertThat(ids()).isEqualTo(later);
    }
  }

  /** N4510: a task is not given a record that has no value. */
  @Test
  void aLaterTransactionIsNoticedThoughItsFirstRecordHasNoValue() throws InterruptedException {
    startReading();
    try (Producer<String, String> producer = inTransaction()) {
      assertThat(producer.send(new ProducerRecord<>(name, 0, "key", null)))
          .succeedsWithin(PATIENCE);
      List<Long> later = send(producer, 0, 5);
      produce(0, 1);

      empty(lockBeforeTheCommitOf(producer), 8);
      assertThat(ids()).isEqualTo(later);
    }
  }

  /**
   * N4511. As among a Flink sink's subtasks, one begins its next transaction before another's last
   * ends.
   */
  @Test
  void aReplaceGoesAheadBesideTransactionsThatOverlap() throws InterruptedException {
    startReading();
    try (Producer<String, String> quick = inTransaction();
        Producer<String, String> slow = inTransaction(name + "-slow")) {
      List<Long> later = send(quick, 0, 5);
      send(slow, 0, 1);
      slow.commitTransaction();

      Reply lock = lockBeforeTheCommitOf(quick);
      empty(lock, 8);
      assertThat(lock.json().at("/positions/except").findValue("0")).hasToString("[[0,5]]");
      assertThat(ids()).isEqualTo(later);
    }
  }

  /** Commits a lock without rows, and waits for the stream to reach an offset. */
  private void empty(Reply lock, long end) {
    long id = lock.orThrow().json().path("id").asLong();
    varve.send("POST", "/v1/replaces/" + id + "/commit", "{\"parts\": 0}").orThrow();
    await("the markers", status -> status.at("/partitions/0/committed").asLong() == end);
  }

  private Reply lockBeforeTheCommitOf(Producer<String, String> producer)
      throws InterruptedException {
    var reply = CompletableFuture.supplyAsync(() -> lock("08"), Thread::startVirtualThread);
    Thread.sleep(Duration.ofSeconds(5));
    producer.commitTransaction();
    return reply.join();
  }

  private void startReading() {
    kafka.createTopic(name, 1);
    startStream();
    awaitState("running");
  }

  private Producer<String, String> inTransaction() {
    return inTransaction(name);
  }

  private Producer<String, String> inTransaction(String id) {
    Producer<String, String> producer =
        producer(Map.of("transactional.id", id, "transaction.timeout.ms", 600_000));
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  private Reply lock(String hour) {
    String body =
        "{\"interval\": \"2027-01-15T%s:00Z/PT1H\", \"backfillId\": \"%s\"}"
            .formatted(hour, name + hour);
    return varve.send("POST", "/v1/tables/" + name + "/replaces", body);
  }
}
