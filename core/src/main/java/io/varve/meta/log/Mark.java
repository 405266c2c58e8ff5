package io.varve.meta.log;

import java.util.Objects;
import java.util.UUID;

/**
 * One record of the {@link Witness}. Each says all there is to know, so only the last is read.
 *
 * @param incarnation rises with each restore
 * @param beginning names the state that the incarnation began with. Empty in the first, and in one
 *     that a release up to 0.2.0 began.
 * @param leaderTerm the highest term that anyone has claimed in this incarnation
 * @param position the end of the log as far as anyone has been told of it
 * @param commit the timeline's commit number there
 * @param writer tells a writer its own record after a put with an unknown outcome
 */
public record Mark(
    Kind kind,
    long incarnation,
    String beginning,
    long leaderTerm,
    Position position,
    long commit,
    String writer) {
  /** What storage without any mark says. */
  public static final Mark NEW_CLUSTER = new Mark(Kind.OPEN, 0, "", 0, Position.NONE, 0, "");

  /** Why the record was written. */
  public enum Kind {
    /** An incarnation begins. */
    OPEN,
    /** A candidate takes a term. */
    CLAIM,
    /** The leader's log has grown. */
    PROGRESS,
    /**
     * A standby's promotion, or a restore of a release up to 0.2.0, ended the incarnation. Nobody
     * may lead it again.
     */
    SEAL,
    /**
     * The last mark is damaged, and this is the last that can be read. A claim that follows is
     * stored as this kind too, since it does not know either what was acknowledged.
     */
    UNREADABLE
  }

  public Mark {
    Objects.requireNonNull(kind);
    Objects.requireNonNull(position);
    Objects.requireNonNull(writer);
    beginning = Objects.requireNonNullElse(beginning, "");
  }

  /** The first mark of an incarnation, with a new name for its beginning. */
  public static Mark opening(long incarnation, long commit) {
    String name = UUID.randomUUID().toString();
    return new Mark(Kind.OPEN, incarnation, name, 0, Position.NONE, commit, name);
  }

  /** Whether both are of one incarnation, begun by one restore. */
  public boolean sharesHistoryWith(Mark other) {
    return incarnation == other.incarnation && beginning.equals(other.beginning);
  }

  /** Whether a replica of that incarnation, whose log ends there, lacks nothing acknowledged. */
  boolean isHeldBy(long replicaIncarnation, Position logEnd) {
    return kind != Kind.SEAL && incarnation == replicaIncarnation && !logEnd.isBehind(position);
  }

  /**
   * Whether a replica knows of marks after this one, so that the storage is a copy or was rolled
   * back, or has lost them. A term is claimed before it has entries, so one of them is such
   * knowledge too.
   *
   * @param heardOf a position that the replica has heard to be witnessed
   */
  boolean isOutdatedBy(long replicaIncarnation, Position heardOf, Position logEnd) {
    return kind != Kind.UNREADABLE
        && incarnation == replicaIncarnation
        && ((position.isBehind(heardOf) && leaderTerm <= heardOf.term())
            || leaderTerm < logEnd.term());
  }

  Mark claimed(long term, String by) {
    Kind next = kind == Kind.UNREADABLE ? kind : Kind.CLAIM;
    return new Mark(next, incarnation, beginning, term, position, commit, by);
  }

  Mark advancedTo(Position later, long laterCommit) {
    return new Mark(Kind.PROGRESS, incarnation, beginning, leaderTerm, later, laterCommit, writer);
  }

  Mark sealed() {
    return new Mark(Kind.SEAL, incarnation, beginning, leaderTerm, position, commit, "");
  }

  Mark beforeDamage() {
    return new Mark(Kind.UNREADABLE, incarnation, beginning, leaderTerm, position, commit, writer);
  }
}
