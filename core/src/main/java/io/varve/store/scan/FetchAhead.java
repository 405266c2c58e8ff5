package io.varve.store.scan;

import io.varve.base.Clock;
import io.varve.base.Interval;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.query.plan.Params;
import io.varve.schema.Granularity;
import io.varve.segment.Segment;
import io.varve.segment.bytes.PageSets;
import io.varve.segment.bytes.WantedPages;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.cache.Wave;
import io.varve.store.image.BucketGroup;
import io.varve.store.image.FileSet;
import io.varve.store.image.FileTiers;
import io.varve.store.image.HeldFile;
import io.varve.store.image.TableImage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the pages just ahead of where a window such as "the last 24 hours" starts, for all keys.
 * Such a start needs raw rows, and a key that is seldom asked for would lack them every time. Safe
 * for many threads.
 */
final class FetchAhead {
  private static final Logger LOG = LoggerFactory.getLogger(FetchAhead.class);
  private static final long MINUTE = Granularity.MINUTE.millis();

  /** A window slides once its start has moved with the clock so often. */
  private static final int MIN_MOVES = 8;

  /**
   * A round begins each time that the start has moved by a minute, and covers so many. A slot that
   * is first asked for in between gets a round of its own.
   */
  private static final int MINUTES_AHEAD = 3;

  private static final int MAX_WINDOWS = 1_024;

  /** The pages for all windows take about this part of the cache at most. */
  private static final int CACHE_PART = 2;

  /** Few, so that queries keep most of the requests. */
  private static final int FILES_AT_ONCE = 16;

  /** Queries of one stage whose windows start equally long before they are asked. */
  private record Key(long table, int stripes, long stage, long minutesAgo) {}

  private static final class Window {
    long start = Long.MIN_VALUE;
    long nextRoundAt = Long.MIN_VALUE;
    long roundAtMillis;
    long slots;
    long fetchedSlots;
    int moves;
    boolean fetching;
  }

  private final SegmentCache cache;
  private final Clock clock;
  private final Executor threads;
  private final SequencedMap<Key, Window> windows = new LinkedHashMap<>();

  FetchAhead(SegmentCache cache, Clock clock, Executor threads) {
    this.cache = cache;
    this.clock = clock;
    this.threads = threads;
  }

  /** Hears of a request that met files which are not whole in the cache. */
  void observe(ScanRequest request, long stage, CompiledSelect select, TableImage image) {
    Params params = request.query().params();
    long start = select.timeRange(params).start();
    if (start == Long.MIN_VALUE || start % MINUTE == 0) {
      return;
    }
    long minutesAgo = Math.floorDiv(clock.wallMillis() - start + MINUTE / 2, MINUTE);
    Round round =
        advance(
            new Key(request.query().table(), request.range().stripes(), stage, minutesAgo),
            start,
            request.slots());
    if (round != null) {
      var _ =
          CompletableFuture.completedFuture(round.filesIn(image))
              .thenComposeAsync(
                  files -> round.fetch(files, select.open(params, Limits.NONE)), threads)
              .whenComplete((_, failure) -> end(round.window, failure));
    }
  }

  private synchronized @Nullable Round advance(Key key, long start, long slots) {
    Window window = Objects.requireNonNullElseGet(windows.get(key), Window::new);
    windows.putLast(key, window);
    if (windows.size() > MAX_WINDOWS) {
      windows.pollFirstEntry();
    }
    window.slots |= slots;
    if (start > window.start) {
      window.moves = start - MINUTE < window.start ? Math.min(MIN_MOVES, window.moves + 1) : 0;
      window.start = start;
    }
    boolean moved = start >= window.nextRoundAt;
    long due = moved ? window.slots : window.slots & ~window.fetchedSlots;
    if (window.moves < MIN_MOVES || window.fetching || due == 0) {
      return null;
    }
    long now = clock.wallMillis();
    window.fetching = true;
    window.fetchedSlots = window.slots;
    window.nextRoundAt = moved ? start + MINUTE : window.nextRoundAt;
    window.roundAtMillis = now;
    long sliding =
        windows.entrySet().stream()
            .filter(each ->
                each.getValue().moves == MIN_MOVES
                    && now - each.getValue().roundAtMillis < MINUTES_AHEAD * MINUTE)
            .map(each ->
                List.of(each.getKey().table, each.getKey().minutesAgo)) // These share most pages.
            .distinct()
            .count();
    return new Round(window, due, cache.capacityBytes() / CACHE_PART / sliding);
  }

  private synchronized void end(Window window, @Nullable Throwable failure) {
    window.fetching = false;
    if (failure != null) {
      LOG.debug("Cannot fetch ahead. A query that needs the pages will report why.", failure);
    }
  }

  /** Fetches what a window's queries will read in the next minutes. */
  private final class Round {
    private final Window window;
    private final long slots;
    private final Interval ahead;
    private final List<Span> spans = new ArrayList<>();
    private long bytesLeft;

    Round(Window window, long slots, long bytes) {
      this.window = window;
      this.slots = slots;
      ahead =
          new Interval(
              window.start, Granularity.MINUTE.floor(window.start) + MINUTES_AHEAD * MINUTE);
      bytesLeft = bytes;
      // A start just after a whole minute reads the raw rows of all later starts in that minute.
      for (long at = ahead.start();
          at < ahead.end();
          at = Granularity.MINUTE.floor(at) + MINUTE + 1) {
        spans.add(new Span(at, Long.MAX_VALUE));
      }
    }

    List<HeldFile> filesIn(TableImage image) {
      Granularity bucket = image.schema().segmentGranularity();
      long first = FileTiers.spanOf(ahead.start(), bucket).start();
      List<HeldFile> files = new ArrayList<>();
      for (BucketGroup group :
          image.groups().overlapping(new Interval(first, ahead.end()), bucket)) {
        for (FileSet set : List.of(group.bulk(), group.extra(), group.loose())) {
          set.collect(
              set.rank(bucket.floor(ahead.start())),
              set.rank(bucket.bucketOf(ahead.end()).end()),
              slots,
              files);
        }
      }
      files.removeIf(file ->
          file.copy().segment != null
              || !ahead.overlaps(new Interval(file.minTime(), file.maxTime() + 1)));
      return files;
    }

    CompletableFuture<Boolean> fetch(List<HeldFile> files, Scan scan) {
      if (files.isEmpty() || bytesLeft <= 0) {
        return CompletableFuture.completedFuture(true);
      }
      List<Ahead> needs =
          files.stream()
              .limit(FILES_AT_ONCE)
              .map(file -> new Ahead(file.copy(), scan, spans, new AtomicLong()))
              .toList();
      return cache
          .fetch(needs, "", Integer.MAX_VALUE, () -> {})
          .thenComposeAsync(
              wave -> {
                wave.close();
                for (int i = wave.segments().size() - 1; i >= 0; i--) {
                  if (wave.segments().get(i) != null) {
                    bytesLeft -= needs.get(i).bytes.get();
                    files.remove(i);
                  }
                }
                return fetch(files, scan);
              },
              threads);
    }
  }

  /** {@code bytes} is the size of the pages that it has wanted. */
  private record Ahead(CachedSegment file, Scan scan, List<Span> spans, AtomicLong bytes)
      implements Wave.Need {
    @Override
    public void addPages(Segment segment, WantedPages pages) {
      spans.forEach(times -> scan.wantForAnyValues(segment, times, pages));
      bytes.set(PageSets.bytes(pages.all(), segment.sizeBytes()));
    }

    @Override
    public Wave.Purpose purpose() {
      return Wave.Purpose.AHEAD;
    }
  }
}
