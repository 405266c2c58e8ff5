package io.varve.store.cache;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The files of an earlier run that this one has not opened yet. Safe for many threads. */
@SuppressWarnings("NonAtomicVolatileUpdate") // They are written only under the lock.
final class Leftovers {
  private record Found(Path path, long bytes, long writtenAtMillis) {}

  /** With their sizes, oldest first. */
  private final SequencedMap<Path, Long> unclaimed = new LinkedHashMap<>();

  private final Map<Path, Long> claimed = new HashMap<>();

  // Read without the lock, which is held while a file is deleted.
  private volatile long unclaimedBytes;
  private volatile long claimedBytes;

  Leftovers(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      files
          .gather(Gatherers.mapConcurrent(Preloads.AT_ONCE, Leftovers::measure))
          .sorted(Comparator.comparingLong(Found::writtenAtMillis))
          .forEach(found -> unclaimed.put(found.path, found.bytes));
    }
    unclaimedBytes = unclaimed.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Found measure(Path path) {
    long bytes = Math.max(1, path.toFile().length());
    try {
      BitSet pages = PageList.read(path);
      bytes = pages == null ? bytes : PageList.diskBytes(pages, bytes);
    } catch (IOException _) {
      // It will be found damaged, if it is ever opened.
    }
    return new Found(path, bytes, path.toFile().lastModified());
  }

  synchronized boolean isEmpty() {
    return unclaimed.isEmpty() && claimed.isEmpty();
  }

  /** See {@link LocalCopies#claimLeftover}. */
  synchronized long claim(Path path) {
    Long bytes = unclaimed.remove(path);
    if (bytes != null) {
      unclaimedBytes -= bytes;
      claimedBytes += bytes;
      claimed.put(path, bytes);
    }
    return claimed.getOrDefault(path, 0L);
  }

  long claimedBytes() {
    return claimedBytes;
  }

  long unclaimedBytes() {
    return unclaimedBytes;
  }

  /** Tells whether a file is one of these, which it then no longer is. */
  synchronized boolean take(Path path) {
    long bytes = claim(path);
    claimedBytes -= bytes;
    return claimed.remove(path) != null;
  }

  /** Deletes the oldest of those that nobody has claimed, until the rest fit. */
  void trimTo(long bytes) {
    while (deleteOldestIfOver(bytes)) {}
  }

  private synchronized boolean deleteOldestIfOver(long bytes) {
    if (unclaimed.isEmpty() || unclaimedBytes <= bytes) {
      return false;
    }
    Map.Entry<Path, Long> oldest = unclaimed.pollFirstEntry();
    unclaimedBytes -= oldest.getValue();
    DiskCopy.delete(oldest.getKey());
    return true;
  }
}
