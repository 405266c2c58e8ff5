package io.varve.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaBrokerTest {
  @Test
  void keepsRecordsAcrossARestart(@TempDir Path dir) throws Exception {
    try (KafkaBroker broker = KafkaBroker.start(dir)) {
      broker.createTopic("t", 2);
      assertThat(produce(broker)).isEqualTo(0);
      broker.restart();
      assertThat(produce(broker)).isEqualTo(1);
    }
  }

  private static long produce(KafkaBroker broker) throws Exception {
    Map<String, Object> config =
        Map.of("bootstrap.servers", broker.address(), "compression.type", "lz4");
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      return producer.send(new ProducerRecord<>("t", 1, "key", "value")).get().offset();
    }
  }
}
