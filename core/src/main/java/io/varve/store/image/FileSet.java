package io.varve.store.image;

import io.varve.base.Interval;
import io.varve.cluster.api.ScanReply;
import io.varve.schema.Granularity;
import io.varve.store.cache.CachedSegment;
import io.varve.timeline.StoredRollup;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Files of neighbouring buckets, in the order of those, under a name that stands for them all. */
public final class FileSet {
  /** Passing over this many files costs about as much as looking a slot up. */
  private static final int FEW_FILES = 256;

  private static final FileSet NONE = new FileSet(0, List.of());

  /** No other set or file of this store ever has it. */
  public final long id;

  private final HeldFile[] files;

  /** Beside the files, so that a query on one key passes over the others' without a load. */
  private final long[] slots;

  /** Likewise, so that a search for a bucket touches no file. */
  private final long[] minTimes;

  /** The sum of the coverages of the first so many files. */
  private final long[] coverageBefore;

  private final long[] newestBefore;

  /** For each slot that was asked for alone, the ranks of the files that have it. */
  private final Map<Long, int[]> ranksBySlot = new ConcurrentHashMap<>(0);

  private final long lastCommit;

  private record Beside(long rollup, FileSet files) {}

  /** For each span, by the rollup that was last asked about. */
  private final Map<Interval, Beside> uncovered = new ConcurrentHashMap<>(0);

  public FileSet(long id, List<HeldFile> files) {
    this.id = id;
    lastCommit = files.stream().mapToLong(HeldFile::lastCommit).max().orElse(0);
    this.files = files.toArray(HeldFile[]::new);
    slots = files.stream().mapToLong(HeldFile::slots).toArray();
    minTimes = files.stream().mapToLong(HeldFile::minTime).toArray();
    coverageBefore = new long[slots.length + 1];
    newestBefore = new long[slots.length + 1];
    newestBefore[0] = Long.MIN_VALUE;
    for (int i = 0; i < slots.length; i++) {
      coverageBefore[i + 1] = coverageBefore[i] + ScanReply.coverageOf(this.files[i].origin());
      newestBefore[i + 1] = Math.max(newestBefore[i], this.files[i].maxTime());
    }
  }

  /** The coverage of the files between two ranks. */
  public long coverage(int from, int to) {
    return coverageBefore[to] - coverageBefore[from];
  }

  /** The latest time in the first so many files, or the least long. */
  public long newestBefore(int rank) {
    return newestBefore[rank];
  }

  public int size() {
    return files.length;
  }

  /** How many files lie in the buckets before the one that starts at this time. */
  public int rank(long bucketStart) {
    int low = 0;
    int high = files.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (minTimes[middle] < bucketStart) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds to {@code out} the files between two ranks that have rows in the wanted slots. */
  public void collect(int from, int to, long wanted, List<HeldFile> out) {
    if (to - from > FEW_FILES && Long.bitCount(wanted) == 1) {
      int[] ranks = ranksBySlot.computeIfAbsent(wanted, this::ranksWith);
      int found = Arrays.binarySearch(ranks, from);
      for (int at = found < 0 ? -found - 1 : found; at < ranks.length && ranks[at] < to; at++) {
        out.add(files[ranks[at]]);
      }
      return;
    }
    for (int i = from; i < to; i++) {
      if ((slots[i] & wanted) != 0) {
        out.add(files[i]);
      }
    }
  }

  /** Whether any of those files passes a test. */
  public boolean any(int from, int to, long wanted, Predicate<CachedSegment> test) {
    for (int i = from; i < to; i++) {
      if ((slots[i] & wanted) != 0 && test.test(files[i].copy())) {
        return true;
      }
    }
    return false;
  }

  public List<HeldFile> all() {
    return List.of(files);
  }

  /** Those within a rollup's span that it does not cover. */
  public FileSet beside(HeldRollup rollup, Granularity bucket) {
    StoredRollup stored = rollup.stored();
    if (lastCommit <= stored.cut() && !stored.isArchive()) {
      return NONE;
    }
    Beside known = uncovered.get(stored.span());
    if (known != null && known.rollup == rollup.id()) {
      return known.files;
    }
    FileSet late =
        new FileSet(
            0,
            Arrays.stream(files, rank(stored.span().start()), rank(stored.span().end()))
                .filter(file -> file.lastCommit() > stored.cutOf(bucket.floor(file.minTime())))
                .toList());
    uncovered.put(stored.span(), new Beside(rollup.id(), late));
    return late;
  }

  private int[] ranksWith(long slot) {
    return IntStream.range(0, slots.length).filter(rank -> (slots[rank] & slot) != 0).toArray();
  }
}
