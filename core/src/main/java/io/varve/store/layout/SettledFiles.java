package io.varve.store.layout;

import io.varve.store.cache.CachedSegment;
import io.varve.store.image.HeldFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Guesses which files will stay long enough for a summary of them to pay: those that have stayed a
 * while, and those that came together as much of their bucket. Merges take the small and the young.
 * For one thread.
 */
final class SettledFiles {
  static final Duration AGE = Duration.ofMinutes(1);

  private static final int MIN_SHARE = 4;
  private static final int MAX_SIZE_RATIO = 8;

  /** A smaller bucket is quick to read without its summary. */
  private static final long DENSE_ROWS = 2_000_000;

  /** Files that are summarized apart, so that late rows do not cost a dense bucket its summary. */
  enum Layer {
    BASE,
    LATER
  }

  private record Guess(long settlesAtNanos, Layer layer) {}

  private final boolean layered;
  private Map<CachedSegment, Guess> guesses = Map.of();
  private Map<CachedSegment, Guess> next = new HashMap<>();

  /** Unless it is {@code layered}, every file is in the base. */
  SettledFiles(boolean layered) {
    this.layered = layered;
  }

  /** The settled ones among all of a bucket's files. */
  Map<Layer, List<HeldFile>> of(List<HeldFile> bucket, long now) {
    long rows = 0;
    long newRows = 0;
    long largest = 0;
    for (HeldFile file : bucket) {
      rows += file.rows();
      newRows += guesses.containsKey(file.copy()) ? 0 : file.rows();
      largest = Math.max(largest, file.rows());
    }
    boolean bulk = newRows * MIN_SHARE >= rows;
    Map<Layer, List<HeldFile>> settled = new EnumMap<>(Layer.class);
    for (HeldFile file : bucket) {
      Guess guess = guesses.get(file.copy());
      if (guess == null) {
        boolean lasting = bulk && file.rows() * MAX_SIZE_RATIO >= largest;
        Layer layer = lasting || !layered || rows < DENSE_ROWS ? Layer.BASE : Layer.LATER;
        guess = new Guess(bulk ? now : now + AGE.toNanos(), layer);
      }
      next.put(file.copy(), guess);
      if (now - guess.settlesAtNanos >= 0) {
        settled.computeIfAbsent(guess.layer, _ -> new ArrayList<>()).add(file);
      }
    }
    return settled;
  }

  /** Forgets the files that were not asked about since the last call. */
  void endRound() {
    guesses = next;
    next = new HashMap<>();
  }
}
