package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.VarveClient.Reply;
import io.varve.known.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.Producer;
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
  @KnownBug(id = "N4278", failsWith = "the transaction's rows")
  void aReplaceKeepsWhatIsCommittedInKafkaAfterItsRequest() throws InterruptedException {
    kafka.createTopic(name, 1);
    startStream();
    awaitState("running");
    String path = "/v1/tables/" + name;
    CompletableFuture<Reply> lock;
    List<Long> sent;
    try (Producer<String, String> producer = producer(Map.of("transactional.id", name))) {
      producer.initTransactions();
      producer.beginTransaction();
      sent = send(producer, 0, 5);
      lock =
          CompletableFuture.supplyAsync(
              () ->
                  varve.send(
                      "POST", path + "/replaces", "{\"interval\": \"2027-01-15T08:00Z/PT1H\"}"),
              Thread::startVirtualThread);
      Thread.sleep(Duration.ofSeconds(3));
      producer.commitTransaction();
    }
    if (lock.join().status() == 200) {
      long id = lock.join().json().path("id").asLong();
      varve.send("POST", "/v1/replaces/" + id + "/commit", "{\"parts\": 0}").orThrow();
    }
    await("the marker", status -> status.at("/partitions/0/committed").asLong() == 6);

    assertThat(ids()).as("the transaction's rows").isEqualTo(sent);
  }

  /** The second transaction stands for any lag that began after the cut. */
  @Test
  void aRepeatWaitsOnlyForTheRecordsBeforeItsCut() {
    kafka.createTopic(name, 1);
    startStream();
    awaitState("running");
    String path = "/v1/tables/" + name + "/replaces";
    String body = "{\"interval\": \"2027-01-15T08:00Z/PT1H\", \"backfillId\": \"one\"}";
    try (Producer<String, String> producer =
        producer(Map.of("transactional.id", name, "transaction.timeout.ms", 600_000))) {
      producer.initTransactions();
      producer.beginTransaction();
      send(producer, 0, 5);
      assertThat(varve.send("POST", path, body).status()).isEqualTo(503);
      producer.commitTransaction();
      await("the cut", status -> status.at("/partitions/0/committed").asLong() == 6);
      producer.beginTransaction();
      send(producer, 0, 5);

      var repeat =
          CompletableFuture.supplyAsync(
              () -> varve.send("POST", path, body), Thread::startVirtualThread);
      int status =
          repeat.thenApply(Reply::status).completeOnTimeout(0, 10, TimeUnit.SECONDS).join();
      producer.abortTransaction();
      Reply ended = repeat.join();
      if (ended.status() == 200) {
        varve.send("DELETE", "/v1/replaces/" + ended.json().path("id").asLong(), "").orThrow();
      }
      assertThat(status).as("the repeated request").isEqualTo(200);
    }
  }
}
