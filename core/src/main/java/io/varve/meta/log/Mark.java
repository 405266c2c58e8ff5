package io.varve.meta.log;

/**
 * One record of the {@link Witness}. Each says all there is to know, so only the last is read.
 *
 * @param incarnation how many times metadata has been restored
 * @param leaderTerm the highest term that anyone has claimed in this incarnation
 * @param position the end of the log as far as anyone has been told of it
 * @param commit the timeline's commit number there
 * @param writer tells a writer its own record after a put with an unknown outcome
 */
public record Mark(
    Kind kind, long incarnation, long leaderTerm, Position position, long commit, String writer) {
  static final Mark NEW_CLUSTER = new Mark(Kind.OPEN, 0, 0, Position.NONE, 0, "");

  /** Why the record was written. */
  public enum Kind {
    /** An incarnation begins. */
    OPEN,
    /** A candidate takes a term. */
    CLAIM,
    /** The leader's log has grown. */
    PROGRESS,
    /** A restore ends the incarnation. Nobody may lead it again. */
    SEAL
  }

  /** Whether a replica of that incarnation, whose log ends there, lacks nothing acknowledged. */
  boolean isHeldBy(long replicaIncarnation, Position logEnd) {
    return kind != Kind.SEAL && incarnation == replicaIncarnation && !logEnd.isBehind(position);
  }
}
