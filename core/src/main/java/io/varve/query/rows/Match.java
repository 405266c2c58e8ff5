package io.varve.query.rows;

/** Which of the right rows that meet a join's terms are joined with a left row. */
public enum Match {
  ALL,
  /** Any one of them, for EXISTS. Nothing may depend on which it is. */
  ANY,
  /**
   * The one that comes nearest to equality in the join's one inequality, for ASOF. Of several that
   * are as near, it is the one whose columns sort last.
   */
  NEAREST
}
