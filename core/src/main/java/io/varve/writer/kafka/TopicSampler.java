package io.varve.writer.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.base.Clock;
import io.varve.base.Pools;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.Records;
import io.varve.writer.source.RecordSource.SourceRecord;
import io.varve.writer.source.RecordSource.Topic;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads some of the latest records of a topic of JSON, for a user who is about to define its table.
 */
public final class TopicSampler {
  private static final int RECORDS = 100;
  private static final int PARTITIONS = 4;
  private static final int MAX_CHARS = 256 << 10;
  private static final long MEMORY_BYTES = 32 << 20;
  private static final Duration HOLD = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private TopicSampler() {}

  /** One line for each record. It gives none if the topic has none. */
  public static CompletableFuture<String> linesOf(StreamSpec spec) {
    return CompletableFuture.supplyAsync(() -> read(spec), Thread::startVirtualThread);
  }

  private static String read(StreamSpec spec) {
    try (var source =
        new KafkaSource(Pools.fixed("kafka-sample", 1), spec, HOLD, new ReadMemory(MEMORY_BYTES))) {
      Topic topic = source.describe().join();
      SortedMap<Integer, LogPosition> from = new TreeMap<>();
      for (int partition = 0;
          partition < topic.ranges().size() && from.size() < PARTITIONS;
          partition++) {
        OffsetRange range = topic.ranges().get(partition);
        long end = topic.readableEnd(partition);
        if (range.known() && end > range.earliest()) {
          from.put(
              partition,
              new LogPosition(
                  Math.max(range.earliest(), end - RECORDS / PARTITIONS),
                  LogPosition.NO_EPOCH,
                  null));
        }
      }
      StringBuilder lines = new StringBuilder();
      long deadline = Clock.SYSTEM.nanos() + PATIENCE.toNanos();
      while (from.entrySet().stream()
              .anyMatch(at -> at.getValue().offset() < topic.readableEnd(at.getKey()))
          && Clock.SYSTEM.nanos() - deadline < 0
          && source.fetch(topic, from).join() instanceof Records read) {
        from.putAll(read.next());
        read.records().forEach(record -> add(record, lines));
      }
      return lines.toString();
    }
  }

  /** JSON has line breaks only between its values. */
  private static void add(SourceRecord record, StringBuilder lines) {
    if (record.problem() == null && lines.length() + record.size() < MAX_CHARS) {
      lines.append(new String(record.value(), UTF_8).replaceAll("[\\r\\n]", " ")).append('\n');
    }
  }
}
