package io.varve.store.admission;

import io.varve.cluster.api.Timeouts;
import io.varve.store.scheduler.FairQueue;
import java.time.Duration;

/**
 * What a scan takes a place for. Each class has places of its own, so that no scan waits for much
 * longer ones. A scan only ever moves to a later class, and keeps its place between its steps.
 */
enum ScanClass implements FairQueue.Priced {
  SHORT,
  MEDIUM,
  LONG,

  /** It lacks a few files, and mostly waits for object storage. */
  FETCHING,

  /** It lacks many files, or has both fetched and run for long. It takes a place for each file. */
  COLD,

  /** On an image made from its request. It may fetch every file that it reads. */
  AD_HOC;

  private static final int FEW_FILES = 32;

  /** Enough to keep busy the requests to storage. More would only evict each other's pages. */
  private static final int COLD_FILES = 1_024;

  private static final long SHORT_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MEDIUM_NANOS = Duration.ofMillis(100).toNanos();

  /** Unlike a core, storage gets no faster while a queue is waited out. */
  private static final long COLD_WAIT_NANOS = Duration.ofMillis(1_500).toNanos();

  /** When all want more, short scans get this many times the time of another class. */
  private static final int SHORT_SHARES = 3;

  /** The class that a scan of this one is in once it has run for so long. */
  ScanClass after(long spentNanos) {
    return switch (this) {
      case SHORT -> spentNanos > SHORT_NANOS ? MEDIUM.after(spentNanos) : this;
      case MEDIUM -> spentNanos > MEDIUM_NANOS ? LONG : this;
      case FETCHING -> spentNanos > MEDIUM_NANOS ? COLD : this;
      case LONG, COLD, AD_HOC -> this;
    };
  }

  static ScanClass lacking(int files) {
    return files <= FEW_FILES ? FETCHING : COLD;
  }

  int places(int cores) {
    return switch (this) {
      // Enough that no core idles while a place changes hands.
      case SHORT -> 4 * cores;
      case MEDIUM -> Math.max(2, cores);
      // They hold the most memory, and can each use several cores.
      case LONG -> Math.max(2, cores / 2);
      case FETCHING -> 256;
      case COLD -> COLD_FILES;
      case AD_HOC -> 16;
    };
  }

  boolean needsOnlyCores() {
    return compareTo(LONG) <= 0;
  }

  /** How many of the places one scan takes. */
  int placesFor(int lackedFiles) {
    return this == COLD ? Math.clamp(lackedFiles, FEW_FILES, COLD_FILES / 4) : 1;
  }

  /** How long a scan with such a timeout may wait before that shows an overload. */
  long patienceNanos(long timeoutNanos) {
    return this == COLD ? COLD_WAIT_NANOS : Timeouts.waitedOutNanos(timeoutNanos);
  }

  @Override
  public int price() {
    return this == SHORT ? 1 : SHORT_SHARES;
  }
}
