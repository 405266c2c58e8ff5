package io.varve.timeline;

import java.util.Map;

/** What a user asked a stream to read. */
public record StreamSpec(
    String topic, Map<String, String> consumer, String format, int tasks, StartAt startAt) {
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
