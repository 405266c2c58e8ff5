package io.varve.store.cache;

import io.varve.base.Clock;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.timeline.FileRef;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The held segments that object storage lacks or has damaged, and when to see whether each has been
 * put back. Safe for many threads.
 */
final class UnreadableFiles {
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

  /** About a megabyte a second. */
  private static final long PAUSE_NANOS_PER_BYTE = 1_000;

  private static final int RETRIED_AT_ONCE = 4;

  private record Fault(String reason, long sinceNanos, long retryAtNanos) {}

  private final Clock clock;
  private final SequencedMap<CachedSegment, Fault> faults = new LinkedHashMap<>();

  UnreadableFiles(Clock clock) {
    this.clock = clock;
  }

  static boolean blamesTheFile(VarveException failure) {
    return failure.code() == ErrorCode.DAMAGED || failure.code() == ErrorCode.NOT_FOUND;
  }

  /**
   * A missing file costs one request to try. A damaged one must be fetched whole, so its pause
   * grows with its size, and with how long it has been damaged.
   */
  synchronized void note(CachedSegment entry, VarveException failure) {
    if (!blamesTheFile(failure)) {
      return;
    }
    boolean damaged = failure.code() == ErrorCode.DAMAGED;
    entry.unreadable = true;
    long now = clock.nanos();
    Fault before = faults.get(entry);
    long since = before == null ? now : before.sinceNanos;
    long pause =
        entry.file.length() * PAUSE_NANOS_PER_BYTE + Math.min(now - since, LONGEST_PAUSE.toNanos());
    faults.putLast(entry, new Fault(failure.getMessage(), since, damaged ? now + pause : now));
  }

  synchronized void forget(CachedSegment entry) {
    entry.unreadable = false;
    faults.remove(entry);
  }

  synchronized Set<FileRef> files() {
    return faults.keySet().stream().map(entry -> entry.file).collect(Collectors.toSet());
  }

  /** A few that are to be tried again. */
  synchronized List<CachedSegment> due() {
    long now = clock.nanos();
    faults.keySet().removeIf(entry -> entry.holders == 0);
    return faults.entrySet().stream()
        .filter(each -> now - each.getValue().retryAtNanos >= 0)
        .map(Map.Entry::getKey)
        .limit(RETRIED_AT_ONCE)
        .toList();
  }

  /** What an operator must know, or nothing. */
  synchronized String problem() {
    List<String> reasons =
        faults.entrySet().stream()
            .filter(each -> each.getKey().holders > each.getKey().hopeful)
            .map(each -> each.getValue().reason)
            .toList();
    return reasons.isEmpty()
        ? ""
        : "Queries fail on segments that are missing or damaged in object storage (%d here): %s. Run `varve verify`."
            .formatted(reasons.size(), Collections.min(reasons));
  }
}
