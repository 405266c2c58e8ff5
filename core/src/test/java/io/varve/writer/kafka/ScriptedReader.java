package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.RecordSource.Fetch;
import io.varve.writer.source.RecordSource.Topic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/** Reads both partitions of a {@link ScriptedBroker} from their start, as a task would. */
final class ScriptedReader implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  final KafkaSource source;
  final Topic topic;
  final SortedMap<Integer, LogPosition> next =
      new TreeMap<>(Map.of(0, LogPosition.at(0), 1, LogPosition.at(0)));

  ScriptedReader(ScriptedBroker broker, Map<String, String> settings) {
    Map<String, String> consumer = new HashMap<>(settings);
    consumer.put("bootstrap.servers", broker.address());
    source =
        new KafkaSource(
            Executors.newSingleThreadExecutor(),
            new StreamSpec(ScriptedBroker.TOPIC, consumer, "json", 1, StreamSpec.StartAt.EARLIEST),
            Duration.ofMillis(100),
            new ReadMemory(Long.MAX_VALUE));
    topic = source.describe().join();
  }

  List<Long> offsets() {
    return next.values().stream().map(LogPosition::offset).toList();
  }

  void readUntil(Predicate<Fetch> done) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    Fetch fetch;
    do {
      assertThat(deadline - System.nanoTime()).as("it stays at " + offsets()).isPositive();
      fetch = source.fetch(topic, new TreeMap<>(next)).join();
      if (fetch instanceof RecordSource.Records records) {
        next.putAll(records.next());
      }
    } while (!done.test(fetch));
  }

  void readTo(long offset) {
    readUntil(_ -> offsets().equals(List.of(offset, offset)));
  }

  void readFor(Duration time) {
    long start = System.nanoTime();
    readUntil(_ -> System.nanoTime() - start > time.toNanos());
  }

  @Override
  public void close() {
    source.close();
  }
}
