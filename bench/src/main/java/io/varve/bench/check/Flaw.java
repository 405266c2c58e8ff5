package io.varve.bench.check;

/** In what way an answer is wrong. */
public enum Flaw {
  /** The final totals lack rows that were acknowledged. */
  LOST,
  /** It lacks rows that had been committed for 5 s, or that are older than its age. */
  MISSING,
  /** It holds more than was sent. */
  DOUBLED,
  /** Its rows are not those of the version that its commit names. */
  MIXED,
  /** It holds no prefix of a lane, or its commit went backwards. */
  OUT_OF_ORDER,
  /** It is not an answer to the query at all. */
  MALFORMED
}
