package io.varve.bench.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.LocalCluster;
import io.varve.bench.rig.Processes;
import io.varve.bench.rig.VarveClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs see the live rows that queries have shown. Here nothing but a flush commits them. */
class SeenRowsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String DEFINITION =
      """
      {"time": {"field": "ts", "format": "millis"}, "columns": [{"name": "id", "type": "long"}]}\
      """;

  private KafkaBroker kafka;
  private VarveClient varve;

  @Test
  void inEveryTableThatTheyReadAndThroughTheDeathOfTheWriter(@TempDir Path dir) throws Exception {
    var settings = Map.of("writer.commitMillis", "3600000", "warmUpMillis", "0");
    try (var broker = KafkaBroker.start(dir.resolve("kafka"));
        var cluster =
            LocalCluster.up(
                dir.resolve("varve"), new LocalCluster.Shape(1, 1, 1, 1, 1, settings))) {
      kafka = broker;
      varve = cluster.client();
      varve.putTable("clicks", DEFINITION);
      varve.putTable("verified", DEFINITION);
      kafka.createTopic("verified", 1);
      varve.putStream("verified", "live", kafka.address(), "verified", 1);

      varve.append("clicks", row(1) + "\n" + row(2) + "\n" + row(3));
      showLive(1);
      finish(varve.replace("DELETE FROM clicks WHERE id NOT IN (SELECT id FROM verified)", "a"));
      assertThat(varve.rows("SELECT id FROM clicks")).hasSize(1);

      showLive(2);
      cluster.kill("writer-1");
      String job = varve.replace("DELETE FROM verified WHERE id = 2", "b");
      Processes.await(
          "the job to say what it waits for",
          PATIENCE,
          () -> varve.job(job).path("waitingFor").asString("").contains("no writer"));
      cluster.start("writer-1");
      assertThat(finish(job)).isEqualTo(1);
    }
  }

  private void showLive(int id) throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", kafka.address());
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("verified", row(id))).get();
    }
    Processes.await(
        "row " + id,
        PATIENCE,
        () -> !varve.rows("SELECT id FROM verified WHERE id = " + id).isEmpty());
  }

  /** Gives the number of rows that the job removed. */
  private long finish(String job) {
    var done = varve.awaitJob(job, PATIENCE);
    assertThat(done.path("state").asString()).isEqualTo("succeeded");
    return done.at("/before/rows").asLong() - done.at("/after/rows").asLong();
  }

  private static String row(int id) {
    return "{\"ts\": 1700000000000, \"id\": " + id + "}";
  }
}
