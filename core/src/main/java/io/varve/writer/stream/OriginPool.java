package io.varve.writer.stream;

import io.varve.timeline.command.Outcome.Allocated;
import io.varve.writer.live.BucketedRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A task's pending origins: for each bucket, the one that takes rows now, and spares for later.
 *
 * <p>A bucket's origins are filled in the order in which they were minted. So a snapshot that holds
 * one of them also holds all that were filled before, and shows a prefix of each partition.
 */
final class OriginPool {
  /** A bucket that gets no row for this long gives its spares back. */
  private static final Duration IDLE = Duration.ofSeconds(4);

  /** With this many rows in a commit, more will come while that commit is in flight. */
  private static final int BUSY_ROWS = 8;

  /** Queries plan every pending origin, so scattered events must not leave spares everywhere. */
  private static final int MAX_SPARES = 48;

  private static final int BUSY_SPARES = 2;

  /**
   * Reading stops for each allocation. After one as slow as this, all buckets count as busy for a
   * while, or nearly every chunk would wait for one.
   */
  private static final Duration SLOW = Duration.ofMillis(100);

  private static final Duration WARY_FOR = Duration.ofMinutes(1);

  /** Takes the place of {@link #IDLE} meanwhile, unless the whole task is idle. */
  private static final Duration WARY_IDLE = Duration.ofSeconds(20);

  private static final long NONE = 0;

  /**
   * What a commit does with origins.
   *
   * @param filled in the order of their buckets
   * @param successors the buckets in which to mint spares
   */
  record Cut(List<Long> filled, List<Long> unused, List<Long> successors) {}

  private static final class BucketOrigins {
    final Queue<Long> spares = new PriorityQueue<>();
    long open = NONE;
    long lastFilled = NONE;
    long rows;
    long busyAtNanos;
    boolean recurring;
  }

  private final SortedMap<Long, BucketOrigins> byBucket = new TreeMap<>();
  private final List<Long> unused = new ArrayList<>();
  private int openCount;
  private boolean wary;
  private long slowAtNanos;
  private long filledAtNanos;

  /** What to allocate before some buckets can take rows: nothing, if all can. */
  List<Long> lacking(long[] buckets) {
    List<Long> wanted = new ArrayList<>();
    Arrays.stream(buckets).filter(bucket -> !canFill(bucket)).forEach(wanted::add);
    if (wary && !wanted.isEmpty()) {
      // A cut may come before the answer, and must not make a second allocation necessary.
      int room = Math.max(0, MAX_SPARES - spares());
      Arrays.stream(buckets).filter(this::hasNoSpare).limit(room).forEach(wanted::add);
    }
    return wanted;
  }

  /**
   * The same for a backlog's rows, which fill no origin. The task still needs one until their
   * commit, since flushes and hand-overs wait only for a task that has any.
   */
  List<Long> lackingAny(long[] buckets) {
    return buckets.length == 0 || openCount > 0 || spares() > 0
        ? List.of()
        : List.of(buckets[buckets.length - 1]);
  }

  private boolean hasNoSpare(long bucket) {
    BucketOrigins own = byBucket.get(bucket);
    return own == null || own.spares.isEmpty();
  }

  private int spares() {
    return byBucket.values().stream().mapToInt(own -> own.spares.size()).sum();
  }

  /** Learns how long reading had to wait for an allocation. */
  void waited(long sinceNanos, long nowNanos) {
    if (nowNanos - sinceNanos >= SLOW.toNanos()) {
      wary = true;
      slowAtNanos = nowNanos;
    }
  }

  private boolean canFill(long bucket) {
    BucketOrigins own = byBucket.get(bucket);
    return own != null && (own.open != NONE || !own.spares.isEmpty());
  }

  void add(List<Long> buckets, Allocated allocated, long nowNanos) {
    for (int i = 0; i < buckets.size(); i++) {
      BucketOrigins own = own(buckets.get(i));
      own.busyAtNanos = nowNanos;
      long origin = allocated.origin(i);
      // A commit's reply can be overtaken by that of a later allocation.
      (origin > own.lastFilled ? own.spares : unused).add(origin);
    }
  }

  private BucketOrigins own(long bucket) {
    return byBucket.computeIfAbsent(bucket, _ -> new BucketOrigins());
  }

  /** The origin of each run. No bucket may be {@link #lacking}. */
  long[] fill(BucketedRows rows, long nowNanos) {
    filledAtNanos = nowNanos;
    long[] origins = new long[rows.buckets().length];
    for (int run = 0; run < origins.length; run++) {
      BucketOrigins own = own(rows.buckets()[run]);
      if (own.open == NONE) {
        own.recurring = own.lastFilled != NONE;
        own.open = own.spares.remove();
        own.lastFilled = own.open;
        openCount++;
      }
      own.rows += rows.size(run);
      own.busyAtNanos = nowNanos;
      origins[run] = own.open;
    }
    return origins;
  }

  int openCount() {
    return openCount;
  }

  /** Ends the open origins. The previous commit's successors must have been added. */
  Cut cut(long nowNanos) {
    wary &= nowNanos - slowAtNanos < WARY_FOR.toNanos();
    dropIdleBuckets(nowNanos);
    return cut(successors());
  }

  /** As {@link #cut}, but gives all spares back and asks for none. */
  Cut cutAll() {
    for (BucketOrigins own : byBucket.values()) {
      own.spares.stream().sorted().forEach(unused::add);
      own.spares.clear();
    }
    return cut(List.of());
  }

  private Cut cut(List<Long> successors) {
    List<Long> filled = new ArrayList<>();
    for (BucketOrigins own : byBucket.values()) {
      if (own.open != NONE) {
        filled.add(own.open);
        own.open = NONE;
        own.rows = 0;
      }
    }
    openCount = 0;
    Cut cut = new Cut(filled, List.copyOf(unused), successors);
    unused.clear();
    return cut;
  }

  private void dropIdleBuckets(long nowNanos) {
    Duration idle = wary && nowNanos - filledAtNanos < IDLE.toNanos() ? WARY_IDLE : IDLE;
    for (var each = byBucket.values().iterator(); each.hasNext(); ) {
      BucketOrigins own = each.next();
      if (own.open == NONE && nowNanos - own.busyAtNanos >= idle.toNanos()) {
        own.spares.stream().sorted().forEach(unused::add);
        each.remove();
      }
    }
  }

  /**
   * A busy bucket keeps two spares: one to go on with at the next cut without waiting for that
   * commit, and one that has reached every router by the time it takes its first row.
   */
  private List<Long> successors() {
    List<Long> buckets = new ArrayList<>();
    byBucket.entrySet().stream()
        .filter(each -> each.getValue().open != NONE)
        .sorted(
            Comparator.comparingLong(
                (Map.Entry<Long, BucketOrigins> each) -> -each.getValue().rows))
        .forEachOrdered(each -> {
          BucketOrigins own = each.getValue();
          int wanted = wary || own.rows >= BUSY_ROWS ? BUSY_SPARES : own.recurring ? 1 : 0;
          int missing = Math.max(0, wanted - own.spares.size());
          buckets.addAll(Collections.nCopies(missing, each.getKey()));
        });
    int room = Math.max(MAX_SPARES - spares(), BUSY_SPARES);
    return List.copyOf(buckets.subList(0, Math.min(room, buckets.size())));
  }
}
