package io.varve.store.cache;

import io.micrometer.core.instrument.MeterRegistry;
import io.varve.base.Clock;
import io.varve.base.Interval;
import io.varve.segment.Segment;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * The segments that a store has open. One stays while something holds it and there is room. Past
 * the capacity the least used pages make way, and are fetched again when a query needs them. Safe
 * for many threads.
 */
public final class SegmentCache {
  /**
   * Threads enough for preloads and a restart's openings, and some more for what a commit is
   * waiting for.
   */
  public static final int LOADERS = 3 * Preloads.AT_ONCE + 12;

  /**
   * What the requests that queries wait for may use.
   *
   * @param threads starts each task at once
   */
  public record Fetchers(Executor threads, long heapBytes) {}

  /** For scans that are starting, and ad hoc ones that will want it again. */
  private static final Duration KEEP_RELEASED = Duration.ofSeconds(8);

  private final LocalCopies copies;
  private final Clock clock;
  private final Holds holds;
  private final CacheSpace space;
  private final UnreadableFiles unreadable;
  private final Loads loads;
  private final Preloads preloads;
  private final Preloads favourites;
  private final Preloads reopenings;
  private final Waves waves;
  private final Scrubber scrubber;
  private final WorkingSet workingSet;
  private final Object evicting = new Object();

  public SegmentCache(LocalCopies copies, Executor loaders, Clock clock, long capacityBytes) {
    this(copies, loaders, new Fetchers(loaders, Long.MAX_VALUE), clock, capacityBytes);
  }

  public SegmentCache(
      LocalCopies copies, Executor loaders, Fetchers fetchers, Clock clock, long capacityBytes) {
    this.copies = copies;
    this.clock = clock;
    holds = new Holds(clock);
    space = new CacheSpace(copies, capacityBytes, fetchers.threads);
    unreadable = new UnreadableFiles(clock);
    loads = new Loads(copies, space, unreadable, loaders, fetchers.threads);
    preloads =
        new Preloads(
            this::worthLoading, entry -> load(entry, CacheSpace.Reason.SPARE_ROOM), loaders);
    favourites =
        new Preloads(
            entry -> entry.holders > 0 && entry.segment == null, this::loadInRuns, loaders);
    reopenings =
        new Preloads(
            entry -> copies.claimLeftover(entry.file) > 0,
            entry -> whileHeld(entry, held -> loads.open(held, CacheSpace.Reason.QUERY).done()),
            loaders);
    waves = new Waves(holds, loads, new FetchQueue(fetchers.heapBytes), capacityBytes);
    scrubber = new Scrubber(space, preloads);
    workingSet = new WorkingSet(holds, clock);
  }

  /** If an earlier run left some of the segment, that is opened in the background. */
  public CachedSegment hold(StoredSegment stored) {
    CachedSegment entry = holds.hold(stored, false);
    if (copies.claimLeftover(entry.file) > 0) {
      reopenings.add(entry);
    }
    return entry;
  }

  public void release(CachedSegment entry) {
    holds.release(entry, false);
  }

  /** Holds a segment that may never be committed, and whose file may then be deleted at once. */
  public CachedSegment holdAhead(StoredSegment stored) {
    return holds.hold(stored, true);
  }

  public void releaseAhead(CachedSegment entry) {
    holds.release(entry, true);
  }

  /** A number for a file or a set of files, which is never given again. */
  public long nextId() {
    return holds.nextId();
  }

  /** Loads all of a segment now. After a failure, the next call tries again. */
  public CompletableFuture<Segment> load(CachedSegment entry) {
    return load(entry, CacheSpace.Reason.LIKELY_USE);
  }

  private CompletableFuture<Segment> load(CachedSegment entry, CacheSpace.Reason reason) {
    return whileHeld(entry, held -> loads.load(held, reason));
  }

  /**
   * Loads a segment that queries are already reading. They fetch their own pages meanwhile, where
   * one download would keep them waiting for all of it, and others for the room that it takes.
   */
  private CompletableFuture<?> loadInRuns(CachedSegment entry) {
    return whileHeld(entry, held -> loads.open(held, CacheSpace.Reason.QUERY).done())
        .thenCompose(_ -> load(entry));
  }

  /** The one given may have been forgotten. */
  private <T> T whileHeld(CachedSegment entry, Function<CachedSegment, T> begin) {
    CachedSegment current = holds.hold(entry.stored, false);
    try {
      return begin.apply(current);
    } finally {
      release(current);
    }
  }

  /**
   * The same as {@link #loadAll}, but it leaves out large segments that are unlikely to be read. If
   * the others would push much else out of the cache, they are only preloaded. Queries then fetch
   * what they need of them.
   */
  public CompletableFuture<?> loadUnlessMany(List<CachedSegment> wanted) {
    List<CachedSegment> likely =
        wanted.stream().filter(entry -> !BulkLoads.isLarge(entry) || isLikely(entry)).toList();
    if (isLittle(likely.stream().mapToLong(loads::lackingBytes).sum())) {
      return loadAll(likely);
    }
    likely.forEach(this::preload);
    return loadAll(List.of());
  }

  /**
   * Whether a held segment is worth loading before a query asks for it. If the cache cannot have
   * them all, only the newest are. Filling it with others would keep the disk and the network busy
   * just when queries need them, and each page that those fetch would first have to evict one. A
   * small hour that queries keep reading counts too, or each key would fetch its next version anew.
   */
  boolean isLikely(CachedSegment entry) {
    return holds.heldBytes() <= capacityBytes()
        || isLittle((long) holds.bytesSince(entry))
        || (workingSet.isInBusyHour(entry) && isLittle(holds.heldBytesOf(Holds.hourOf(entry))));
  }

  /** How many spans like this one have begun since it did, and at least one. */
  public double spansSince(Interval span) {
    double age = (double) (clock.wallMillis() - span.start());
    return Math.max(1, age / (double) (span.end() - span.start()));
  }

  /** Whether so many new bytes are worth having even if others must make way. */
  public boolean isLittle(long bytes) {
    return bytes
        <= Math.max(Loads.MIN_BYTES_AT_ONCE, space.capacityBytes() / Evictor.PROBATION_PART);
  }

  /** Loads segments now, the small ones with one request for each object. */
  public CompletableFuture<?> loadAll(List<CachedSegment> wanted) {
    List<CachedSegment> current =
        wanted.stream().map(entry -> holds.hold(entry.stored, false)).toList();
    try {
      return loads.loadAll(current);
    } finally {
      current.forEach(this::release);
    }
  }

  /**
   * Fetches the pages for the first few of some needs, in their turn. It must close that wave
   * before it asks for the next.
   *
   * @param lacking how many files the whole scan lacked
   * @param checkWanted throws once the query has ended, so that nothing more is fetched for it
   */
  public CompletableFuture<Wave> fetch(
      List<? extends Wave.Need> needs, String tenant, int lacking, Runnable checkWanted) {
    return waves.fetch(needs, tenant, lacking, checkWanted);
  }

  public void export(MeterRegistry metrics) {
    waves.export(metrics);
  }

  /** Loads a segment in the background, latest request first, if it is likely and has room. */
  public void preload(CachedSegment entry) {
    preloads.add(entry);
  }

  /**
   * The same for one that queries are likely to read, for which others make way. If the cache has
   * some of it, queries have already shown what they read.
   */
  public void preloadFavourite(CachedSegment entry) {
    boolean known = entry.opening() != null || copies.claimLeftover(entry.file) > 0;
    (known ? preloads : favourites).add(entry);
  }

  boolean worthLoading(CachedSegment entry) {
    return loads.worthLoading(entry) && isLikely(entry);
  }

  public boolean preloading() {
    return preloads.busy() || favourites.busy() || reopenings.busy();
  }

  public long capacityBytes() {
    return space.capacityBytes();
  }

  public long loadedBytes() {
    return space.loadedBytes();
  }

  /** The size of the pages that queries keep reading, whether they are cached or not. */
  public long workingSetBytes() {
    return workingSet.bytes();
  }

  /** Brings {@link #workingSetBytes} up to date. Call it every second or so, on one thread. */
  public void measureWorkingSet() {
    workingSet.tend();
  }

  public int loadedSegments() {
    return space.loadedSegments();
  }

  /** What an operator must know of the files that are held, or nothing. */
  public String problem() {
    return unreadable.problem();
  }

  /** The files that object storage was found to lack, or to have damaged. */
  public Set<FileRef> unreadableFiles() {
    return unreadable.files();
  }

  /** Tries a few unreadable segments again, since their files may have been put back. */
  public void retryUnreadable() {
    for (CachedSegment entry : unreadable.due()) {
      var _ = load(entry);
    }
  }

  /**
   * Frees segments that nothing has held for a while, nor since the given time, unless scans are
   * reading them. It blocks.
   */
  public void evictReleased(long beforeNanos, Set<CachedSegment> inUse) {
    evictReleasedBy(Math.min(beforeNanos, clock.nanos() - KEEP_RELEASED.toNanos()), inUse);
  }

  /**
   * The same for an erasure, however lately they were let go.
   *
   * @return whether they are gone. It frees none while a scan reads one of them.
   */
  public boolean evictReleasedAtOnce(long beforeNanos, Set<CachedSegment> inUse) {
    if (inUse.stream().anyMatch(entry -> holds.wasReleasedBy(beforeNanos, entry))) {
      return false;
    }
    evictReleasedBy(beforeNanos, inUse);
    return true;
  }

  /** One at a time, so that none returns while another is still deleting what it took. */
  private void evictReleasedBy(long horizon, Set<CachedSegment> inUse) {
    synchronized (evicting) {
      for (CachedSegment entry; (entry = holds.takeReleasedBy(horizon)) != null; ) {
        if (!inUse.contains(entry)) {
          space.unload(entry);
        }
        holds.forget(entry);
      }
    }
    copies.reclaim();
  }

  /** Replaces the damaged among the next few copies, before a query has to wait. It blocks. */
  public void scrub(long bytes) {
    scrubber.scrub(bytes);
  }
}
