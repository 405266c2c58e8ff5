package io.varve.writer.stream;

/**
 * Tells a task that keeps up with its source from one that reads a backlog. A backlog lasts until
 * it is nearly gone, since the ends of all tasks' backlogs would reach the stores' tails together.
 */
final class Lag {
  private static final int LEFT_AT_ITS_END = 8;

  private final long backlogRecords;
  private boolean backlog;

  /** See {@link TaskLimits#backlogRecords}. */
  Lag(long backlogRecords, boolean backlog) {
    this.backlogRecords = backlogRecords;
    this.backlog = backlog;
  }

  void note(long unread) {
    backlog = unread > (backlog ? backlogRecords / LEFT_AT_ITS_END : backlogRecords);
  }

  boolean isBacklog() {
    return backlog;
  }
}
