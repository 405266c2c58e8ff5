package io.varve.meta.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The entries that a replica has applied, and does not know the witness to have. Followers keep
 * them too: a new leader's first mark covers what its predecessor committed last.
 */
final class Unwitnessed {
  /** Past this, in a long outage, the oldest go. The next mark then carries the whole state. */
  private static final long MAX_BYTES = 64 << 20;

  private record Applied(Position position, Witnessed.Entry entry) {}

  private final Deque<Applied> entries = new ArrayDeque<>();
  private long bytes;
  private long commit;

  /**
   * Notes the next entry, or with no bytes a snapshot, and forgets those up to {@code witnessed}.
   */
  synchronized void add(Position position, long after, byte[] entry, Position witnessed) {
    if (entry.length > 0 && after > commit) {
      entries.add(new Applied(position, new Witnessed.Entry(commit, after, entry)));
      bytes += entry.length;
    }
    commit = after;
    while (!entries.isEmpty()
        && (bytes > MAX_BYTES || !witnessed.isBehind(entries.getFirst().position()))) {
      bytes -= entries.removeFirst().entry().bytes().length;
    }
  }

  synchronized List<Witnessed.Entry> between(Position witnessed, Position last) {
    return entries.stream()
        .filter(each -> witnessed.isBehind(each.position()) && !last.isBehind(each.position()))
        .map(Applied::entry)
        .toList();
  }
}
