package io.varve.bench.load;

import io.varve.bench.check.Ledger;
import io.varve.bench.check.Watermark;
import io.varve.bench.workload.Events;
import io.varve.bench.workload.RowText;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Produces events to a topic, and follows how far the target has read and committed it. */
final class KafkaFeed implements Feed {
  private static final Duration PROGRESS_GAP = Duration.ofMillis(250);
  private static final Duration LINGER = Duration.ofMillis(20);
  private static final Duration DELIVERY_LIMIT = Duration.ofMinutes(3);
  private static final int BATCH_BYTES = 128 << 10;
  private static final long BUFFER_BYTES = 256 << 20;

  private final Ledger ledger;
  private final Events events;
  private final RunClock clock;
  private final String topic;
  private final RowText json;
  private final Offsets offsets;
  private final List<RowText.Buffer> buffers;
  private final List<KafkaProducer<byte[], byte[]>> producers;
  private final Crew watcher = new Crew();
  private volatile @Nullable Exception failure;

  KafkaFeed(Ledger ledger, RunClock clock, String broker, String topic, Target target) {
    this.ledger = ledger;
    this.events = ledger.events();
    this.clock = clock;
    this.topic = topic;
    this.json = RowText.json(events);
    this.offsets = new Offsets(events);
    this.buffers = Stream.generate(RowText.Buffer::new).limit(events.layout().lanes()).toList();
    this.producers =
        Stream.generate(() -> producer(broker)).limit(EventPump.threads(events.layout())).toList();
    watcher.repeat("progress", PROGRESS_GAP, () -> follow(target.progress()));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback takes the outcome.
  public void send(int lane, int index) {
    RowText.Buffer buffer = buffers.get(lane);
    json.write(index, buffer);
    byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(events.source(index)).array();
    producers
        .get(lane % producers.size())
        .send(
            new ProducerRecord<>(topic, lane, key, buffer.take()),
            (_, error) -> {
              if (error == null) {
                ledger.acknowledge(lane, index + 1, clock.now());
              } else {
                failure = error;
              }
            });
  }

  @Override
  public void flush() {
    producers.forEach(KafkaProducer::flush);
    check();
  }

  @Override
  public void check() {
    watcher.check();
    if (failure != null) {
      throw new IllegalStateException("Kafka did not take an event: " + failure, failure);
    }
  }

  @Override
  public int cut(int lane, JsonNode positions) {
    JsonNode partitions = positions.path("streams").path(VarveTarget.STREAM);
    return indexOf(lane, partitions.path(Integer.toString(lane)));
  }

  @Override
  public void close() {
    watcher.close();
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }

  private void follow(List<JsonNode> partitions) {
    if (partitions.size() == events.layout().lanes()) {
      long now = clock.now();
      advance(ledger.read(), partitions, "read", now);
      advance(ledger.committed(), partitions, "committed", now);
    }
  }

  private void advance(Watermark mark, List<JsonNode> partitions, String field, long now) {
    int slowest = ledger.sent();
    for (JsonNode partition : partitions) {
      slowest =
          Math.min(slowest, indexOf(partition.path("partition").asInt(), partition.path(field)));
    }
    mark.advance(now, slowest);
  }

  private int indexOf(int lane, JsonNode offset) {
    return offsets.indexOf(lane, Math.max(0, offset.asLong(0)));
  }

  private static KafkaProducer<byte[], byte[]> producer(String broker) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            broker,
            "compression.type",
            "lz4",
            "linger.ms",
            LINGER.toMillis(),
            "batch.size",
            BATCH_BYTES,
            "buffer.memory",
            BUFFER_BYTES,
            "max.request.size",
            8 << 20,
            // With several in flight, a new topic's first batches can overtake each other.
            "max.in.flight.requests.per.connection",
            1,
            "max.block.ms",
            DELIVERY_LIMIT.toMillis(),
            "delivery.timeout.ms",
            (int) DELIVERY_LIMIT.toMillis());
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }
}
