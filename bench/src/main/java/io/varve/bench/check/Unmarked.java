package io.varve.bench.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * For each commit, the latest query that got an answer from it or an earlier one, and not stale.
 */
final class Unmarked {
  /** Both ascend. */
  private final LongArrayList commits = new LongArrayList();

  private final LongArrayList asked = new LongArrayList();

  synchronized void add(Receipt receipt) {
    if (receipt.stale() || receipt.failed()) {
      return;
    }
    int at = floor(receipt.commit());
    if (at < 0 || commits.getLong(at) != receipt.commit()) {
      asked.add(at + 1, at < 0 ? 0 : asked.getLong(at));
      commits.add(++at, receipt.commit());
    }
    for (; at < asked.size() && asked.getLong(at) < receipt.sent(); at++) {
      asked.set(at, receipt.sent());
    }
  }

  /** When it was sent, or 0 if there is none. */
  synchronized long lastAskedUpTo(long commit) {
    int at = floor(commit);
    return at < 0 ? 0 : asked.getLong(at);
  }

  synchronized boolean anyAfter(long commit) {
    return !commits.isEmpty() && commits.topLong() > commit;
  }

  private int floor(long commit) {
    int found = Arrays.binarySearch(commits.elements(), 0, commits.size(), commit);
    return found >= 0 ? found : -found - 2;
  }
}
