package io.varve.sim;

import io.varve.timeline.command.Command;
import java.util.ArrayList;
import java.util.List;

/** The part of a unique table's ledger that knows which of the stream's commits still count. */
final class StreamCommits {
  /**
   * One commit.
   *
   * @param append the latest commit with rows up to this one, with which it stands or falls
   */
  private record Commit(long append, long rejected) {}

  private final List<Commit> commits = new ArrayList<>();
  private long latestAppend;

  void committed(long commit, Command.CommitAppend command) {
    if (!command.segments().isEmpty()) {
      latestAppend = commit;
    }

    commits.add(new Commit(latestAppend, command.rejected()));
  }

  void takeBack(long since) {
    commits.removeIf(each -> each.append >= since);
    latestAppend = commits.isEmpty() ? 0 : commits.getLast().append;
  }

  long rejected() {
    return commits.stream().mapToLong(Commit::rejected).sum();
  }
}
