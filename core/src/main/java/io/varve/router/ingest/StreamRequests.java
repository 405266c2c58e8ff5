package io.varve.router.ingest;

import static java.util.Objects.requireNonNullElse;

import io.varve.base.VarveException;
import io.varve.input.KafkaSettings;
import io.varve.timeline.StreamSpec;
import io.varve.timeline.command.Command.ResetStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The bodies of requests about streams. */
final class StreamRequests {
  private StreamRequests() {}

  /** A stream's {@code startAt}, as a request would state it. */
  static Object startOf(StreamSpec spec) {
    Map<Integer, Object> offsets = new TreeMap<>(spec.startOffsets());
    offsets.replaceAll((_, to) ->
        to.equals(ResetStream.EARLIEST)
            ? "earliest"
            : to.equals(ResetStream.LATEST) ? "latest" : to);
    return offsets.isEmpty() ? spec.startAt().name().toLowerCase(Locale.ROOT) : offsets;
  }

  /** Defines a stream. */
  record Put(
      @Nullable String topic,
      @Nullable Map<String, JsonNode> consumer,
      @Nullable String format,
      @Nullable Integer tasks,
      @Nullable JsonNode startAt,
      @Nullable Long maxRejectedBytes,
      @Nullable Registry registry,
      @Nullable String lateAfter) {
    /** The catalog lists a file for every few MiB. */
    private static final long LARGEST_REJECTED_BYTES = 16L << 30;

    StreamSpec toSpec() {
      if (topic == null || !topic.matches("[A-Za-z0-9._-]{1,249}")) {
        throw VarveException.badInput("'topic' must be a Kafka topic's name");
      }
      String kind = requireNonNullElse(format, "json");
      if (!StreamSpec.FORMATS.contains(kind)) {
        throw VarveException.badInput(
            "'format' must be json, avro or protobuf, not '" + kind + "'");
      }
      if (kind.equals("json") != (registry == null)) {
        throw VarveException.badInput(
            "Give a 'registry' with the 'format' avro or protobuf, and only then");
      }
      if (maxRejectedBytes != null
          && (maxRejectedBytes < 1 || maxRejectedBytes > LARGEST_REJECTED_BYTES)) {
        throw VarveException.badInput(
            "'maxRejectedBytes' must be from 1 to " + LARGEST_REJECTED_BYTES);
      }
      if (tasks != null && tasks < 1) {
        throw VarveException.badInput(
            "'tasks' must be at least 1. Without it, their number follows the stream's rate");
      }
      Map<String, String> settings = new TreeMap<>();
      if (consumer != null) {
        consumer.forEach((key, value) -> {
          if (!value.isNull()) {
            settings.put(key, text(key, value));
          }
        });
      }
      KafkaSettings.check(settings);
      return new StreamSpec(
          topic,
          settings,
          kind,
          requireNonNullElse(tasks, StreamSpec.BY_RATE),
          startingEnd(),
          maxRejectedBytes,
          registry == null ? null : registry.toSpec(),
          startOffsets(),
          lateAfter == null ? null : lateAfterMillis(lateAfter));
    }

    /** The default is not stored, so that a stream's status can be put back before finalizing. */
    private static @Nullable Long lateAfterMillis(String text) {
      try {
        Duration length = Duration.parse(text);
        if (length.compareTo(Duration.ofSeconds(1)) >= 0
            && length.compareTo(Duration.ofDays(1)) <= 0) {
          return length.equals(StreamSpec.USUALLY_LATE_AFTER) ? null : length.toMillis();
        }
      } catch (DateTimeParseException _) {
        // Refused below, as one that is out of range is.
      }
      throw VarveException.badInput(
          "'lateAfter' must be a length from PT1S to P1D, such as PT30S, not '" + text + "'");
    }

    private StreamSpec.StartAt startingEnd() {
      if (startAt == null || startAt.isNull() || startAt.isObject()) {
        return StreamSpec.StartAt.EARLIEST;
      }
      return switch (startAt.stringValue("").toLowerCase(Locale.ROOT)) {
        case "earliest" -> StreamSpec.StartAt.EARLIEST;
        case "latest" -> StreamSpec.StartAt.LATEST;
        default ->
            throw VarveException.badInput(
                "'startAt' must be \"earliest\", \"latest\", or partitions' offsets, as in {\"0\": 900}");
      };
    }

    private Map<Integer, Long> startOffsets() {
      Map<Integer, Long> offsets = new TreeMap<>();
      if (startAt != null) {
        startAt.forEachEntry((name, to) -> {
          if (!name.matches("0|[1-9][0-9]{0,8}")) {
            throw VarveException.badInput(
                "'startAt' names '" + name + "', which is not a partition's number");
          }
          int partition = Integer.parseInt(name);
          offsets.put(partition, Reset.offset(partition, to));
        });
      }
      return offsets;
    }

    private static String text(String key, JsonNode value) {
      if (value.isContainer()) {
        throw VarveException.badInput(
            "The consumer setting '" + key + "' must be a string or a number");
      }
      return value.asString();
    }
  }

  /** A schema registry. */
  record Registry(@Nullable String url, @Nullable String username, @Nullable String password) {
    private static final int MAX_LOGIN_CHARS = 4_096;
    private static final Pattern URL =
        Pattern.compile(
            "https?://([A-Za-z0-9.-]{1,253}|\\[[0-9A-Fa-f:]{2,45}])(:\\d{1,5})?[\\w./~-]{0,1000}");

    StreamSpec.Registry toSpec() {
      if (url == null || !URL.matcher(url).matches() || !namesHost(url)) {
        throw VarveException.badInput(
            "'registry.url' must be like https://registry:8081, with any login in 'username' and 'password'");
      }
      if ((username == null) != (password == null)
          || (username + password).length() > MAX_LOGIN_CHARS) {
        throw VarveException.badInput(
            "Give the registry both 'username' and 'password', in up to "
                + MAX_LOGIN_CHARS
                + " characters, or neither");
      }
      return new StreamSpec.Registry(url.replaceAll("/+$", ""), username, password);
    }

    private static boolean namesHost(String url) {
      try {
        return new URI(url).getHost() != null;
      } catch (URISyntaxException _) {
        return false;
      }
    }
  }

  /** Moves the named partitions, or with none accepts a recreated topic. */
  record Reset(@Nullable Map<Integer, JsonNode> partitions, @Nullable Boolean readAgain) {
    Map<Integer, Long> toOffsets() {
      Map<Integer, Long> offsets = new TreeMap<>();
      if (partitions != null) {
        partitions.forEach((partition, to) -> offsets.put(partition, offset(partition, to)));
      }
      if (offsets.isEmpty() && Boolean.TRUE.equals(readAgain)) {
        throw VarveException.badInput(
            "'readAgain' needs 'partitions', as in {\"0\": \"earliest\"}");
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
