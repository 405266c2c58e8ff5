package io.varve.writer.kafka;

import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LogPosition.Trace;
import io.varve.writer.kafka.PartitionCursor.CutBack;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has a fetch begin before a partition's position, to see whether the broker's log still leads
 * there. It looks for one of four things:
 *
 * <ul>
 *   <li>The last record that was read. A broker may lose records and keep its epoch, but not
 *       without a restart, so the first fetch on each connection must find that record again.
 *   <li>The record before a position that was chosen, to have one to look for later.
 *   <li>The batch before a gap. A broker's search passes over a batch whose first offset is
 *       damaged, and over the one before it, but it sends both when it is asked for an earlier one.
 *   <li>Any record in the place of an epoch that the leader does not know. A replica that was
 *       rebuilt after compaction had removed that whole epoch has none.
 * </ul>
 */
final class LookBack {
  /** What a reply has shown. */
  sealed interface Finding {}

  record AskAgain() implements Finding {}

  /** Reading goes on from the same offset, perhaps with a trace that it lacked. */
  record Sound(LogPosition position) implements Finding {}

  record Cut(CutBack loss) implements Finding {}

  private final ReadMemory.Account memory;
  private long distance;
  private boolean lastStep;
  private boolean proven;

  /** A position before which nothing can be had, so that it is not asked for again. */
  private long nothingBefore = -1;

  private @Nullable CutBack suspected;

  LookBack(ReadMemory.Account memory) {
    this.memory = memory;
  }

  void begin(LogPosition position) {
    boolean comparable =
        position.trace() == null ? position.offset() > 0 : position.print() != Trace.NO_PRINT;
    distance = comparable && position.offset() != nothingBefore ? 1 : 0;
    lastStep = false;
    proven = false;
  }

  /** Whether it has found the last record again since it began. */
  boolean hasProof() {
    return proven;
  }

  /** Takes the cut that it is if the leader has any record from that offset until the position. */
  void suspect(@Nullable CutBack cut) {
    suspected = cut;
  }

  boolean isOn() {
    return distance > 0 || suspected != null;
  }

  long from(LogPosition position) {
    return suspected != null ? suspected.offset() : position.offset() - distance;
  }

  /** For when that offset has expired, or is damaged. The next fetch tells whether more is. */
  Finding giveUp(LogPosition position) {
    if (suspected != null) {
      return new Cut(suspected);
    }
    distance = 0;
    nothingBefore = position.offset();
    return new AskAgain();
  }

  /**
   * Judges the reply to a fetch {@link #from} before the position.
   *
   * @param logStart the first offset that the broker holds
   * @param reply opens the reply at a position
   */
  Finding hear(LogPosition position, long logStart, Function<LogPosition, FetchedLog> reply) {
    try (FetchedLog log = reply.apply(LogPosition.at(position.offset() - 1))) {
      Long start = log.firstOffset();
      if (start == null) {
        return position.trace() == null ? giveUp(position) : new AskAgain();
      }
      if (suspected != null) {
        if (start < position.offset()) {
          return new Cut(suspected);
        }
        suspected = null;
        return new AskAgain();
      }
      boolean further = position.trace() != null && stepBack(position.offset(), start, logStart);
      return further ? new AskAgain() : compare(position, log);
    }
  }

  /**
   * Doubles the distance until a reply begins before the gap. Its first batch may be the damaged
   * one, so the last step is to just before that.
   */
  private boolean stepBack(long offset, long start, long logStart) {
    long furthest = offset - Math.max(0, logStart);
    boolean inGap = start > offset;
    if (distance >= furthest || lastStep || (distance == 1 && !inGap)) {
      return false;
    }
    lastStep = !inGap;
    distance = Math.min(inGap ? 2 * distance : Math.max(distance, offset - start + 1), furthest);
    return true;
  }

  private Finding compare(LogPosition position, FetchedLog log) {
    Integer found = log.firstPrint(memory);
    distance = 0;
    if (found == null || found == Trace.NO_PRINT) {
      return new Sound(position);
    }
    if (position.trace() == null) {
      return new Sound(log.position().offset() == position.offset() ? log.position() : position);
    }
    proven = found == position.print();
    return proven ? new Sound(position) : new Cut(new CutBack(position.offset() - 1, false, false));
  }
}
