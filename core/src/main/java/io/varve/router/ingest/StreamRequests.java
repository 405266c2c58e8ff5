package io.varve.router.ingest;

import static java.util.Objects.requireNonNullElse;

import io.varve.base.VarveException;
import io.varve.input.KafkaSettings;
import io.varve.timeline.Command.ResetStream;
import io.varve.timeline.StreamSpec;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The bodies of requests about streams. */
final class StreamRequests {
  private StreamRequests() {}

  /** Defines a stream. */
  record Put(
      @Nullable String topic,
      @Nullable Map<String, JsonNode> consumer,
      @Nullable String format,
      @Nullable Integer tasks,
      StreamSpec.@Nullable StartAt startAt,
      @Nullable Long maxRejectedBytes) {
    /** The catalog lists a file for every few MiB. */
    private static final long LARGEST_REJECTED_BYTES = 16L << 30;

    StreamSpec toSpec() {
      if (topic == null || !topic.matches("[A-Za-z0-9._-]{1,249}")) {
        throw VarveException.badInput("'topic' must be a Kafka topic's name");
      }
      if (format != null && !format.equals("json")) {
        throw VarveException.badInput("'format' must be json, not '" + format + "'");
      }
      if (maxRejectedBytes != null
          && (maxRejectedBytes < 1 || maxRejectedBytes > LARGEST_REJECTED_BYTES)) {
        throw VarveException.badInput(
            "'maxRejectedBytes' must be from 1 to " + LARGEST_REJECTED_BYTES);
      }
      Map<String, String> settings = new TreeMap<>();
      if (consumer != null) {
        consumer.forEach((key, value) -> settings.put(key, text(key, value)));
      }
      KafkaSettings.check(settings);
      return new StreamSpec(
          topic,
          settings,
          "json",
          requireNonNullElse(tasks, 1),
          requireNonNullElse(startAt, StreamSpec.StartAt.EARLIEST),
          maxRejectedBytes);
    }

    private static String text(String key, JsonNode value) {
      if (value.isContainer() || value.isNull()) {
        throw VarveException.badInput(
            "The consumer setting '" + key + "' must be a string or a number");
      }
      return value.asString();
    }
  }

  /** Moves the named partitions, or with none accepts a recreated topic. */
  record Reset(@Nullable Map<Integer, JsonNode> partitions) {
    Map<Integer, Long> toOffsets() {
      Map<Integer, Long> offsets = new TreeMap<>();
      if (partitions != null) {
        partitions.forEach((partition, to) -> offsets.put(partition, offset(partition, to)));
      }
      return offsets;
    }

    private static long offset(int partition, JsonNode to) {
      if (to.isIntegralNumber() && to.canConvertToLong() && to.longValue() >= 0) {
        return to.longValue();
      }
      return switch (to.stringValue("")) {
        case "earliest" -> ResetStream.EARLIEST;
        case "latest" -> ResetStream.LATEST;
        case null, default ->
            throw VarveException.badInput(
                "Partition " + partition + " needs an offset, \"earliest\" or \"latest\"");
      };
    }
  }
}
