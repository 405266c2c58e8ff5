package io.varve.store.scan;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.cluster.FileShares;
import io.varve.cluster.RollupCover;
import io.varve.cluster.api.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.store.cache.CachedSegment;
import io.varve.store.image.BucketGroup;
import io.varve.store.image.FileSet;
import io.varve.store.image.FileTiers;
import io.varve.store.image.HeldRollup;
import io.varve.store.image.HeldRollup.Layer;
import io.varve.store.image.TableImage;
import io.varve.timeline.Rollups;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored rollups that one request reads. They are those of the {@link RollupCover}, unless the
 * request shares their rows with no other, and has a quicker way.
 */
final class RollupChoice {
  private static final int DAYS = Rollups.LENGTHS.indexOf(Rollups.DAY);

  private final TableImage image;
  private final ScanRequest request;
  private final CompiledSelect select;
  private final Granularity bucket;
  private final RollupRead.Share share;

  private final List<RollupRead> reads = new ArrayList<>();

  private RollupChoice(TableImage image, ScanRequest request, CompiledSelect select) {
    this.image = image;
    this.request = request;
    this.select = select;
    bucket = image.schema().segmentGranularity();
    int key = image.schema().keyColumn();
    long scanned = Scanner.restrictedColumn(request, key) < 0 ? Slots.ALL : request.slots();
    share = new RollupRead.Share(key, request.slots(), scanned);
  }

  /** In order of time. The window must be far enough from the ends of a long to be rounded. */
  static List<RollupRead> of(
      TableImage image, ScanRequest request, CompiledSelect select, Interval window) {
    RollupChoice choice = new RollupChoice(image, request, select);
    if (request.query().fastPaths()) {
      RollupCover.<HeldRollup, Layer>choose(
          select,
          request.query().params(),
          image.schema(),
          window,
          choice::startingIn,
          choice::read);
    }
    // Tools ask for no rows to learn a table's columns.
    if (select.select().limit() != 0) {
      choice.requireArchivesRead(window);
    }
    return choice.reads;
  }

  /** The spans of the archives that overlap some times, oldest first. */
  static List<Interval> archivesIn(TableImage image, Interval times) {
    List<Interval> spans = new ArrayList<>(0);
    for (HeldRollup day : image.rollups().get(DAYS).overlapping(times, Granularity.DAY)) {
      if (day.stored().isArchive()) {
        spans.add(day.stored().span());
      }
    }
    return spans;
  }

  /** A month has the rows of its archives. An hour has only those that came later. */
  private void requireArchivesRead(Interval window) {
    List<Interval> archives = archivesIn(image, window);
    int next = 0;
    for (Interval archive : archives) {
      Interval needed = archive.intersect(window);
      while (next < reads.size() && reads.get(next).times().end() < needed.end()) {
        next++;
      }
      if (next == reads.size()
          || !reads.get(next).times().encloses(needed)
          || !reads.get(next).rollup().stored().span().encloses(archive)) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "The query needs rows of %s, which retention has dropped. Begin at %s or later. Before that, a query may use only one projection that has a retention: its dimensions, either its measures or one of its sketches, and whole periods of its granularity."
                .formatted(needed, Instant.ofEpochMilli(archives.getLast().end())));
      }
    }
  }

  private List<HeldRollup> startingIn(int level, Interval starts) {
    List<HeldRollup> all = image.rollups().get(level).overlapping(starts, bucket);
    List<Long> lost = request.query().lostRollups();
    return lost.isEmpty()
        ? all
        : all.stream().filter(each -> !lost.contains(each.stored().cut())).toList();
  }

  private void read(HeldRollup rollup, Layer layer, Interval times) {
    Interval kept =
        choosesAlone(layer) && archivesIn(image, times).isEmpty()
            ? whereQuicker(layer, times)
            : times;
    if (request.slots() != Slots.ALL
        && FileShares.areWhole(select.rollupNeed(), share.keyColumn())) {
      add(rollup, layer, times, kept.equals(Interval.NONE));
    } else {
      add(rollup, layer, kept, false);
    }
  }

  private void add(HeldRollup rollup, Layer layer, Interval times, boolean declined) {
    if (times.start() < times.end()) {
      reads.add(
          new RollupRead(
              rollup,
              layer,
              share,
              layer.ownKey()
                  ? select
                      .keyFilter(request.query().params(), layer.shape().sortColumn(0))
                      .slotsToRead()
                  : Slots.ALL,
              times,
              WindowFiles.outward(times, bucket),
              declined));
    }
  }

  private boolean choosesAlone(Layer layer) {
    return request.range().isWhole() && (request.slots() == Slots.ALL || share.divides(layer));
  }

  /**
   * Segments that are loaded serve better than a rollup that must be fetched. They also keep the
   * buckets in which a window ends, for which layouts have finer means.
   */
  private Interval whereQuicker(Layer layer, Interval times) {
    FileSet files = layer.files();
    if (files.any(0, files.size(), request.slots(), RollupChoice::isAbsent)
        && areLoaded(times.start(), times.end())) {
      return new Interval(0, 0);
    }
    Interval inner = WindowFiles.inward(times, bucket);
    return new Interval(
        areLoaded(times.start(), inner.start()) ? inner.start() : times.start(),
        areLoaded(inner.end(), times.end()) ? inner.end() : times.end());
  }

  /** Whether that holds for all segments of the buckets that some times touch. */
  private boolean areLoaded(long from, long to) {
    if (from == to) {
      return true;
    }
    Interval buckets = WindowFiles.outward(new Interval(from, to), bucket);
    long first = FileTiers.spanOf(from, bucket).start();
    for (BucketGroup group : image.groups().overlapping(new Interval(first, to), bucket)) {
      for (FileSet set : List.of(group.bulk(), group.extra(), group.loose())) {
        if (set.any(
            set.rank(buckets.start()),
            set.rank(buckets.end()),
            request.slots(),
            RollupChoice::isAbsent)) {
          return false;
        }
      }
    }
    return true;
  }

  private static boolean isAbsent(CachedSegment file) {
    return file.segment == null;
  }
}
