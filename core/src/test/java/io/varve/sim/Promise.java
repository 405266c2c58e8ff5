package io.varve.sim;

/** What the simulation checks. A violation names one of these. */
enum Promise {
  /** A committed row is in the timeline and in every answer, until a replace removes it. */
  ACKNOWLEDGED_ROWS_ARE_KEPT,
  NO_ROW_COUNTS_TWICE,
  /** A bad record is counted once for each reading that lasts, and is kept until it is a row. */
  REJECTED_RECORDS_ADD_UP,
  /** Every row has the value that the replaces up to the answer's commit gave it. */
  NO_ANSWER_MIXES_VERSIONS,
  ACKNOWLEDGED_ROWS_SHOW_WITHIN_FIVE_SECONDS,
  /** Appends are refused within ten seconds, and queries are answered with their live rows. */
  WITHOUT_QUORUM_WRITES_FAIL_AND_QUERIES_GO_ON,

  /** No append is refused and no job fails because of the other. */
  APPENDS_AND_REPLACES_COEXIST,
  /** Unless marked partial, an answer has a prefix of each partition, across all its hours. */
  ANSWERS_ARE_PREFIXES,
  /** See {@link CutRequest}. */
  BACKFILLS_CUT_AT_THEIR_REQUEST,
  PUSHED_BATCHES_SHOW_WHOLE_ONCE_COMMITTED,
  COMMIT_NEVER_GOES_BACKWARDS,
  MIN_COMMIT_IS_HONOURED,
  /** With {@code live: false} an answer is a function of its commit. */
  ONE_COMMIT_GIVES_ONE_ANSWER,
  /** An answer from a snapshot that was superseded over two seconds ago is marked stale. */
  OLD_SNAPSHOTS_ARE_MARKED_STALE,
  /** A task's cut never falls, and has all that the task has committed. */
  CUTS_ONLY_RISE,
  /** An answer is marked if it lacks a live row that any answer has at its commit or before. */
  MISSING_LIVE_ROWS_ARE_MARKED_PARTIAL,
  /** Through one router that holds at once, however young the row is. */
  A_ROUTERS_LIVE_ROWS_ONLY_GROW,
  HEALTHY_ANSWERS_ARE_UNMARKED,
  LIVE_ROWS_SHOW_WITHIN_A_SECOND,
  /** An answer has every event and commit that was acknowledged before the age that it gives. */
  AGES_ARE_TRUE,
  /**
   * A live answer is marked if its age is unknown or over five seconds, and none exceeds its
   * query's bound.
   */
  OLD_ANSWERS_ARE_MARKED_OR_REFUSED,
  ONE_FAULT_FAILS_NO_QUERY,
  QUERIES_END_BY_THEIR_DEADLINE,

  /** An origin names one set of rows, and never returns once it is hidden. */
  ORIGINS_ARE_NEVER_REUSED,
  /**
   * The entries through the cut of a rollup or a build hold the rows that they did when it began.
   */
  ROLLUPS_COVER_THE_SAME_ROWS,
  /** Whatever becomes of names, in files and in answers. A dropped column's reach no other. */
  A_COLUMN_HAS_ONLY_ITS_OWN_VALUES,
  /** No file is deleted while the timeline, a replace or a recent snapshot names it. */
  NEEDED_FILES_ARE_KEPT,
  /** No task throws, and no error is classed as a bug. */
  NOTHING_BREAKS_DOWN,

  /** Once faults stop, all rows commit, jobs end, and locks and pending segments go. */
  EVERYTHING_RESUMES,
  UNNEEDED_FILES_ARE_DELETED
}
