package io.varve.meta.log;

import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** A place in the Raft log, ordered as Raft orders logs by their last entries. */
public record Position(long term, long index) implements Comparable<Position> {
  /** The end of an empty log. */
  public static final Position NONE = new Position(0, -1);

  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::term).thenComparingLong(Position::index);

  static Position of(@Nullable TermIndex entry) {
    return entry == null || entry.getTerm() <= 0
        ? NONE
        : new Position(entry.getTerm(), entry.getIndex());
  }

  boolean isBehind(Position other) {
    return compareTo(other) < 0;
  }

  /** Whether a log that holds this position must hold the other: one leader wrote both in order. */
  boolean vouchesFor(Position other) {
    return term == other.term && other.index <= index;
  }

  /** Whether no one log can hold both positions. */
  boolean contradicts(Position other) {
    return index == other.index
        ? term != other.term
        : Long.signum(term - other.term) * Long.signum(index - other.index) < 0;
  }

  @Override
  public int compareTo(Position other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return "term " + term + ", index " + index;
  }
}
