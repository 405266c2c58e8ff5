package io.varve.timeline;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a user asked a stream to read.
 *
 * @param maxRejectedBytes null for the default
 */
public record StreamSpec(
    String topic,
    Map<String, String> consumer,
    String format,
    int tasks,
    StartAt startAt,
    @Nullable Long maxRejectedBytes) {
  private static final long DEFAULT_REJECTED_BYTES = 4L << 30;

  public StreamSpec(
      String topic, Map<String, String> consumer, String format, int tasks, StartAt startAt) {
    this(topic, consumer, format, tasks, startAt, null);
  }

  /** The stream stalls once this many bytes of its rejected records are kept. */
  public long rejectedBytesBound() {
    return maxRejectedBytes == null ? DEFAULT_REJECTED_BYTES : maxRejectedBytes;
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
