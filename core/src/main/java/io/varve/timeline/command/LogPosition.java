package io.varve.timeline.command;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where reading goes on in a partition. An offset alone can't tell the log that was read from one
 * that was cut back and has grown again. Kafka can, given the epoch, unless a broker has used that
 * epoch twice. Then only the record before the offset tells.
 *
 * @param epoch the leader epoch of the record before {@code offset}, or of the leader when it was
 *     chosen, or {@link #NO_EPOCH}
 * @param trace null unless the position was reached by reading
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record LogPosition(long offset, int epoch, @Nullable Trace trace) {
  public static final int NO_EPOCH = -1;

  /**
   * What was read on the way to a position.
   *
   * @param epochStart the first offset that is known to have held a record of the position's epoch
   * @param print a fingerprint of what lay just before the position, or {@link #NO_PRINT}
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Trace(long epochStart, int print) {
    public static final int NO_PRINT = 0;

    /** Of a record's time and value, which compaction leaves as they are. Positions are stored. */
    public static int printOf(long timestamp, byte[] value) {
      CRC32C print = new CRC32C();
      print.update(ByteBuffer.allocate(Long.BYTES).putLong(0, timestamp));
      print.update(value);
      return (int) print.getValue();
    }
  }

  public LogPosition(long offset, int epoch) {
    this(offset, epoch, null);
  }

  /** The fingerprint of what lay just before it, or {@link Trace#NO_PRINT}. */
  public int print() {
    return trace == null ? Trace.NO_PRINT : trace.print();
  }

  /** A position that was chosen, not reached by reading. */
  public static LogPosition at(long offset) {
    return new LogPosition(offset, NO_EPOCH);
  }
}
