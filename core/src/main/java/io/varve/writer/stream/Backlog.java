package io.varve.writer.stream;

import io.varve.base.Clock;
import io.varve.cluster.api.Timeouts;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.RecordSource.Records;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows for how long records may have been waiting for a task, from when it saw where its
 * partitions end. Records' own times cannot tell, since their producers choose them.
 */
final class Backlog {
  /** How often a task asks whether it {@link #lags}. */
  static final Duration CHECK_EVERY = Timeouts.PAUSE.dividedBy(2);

  private static final long LAGS_AFTER = Timeouts.STREAM_LAGS_AFTER.toNanos();

  /** All that the source held at some time lies below these offsets. */
  private record Sighting(long atNanos, Map<Integer, Long> ends) {}

  private final Clock clock;
  private final Supplier<Duration> receiving;
  private final Deque<Sighting> unreached = new ArrayDeque<>();

  /** The latest ends of the partitions that are not published that far. */
  private final Map<Integer, Long> ends = new HashMap<>();

  /** All that the source held by then is published. */
  private long levelAtNanos;

  private long fetchedAtNanos;

  /** Set during a fetch that began with nothing left to read. */
  private @Nullable Long idleSinceNanos;

  /** When the first held records of the open generation, and of the one before, may have come. */
  private @Nullable Long openSinceNanos;

  private @Nullable Long committingSinceNanos;
  private boolean lagging;

  /** {@code receiving} is as in {@link RecordSource#receiving}. */
  Backlog(Clock clock, Supplier<Duration> receiving, boolean lagging) {
    this.clock = clock;
    this.receiving = receiving;
    this.lagging = lagging;
    fetchedAtNanos = clock.nanos();
    levelAtNanos = lagging ? fetchedAtNanos - LAGS_AFTER : fetchedAtNanos;
  }

  /** Takes the ends of the partitions that had unread records when the topic was looked up. */
  void started(Map<Integer, Long> unread) {
    if (unread.isEmpty()) {
      levelAtNanos = fetchedAtNanos;
    } else {
      ends.putAll(unread);
      unreached.add(new Sighting(fetchedAtNanos, new HashMap<>(unread)));
    }
  }

  void fetching() {
    idleSinceNanos = ends.isEmpty() ? clock.nanos() : null;
  }

  void fetchFailed() {
    idleSinceNanos = null;
  }

  /** A source may ask ahead, so what it tells is only as new as the end of the fetch before. */
  void fetched(Records records) {
    long idle = idleNanos();
    levelAtNanos += idle;
    fetchedAtNanos += idle;
    if (ends.isEmpty() || !ends.entrySet().containsAll(records.ends().entrySet())) {
      ends.putAll(records.ends());
      // To reach one that old would change nothing.
      unreached.removeIf(old -> clock.nanos() - old.atNanos > LAGS_AFTER);
      unreached.add(new Sighting(fetchedAtNanos, new HashMap<>(ends)));
    }
    idleSinceNanos = null;
    fetchedAtNanos = clock.nanos();
  }

  void published(Records records) {
    reach(ends, records);
    unreached.forEach(sighting -> reach(sighting.ends, records));
    while (!unreached.isEmpty() && unreached.getFirst().ends.isEmpty()) {
      levelAtNanos = unreached.removeFirst().atNanos;
    }
  }

  /** The records that are about to be published wait on, since a unique table has no live rows. */
  void heldUntilCommit() {
    if (openSinceNanos == null) {
      openSinceNanos = levelAtNanos;
    }
  }

  void cut() {
    committingSinceNanos = openSinceNanos;
    openSinceNanos = null;
  }

  void committed() {
    committingSinceNanos = null;
  }

  /** A task that has begun to lag goes on until it is well clear, since each change is a commit. */
  boolean lags() {
    Long held = committingSinceNanos != null ? committingSinceNanos : openSinceNanos;
    long age = clock.nanos() - (held != null ? held : levelAtNanos + idleNanos());
    lagging = age >= (lagging ? LAGS_AFTER / 2 : LAGS_AFTER);
    return lagging;
  }

  /** No record waits while the source waits for one. A fetch that takes too long shows nothing. */
  private long idleNanos() {
    long waited = idleSinceNanos == null ? 0 : clock.nanos() - idleSinceNanos;
    long held = Math.max(0, waited - receiving.get().toNanos());
    return held <= RecordSource.LONGEST_FETCH.toNanos() ? held : 0;
  }

  /** Removes the ends that some records reach. */
  private static void reach(Map<Integer, Long> ends, Records records) {
    records
        .next()
        .forEach((partition, next) ->
            ends.computeIfPresent(partition, (_, end) -> next.offset() >= end ? null : end));
  }
}
