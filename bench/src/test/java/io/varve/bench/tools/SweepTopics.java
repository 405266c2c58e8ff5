package io.varve.bench.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.bench.ingest.MockRegistry;
import io.varve.bench.rig.KafkaBroker;
import io.varve.bench.rig.Processes;
import io.varve.bench.tools.SweepRecords.Written;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A broker and a registry, whose topics are filled when they are first asked for. */
final class SweepTopics implements AutoCloseable {
  private static final int MAX_BYTES = 8 << 20;

  private final KafkaBroker kafka;
  private final MockRegistry registry = new MockRegistry();
  private final Set<String> filled = new HashSet<>();
  private final Map<String, Integer> ids = new HashMap<>();

  SweepTopics(Path dir) throws IOException {
    kafka = KafkaBroker.start(dir, Processes.freePorts(2), "message.max.bytes=" + MAX_BYTES);
  }

  /** The definition of a stream that reads some records, which have a name. */
  Map<String, Object> streamOf(
      SweepRecords format, String name, Supplier<Stream<Written>> records) {
    String kind = format.name().toLowerCase(Locale.ROOT);
    String topic = name + "-" + kind;
    if (filled.add(topic)) {
      fill(topic, format, records.get());
    }
    Map<String, Object> stream =
        new HashMap<>(
            Map.of(
                "topic",
                topic,
                "format",
                kind,
                "consumer",
                Map.of("bootstrap.servers", kafka.address())));
    if (format != SweepRecords.JSON) {
      stream.put(
          "registry",
          Map.of(
              "url",
              registry.url(),
              "username",
              MockRegistry.USERNAME,
              "password",
              MockRegistry.PASSWORD));
    }
    return stream;
  }

  private void fill(String topic, SweepRecords format, Stream<Written> records) {
    kafka.createTopic(topic, 1);
    // Compressed, many of them come in one reply.
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            kafka.address(),
            "max.request.size",
            MAX_BYTES,
            "compression.type",
            "zstd");
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      records
          .map(each -> producer.send(new ProducerRecord<>(topic, framed(format, each))))
          .toList()
          .forEach(sent -> assertThat(sent).succeedsWithin(Duration.ofMinutes(1)));
    }
  }

  private byte[] framed(SweepRecords format, Written record) {
    if (record.schema() == null) {
      return record.bytes();
    }
    int id =
        ids.computeIfAbsent(
            record.schema(), schema -> registry.register("s" + ids.size(), format.name(), schema));
    return ByteBuffer.allocate(5 + record.bytes().length)
        .put((byte) 0)
        .putInt(id)
        .put(record.bytes())
        .array();
  }

  @Override
  public void close() {
    registry.close();
    kafka.close();
  }
}
