package io.varve.bench.ops;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Stands in for the manual's {@code kcat -P -b BROKER -t TOPIC -p PARTITION}. */
final class Kcat {
  private Kcat() {}

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    List<String> lines = new String(System.in.readAllBytes(), UTF_8).lines().toList();
    Map<String, Object> settings = Map.of("bootstrap.servers", arguments[2]);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (String line : lines) {
        producer
            .send(new ProducerRecord<>(arguments[4], Integer.valueOf(arguments[6]), null, line))
            .get();
      }
    }
  }
}
