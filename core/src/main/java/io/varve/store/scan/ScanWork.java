package io.varve.store.scan;

import io.varve.base.Interval;
import io.varve.cluster.FileShares;
import io.varve.cluster.RollupCover;
import io.varve.cluster.api.ScanReply;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.query.plan.Params;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.store.choice.RollupDemand;
import io.varve.store.image.BucketGroup;
import io.varve.store.image.FileSet;
import io.varve.store.image.FileTiers;
import io.varve.store.image.HeldFile;
import io.varve.store.image.TableImage;
import io.varve.store.layout.Layout;
import io.varve.store.layout.LayoutQuery;
import io.varve.store.tail.TailBlock;
import io.varve.store.tail.TailSlice;
import io.varve.timeline.Rollups;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one request must read of an image, as pieces that can be scanned in any order. */
final class ScanWork {
  /** Something to add to a scan exactly once. */
  interface Piece {
    void addTo(Scan scan);
  }

  /**
   * How a request uses the result cache.
   *
   * @param question null if it must not
   * @param scans opens more scans like the request's own; null if it may only use what is cached
   */
  record Caching(
      ResultCache cache, ResultCache.@Nullable Question question, @Nullable Supplier<Scan> scans) {}

  /** Reading so many takes several times as long as naming them and merging their result. */
  private static final long COSTLY_FRESH_ROWS = 16_384;

  private final Pieces pieces;
  private final List<RollupRead> rolled;
  private final LayoutQuery query;
  private final long newest;
  private long coverage;

  /** {@code scan} only estimates here. */
  ScanWork(
      TableImage image,
      ScanRequest request,
      CompiledSelect select,
      Scan scan,
      Caching caching,
      @Nullable Layout layout) {
    Params params = request.query().params();
    Interval times = select.timeRange(params);
    pieces = new Pieces(scan, request.slots(), layout);
    Interval window = RollupCover.windowOf(times);
    newest = newestNear(window.end() - 1, image);
    rolled = RollupChoice.of(image, request, select, window);
    WindowFiles files =
        new WindowFiles(
            image.groups(),
            image.schema().segmentGranularity(),
            window,
            request.slots(),
            FileShares.areWhole(select.rollupNeed(), image.schema().keyColumn()),
            rolled,
            layout);
    long alignment = 0;
    query = LayoutQuery.of(select, params, times, files.unrolled, request.slots(), image);
    if (layout != null) {
      layout.observe(query, image);
      alignment = layout.seeks() ? query.alignment() : 0;
    }
    SummaryReads summaries = new SummaryReads(files, pieces, alignment);
    coverage = files.coverage();
    boolean wide = request.want() == ScanRequest.Want.PARTIAL || request.slots() == Slots.ALL;
    Reuse reuse =
        caching.question == null
            ? null
            : new Reuse(caching.cache, caching.question, caching.scans, summaries, wide);
    List<FreshRead> fresh = visibleIn(image, request, times);
    if (reuse == null) {
      files.stretches.forEach(stretch -> summaries.add(stretch, Span.ALL, null));
      addUncached(files.all(), select);
    } else {
      // The legs of wide queries on one commit share the result of the whole tail instead.
      boolean together = request.want() == ScanRequest.Want.PARTIAL;
      List<FreshRead> taken = new ArrayList<>();
      fresh.removeIf(read -> !together && reuse.takes(read) && taken.add(read));
      reuse.addAll(taken);
    }
    caching.cache.countRead(pieces.segments());
    // On all keys or a large one, the total cost would be the rate of queries times that of events.
    if (reuse != null && (wide || FreshRead.rawRows(fresh, scan) >= COSTLY_FRESH_ROWS)) {
      reuse.addFresh(fresh);
    } else {
      fresh.forEach(read -> pieces.read(read, null));
    }
  }

  /** A bound on the times of all the image's rows in the bucket of some time. */
  private static long newestNear(long time, TableImage image) {
    Granularity width = image.schema().segmentGranularity();
    Interval bucket = width.bucketOf(time);
    long newest =
        RollupChoice.archivesIn(image, bucket).isEmpty() ? Long.MIN_VALUE : bucket.end() - 1;
    for (TailSlice slice : image.tail()) {
      newest =
          Math.max(
              newest, slice.block().minTime() < bucket.end() ? slice.block().maxTime() : newest);
    }
    BucketGroup group = image.groups().at(FileTiers.spanOf(time, width).start()).orElse(null);
    for (FileSet set :
        group == null ? List.<FileSet>of() : List.of(group.bulk(), group.extra(), group.loose())) {
      newest = Math.max(newest, set.newestBefore(set.rank(bucket.end())));
    }
    return newest;
  }

  /** See {@link ScanReply.Scanned#newest}. */
  long newest() {
    return newest;
  }

  private void addUncached(List<HeldFile> files, CompiledSelect select) {
    record Source(long start, Runnable add) {}
    List<Source> sources = new ArrayList<>();
    for (RollupRead read : rolled) {
      sources.add(new Source(read.times().start(), () -> read.addTo(pieces, null)));
    }
    for (HeldFile file : files) {
      sources.add(new Source(file.minTime(), () -> pieces.read(file, Span.ALL, null)));
    }
    if (!select.select().grouped()) {
      // A LIMIT on rows in order of time skips the most this way.
      sources.sort(Comparator.comparingLong(Source::start));
    }
    (select.prefersNewestFirst() ? sources.reversed() : sources).forEach(each -> each.add.run());
  }

  /** The tail's blocks that may have rows for a request. It accounts for all of them. */
  private List<FreshRead> visibleIn(TableImage image, ScanRequest request, Interval times) {
    long originSlots = image.schema().keyColumn() < 0 ? request.slots() : Slots.ALL;
    List<FreshRead> reads = new ArrayList<>(image.tail().size());
    coverage += (request.query().live() && !image.isShort()) ? image.liveCoverage() : 0;
    coverage -= image.tailCoverage();
    for (TailSlice slice : image.tail()) {
      coverage += slice.coverage();
      TailBlock block = slice.block();
      if (block.maxTime() >= times.start() && block.minTime() < times.end()) {
        boolean[] visible = slice.visibleTags(request.query().live(), originSlots);
        if (showsAny(visible)) {
          reads.add(new FreshRead(block, visible));
        }
      }
    }
    return reads;
  }

  /** A scan of committed rows passes over whole blocks of live ones. */
  private static boolean showsAny(boolean[] visible) {
    for (boolean shown : visible) {
      if (shown) {
        return true;
      }
    }
    return false;
  }

  /** It matches the timeline's only once every piece has been read exactly once. */
  long coverage() {
    return coverage + pieces.unread();
  }

  /** Whether each request of the query reads all the rows of its slots, and no others. */
  boolean keepsToItsSlots() {
    return rolled.stream().noneMatch(read -> read.layer().ownKey());
  }

  /** Those that the query can do without. */
  List<Long> lostRollups() {
    return rolled.stream()
        .filter(read -> read.isLost() && !read.rollup().stored().isArchive())
        .map(read -> read.rollup().stored().cut())
        .toList();
  }

  /** Call before anything is fetched. */
  RollupDemand.Use use(long table, long commit, TableImage image) {
    long projected = 0;
    boolean readsRows = false;
    for (RollupRead read : rolled) {
      readsRows |= read.layer().keepsRows();
      projected += read.layer().keepsRows() ? 0 : Rollups.lengthOf(read.times());
    }
    return new RollupDemand.Use(
        table, commit, image, query, projected, readsRows, pieces.lackingSegments());
  }

  Pieces pieces() {
    return pieces;
  }
}
