package io.varve.timeline;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a user asked a stream to read.
 *
 * @param tasks the most that read it, or {@link #BY_RATE}
 * @param startOffsets where the partitions begin that do not go by {@code startAt}
 * @param registry null for JSON
 * @param maxRejectedBytes null for the default
 * @param lateAfterMillis likewise
 */
public record StreamSpec(
    String topic,
    Map<String, String> consumer,
    String format,
    int tasks,
    StartAt startAt,
    @Nullable Long maxRejectedBytes,
    @Nullable Registry registry,
    Map<Integer, Long> startOffsets,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long lateAfterMillis) {
  /** The number of tasks follows the stream's rate. */
  public static final int BY_RATE = 0;

  public static final Duration USUALLY_LATE_AFTER = Duration.ofSeconds(5);

  private static final long DEFAULT_REJECTED_BYTES = 4L << 30;

  /** Releases up to 0.3.0 stored no offsets. */
  public StreamSpec {
    startOffsets =
        Collections.unmodifiableMap(
            new TreeMap<>(Objects.requireNonNullElse(startOffsets, Map.of())));
  }

  public StreamSpec(
      String topic, Map<String, String> consumer, String format, int tasks, StartAt startAt) {
    this(topic, consumer, format, tasks, startAt, null, null, Map.of());
  }

  public StreamSpec(
      String topic,
      Map<String, String> consumer,
      String format,
      int tasks,
      StartAt startAt,
      @Nullable Long maxRejectedBytes,
      @Nullable Registry registry,
      Map<Integer, Long> startOffsets) {
    this(topic, consumer, format, tasks, startAt, maxRejectedBytes, registry, startOffsets, null);
  }

  /** A live answer that is older than this is marked lagging. */
  public Duration lateAfter() {
    return lateAfterMillis == null ? USUALLY_LATE_AFTER : Duration.ofMillis(lateAfterMillis);
  }

  public boolean followsRate() {
    return tasks == BY_RATE;
  }

  /** Whether a task that was started under one can go on under the other. */
  public boolean readsLike(StreamSpec other) {
    return topic.equals(other.topic)
        && consumer.equals(other.consumer)
        && format.equals(other.format)
        && Objects.equals(registry, other.registry);
  }

  /** Whether a record gives the same row under both. A wrong login stalls, and rejects nothing. */
  public boolean decodesLike(StreamSpec other) {
    return format.equals(other.format) && Objects.equals(registryUrl(), other.registryUrl());
  }

  private @Nullable String registryUrl() {
    return registry == null ? null : registry.url();
  }

  /** The stream stalls once this many bytes of its rejected records are kept. */
  public long rejectedBytesBound() {
    return maxRejectedBytes == null ? DEFAULT_REJECTED_BYTES : maxRejectedBytes;
  }

  public static final List<String> FORMATS = List.of("json", "avro", "protobuf");

  /** Where the schemas of Avro or Protobuf records are, and the login if it needs one. */
  public record Registry(String url, @Nullable String username, @Nullable String password) {
    public Registry masked() {
      return new Registry(url, username, password == null ? null : "[hidden]");
    }

    @Override
    public String toString() {
      return url;
    }
  }

  /** Where to begin in a topic that the table has never read. */
  public enum StartAt {
    EARLIEST,
    LATEST
  }

  /** Leaves out the consumer's settings, which may hold secrets. */
  @Override
  public String toString() {
    return "StreamSpec[topic=" + topic + ", tasks=" + tasks + "]";
  }
}
