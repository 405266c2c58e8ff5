package io.varve.timeline.command;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Where reading goes on in a partition. An offset alone can't tell the log that was read from one
 * that was cut back and has grown again. Kafka can, given the epoch.
 *
 * @param epoch the leader epoch of the record before {@code offset}, or of the leader when it was
 *     chosen, or {@link #NO_EPOCH}
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LogPosition(long offset, int epoch) {
  public static final int NO_EPOCH = -1;

  /** A position that was chosen, not reached by reading. */
  public static LogPosition at(long offset) {
    return new LogPosition(offset, NO_EPOCH);
  }
}
