package io.varve.sim;

import io.varve.timeline.command.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The part of a unique table's ledger that knows which of the stream's commits still count. */
final class StreamCommits {
  /**
   * One commit.
   *
   * @param append the latest commit with rows up to this one, with which it stands or falls
   */
  private record Commit(long append, Set<Integer> partitions, long rejected) {}

  private final List<Commit> commits = new ArrayList<>();
  private long latestAppend;
  private long sealedThrough;

  void committed(long commit, Command.CommitAppend command) {
    if (!command.segments().isEmpty()) {
      latestAppend = commit;
    }
    Set<Integer> partitions =
        command.advances().stream().map(Command.Advance::partition).collect(Collectors.toSet());
    commits.add(new Commit(latestAppend, partitions, command.rejected()));
  }

  void sealed(long through) {
    sealedThrough = through;
  }

  /** The first append that waits for its seal and has moved one of some partitions. */
  long firstUnsealedOf(Set<Integer> partitions) {
    return commits.stream()
        .filter(each -> each.append > sealedThrough)
        .filter(each -> !Collections.disjoint(each.partitions, partitions))
        .mapToLong(Commit::append)
        .findFirst()
        .orElse(Row.NEVER);
  }

  void takeBack(long since) {
    commits.removeIf(each -> each.append >= since);
    latestAppend = commits.isEmpty() ? 0 : commits.getLast().append;
  }

  long rejected() {
    return commits.stream().mapToLong(Commit::rejected).sum();
  }
}
