package io.varve.query.exec;

import io.netty.buffer.Unpooled;
import io.varve.query.exec.group.GroupParts;
import io.varve.query.exec.group.Grouper;
import io.varve.query.exec.kernel.Workspace;
import io.varve.query.plan.Select;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The groups that a scan set aside whenever its tables outgrew the processor's cache.
 *
 * <p>A group that comes again is then held twice. So each time that the parts have doubled, one is
 * merged as a sample. If it shrinks much, all are, and the tables may grow to hold every group.
 */
final class ManyGroups {
  /** A table of this many entries, and of a few batches more, still fits in the cache. */
  static final int CACHED_ENTRIES = 48 << 10;

  private static final long FIRST_SAMPLE_BYTES = 4 << 20;

  /** Merging early pays for itself only if it leaves at most this share. */
  private static final double SHARE_WORTH_TIME = 0.3;

  private static final double SHARE_WORTH_MEMORY = 0.8;

  final GroupParts parts = new GroupParts();

  /** Holds one part at a time. */
  final Grouper merged;

  private final Limits limits;
  private long maxEntries = CACHED_ENTRIES;
  private long sampledAtBytes = FIRST_SAMPLE_BYTES / 2;

  ManyGroups(Select select, Workspace workspace, Limits limits) {
    this.limits = limits;
    merged = new Grouper(select, workspace.withOwnKeys(), true);
  }

  /** How large a scan's tables may grow before they are set aside. */
  long maxEntries() {
    return maxEntries;
  }

  long bytes() {
    return parts.bytes() + merged.bytes();
  }

  /** Merges the parts' runs if they repeat too many groups. Call it after adding runs. */
  void dropRepeats() {
    long bytes = parts.bytes();
    boolean tight = bytes > limits.maxBytes() / 2;
    if (bytes < sampledAtBytes + (tight ? sampledAtBytes / 4 : sampledAtBytes)) {
      return;
    }
    int sample =
        IntStream.range(0, GroupParts.COUNT)
            .boxed()
            .filter(part -> parts.bytesOf(part) >= bytes / GroupParts.COUNT)
            .min(Comparator.comparingLong(parts::bytesOf))
            .orElseThrow();
    long before = parts.bytesOf(sample);
    long entries = condense(parts.take(sample));
    double left = (double) parts.bytesOf(sample) / (double) before;
    if (left <= (tight ? SHARE_WORTH_MEMORY : SHARE_WORTH_TIME)) {
      for (int part = 0; part < GroupParts.COUNT; part++) {
        entries += part == sample ? 0 : condense(parts.take(part));
      }
      maxEntries = tight ? maxEntries : Math.max(maxEntries, 2 * entries);
    }
    sampledAtBytes = Math.max(FIRST_SAMPLE_BYTES / 2, parts.bytes());
  }

  /** Sets one part's runs aside again as one run, and returns how many entries that has. */
  int condense(List<byte[]> runs) {
    merge(runs);
    int entries = Math.max(merged.groups(), merged.hashedEntries());
    merged.moveTo(parts);
    return entries;
  }

  /** Moves one part's runs into {@link #merged}. */
  void merge(List<byte[]> runs) {
    for (byte[] run : runs) {
      merged.merge(Unpooled.wrappedBuffer(run));
      limits.check(merged.bytes(), 0, 0);
    }
    runs.clear();
  }
}
