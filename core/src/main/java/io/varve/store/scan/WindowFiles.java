package io.varve.store.scan;

import io.varve.base.Interval;
import io.varve.cluster.BucketArray;
import io.varve.cluster.FileShares;
import io.varve.query.exec.read.Span;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.store.image.BucketGroup;
import io.varve.store.image.FileSet;
import io.varve.store.image.FileTiers;
import io.varve.store.image.HeldFile;
import io.varve.store.layout.GroupCover;
import io.varve.store.layout.Layout;
import io.varve.store.layout.Summary;
import io.varve.timeline.StoredRollup;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files that may hold rows of some slots in a window of time. Each is listed once, unless a
 * summary or a stored rollup stands for it.
 */
final class WindowFiles {
  /** Beyond the id of any file or set. */
  private static final long IDS_OF_PARTS = 1L << 43;

  /** Fewer files are as quick to read as to look up. */
  private static final int MIN_RUN_FILES = 4;

  /** The files between two ranks of a lasting set, whose buckets lie wholly inside the window. */
  record Run(FileSet set, int from, int to, boolean bulk, Interval buckets) {}

  final Interval window;
  final Granularity bucket;
  final List<Run> runs = new ArrayList<>();

  /** The lasting files that are in no run. */
  final List<HeldFile> singles = new ArrayList<>();

  /** The files that are likely to be merged soon. */
  final List<HeldFile> loose = new ArrayList<>();

  /** The stored rollups that stand for other files, in order of time. */
  final List<RollupRead> rolled;

  /** The times between their buckets, from the earliest to the latest that there can be. */
  final List<Interval> unrolled = new ArrayList<>(2);

  /** The summaries that stand for all other files. */
  final List<GroupCover.Stretch> stretches = new ArrayList<>();

  private final @Nullable Layout layout;
  private final long slots;
  private final boolean wholeFiles;
  private final Interval allTouched;
  private final Interval allEnclosed;
  private long coverage;

  /** For {@code wholeFiles}, see {@link FileShares}. */
  WindowFiles(
      BucketArray<BucketGroup> groups,
      Granularity bucket,
      Interval window,
      long slots,
      boolean wholeFiles,
      List<RollupRead> rolled,
      @Nullable Layout layout) {
    this.wholeFiles = wholeFiles;
    this.rolled = rolled;
    this.layout = layout;
    this.bucket = bucket;
    this.slots = slots;
    this.window = window;
    allTouched = outward(window, bucket);
    allEnclosed = inward(window, bucket);
    long from = Long.MIN_VALUE;
    for (RollupRead read : rolled) {
      if (from < read.buckets().start()) {
        unrolled.add(new Interval(from, read.buckets().start()));
      }
      from = read.buckets().end();
    }
    unrolled.add(new Interval(from, Long.MAX_VALUE));
    if (window.start() < window.end()) {
      long first = FileTiers.spanOf(window.start(), bucket).start();
      groups.overlapping(new Interval(first, window.end()), bucket).forEach(this::add);
      singles.removeIf(this::isOutside);
      loose.removeIf(this::isOutside);
    }
  }

  private boolean isOutside(HeldFile file) {
    return file.maxTime() < window.start() || file.minTime() >= window.end();
  }

  /** An interval with each end moved inward to a grid. They may cross. */
  static Interval inward(Interval interval, Granularity grid) {
    return new Interval(ceiling(interval.start(), grid), grid.floor(interval.end()));
  }

  static Interval outward(Interval interval, Granularity grid) {
    return new Interval(grid.floor(interval.start()), ceiling(interval.end(), grid));
  }

  private static long ceiling(long time, Granularity grid) {
    return grid.floor(time + grid.millis() - 1);
  }

  /** That of the files that were listed or ruled out, and of the buckets' other origins. */
  long coverage() {
    return coverage;
  }

  List<HeldFile> filesOf(Run run) {
    List<HeldFile> files = new ArrayList<>(BucketGroup.BUCKETS);
    list(run.set, run.from, run.to, Slots.ALL, files);
    return files;
  }

  /** A summary of whole files is listed only if the request is to read them all. */
  long slotsOfSummaries() {
    return wholeFiles ? slots : Slots.ALL;
  }

  /** Names what the request reads of a listed file. At another commit that may be more or less. */
  long idOf(HeldFile file) {
    return file.copy().id + ((file.slots() & ~slots) == 0 ? 0 : IDS_OF_PARTS);
  }

  List<HeldFile> all() {
    List<HeldFile> files = new ArrayList<>(singles);
    files.addAll(loose);
    runs.forEach(run -> list(run.set, run.from, run.to, Slots.ALL, files));
    return files;
  }

  private void add(BucketGroup group) {
    coverage += group.coverage(allTouched);
    for (RollupRead read : rolled) {
      if (read.buckets().overlaps(group.span())) {
        addBeside(read, group, group.bulk(), singles);
        addBeside(read, group, group.extra(), singles);
        addBeside(read, group, group.loose(), loose);
      }
    }
    for (Interval gap : unrolled) {
      if (gap.intersect(allTouched).overlaps(group.span())) {
        add(group, gap);
      }
    }
  }

  /** Accounts for a set's files in a rollup's buckets, and lists those that came after its cut. */
  private void addBeside(RollupRead read, BucketGroup group, FileSet set, List<HeldFile> out) {
    Interval buckets = read.buckets();
    coverage += set.coverage(rank(group, set, buckets.start()), rank(group, set, buckets.end()));
    if (read.declined()) {
      List<HeldFile> all = new ArrayList<>();
      set.collect(rank(group, set, buckets.start()), rank(group, set, buckets.end()), slots, all);
      StoredRollup rollup = read.rollup().stored();
      all.stream()
          .filter(file -> file.lastCommit() <= rollup.cutOf(bucket.floor(file.minTime())))
          .forEach(out::add);
    }
    FileSet late = set.beside(read.rollup(), bucket);
    list(late, late.rank(buckets.start()), late.rank(buckets.end()), read.sought(), out);
  }

  private void add(BucketGroup group, Interval gap) {
    GroupCover cover = layout == null ? null : layout.coverOf(group);
    if (cover != null && !(wholeFiles && (cover.readers() & ~slots) != 0)) {
      add(group, gap, cover);
      return;
    }
    addLasting(group, gap, true);
    addLasting(group, gap, false);
    addTouched(group, group.loose(), gap.intersect(allTouched), loose);
  }

  private void add(BucketGroup group, Interval gap, GroupCover cover) {
    Interval touched = gap.intersect(allTouched);
    addTouched(group, cover.lasting(), touched, singles);
    addTouched(group, cover.loose(), touched, loose);
    for (GroupCover.Stretch stretch : cover.stretches()) {
      if (stretch.buckets().overlaps(touched)) {
        stretches.add(new GroupCover.Stretch(stretch.summary(), stretch.buckets().intersect(gap)));
        FileSet files = stretch.summary().files();
        int from = files.rank(Math.max(stretch.buckets().start(), touched.start()));
        int to = files.rank(Math.min(stretch.buckets().end(), touched.end()));
        coverage += files.coverage(from, to);
      }
    }
  }

  /** A summary's files that may have rows within some times. */
  List<HeldFile> filesOf(Summary summary, Span times) {
    List<HeldFile> files = new ArrayList<>();
    FileSet set = summary.files();
    int to = set.rank(bucket.floor(times.high()) + bucket.millis());
    list(set, set.rank(bucket.floor(times.low())), to, Slots.ALL, files);
    files.removeIf(file -> file.maxTime() < times.low() || file.minTime() > times.high());
    return files;
  }

  private void addLasting(BucketGroup group, Interval gap, boolean bulk) {
    Interval touched = gap.intersect(allTouched);
    Interval enclosed = gap.intersect(allEnclosed);
    FileSet set = bulk ? group.bulk() : group.extra();
    int first = rank(group, set, touched.start());
    int from = rank(group, set, enclosed.start());
    int to = rank(group, set, enclosed.end());
    int end = rank(group, set, touched.end());
    if (to - from < MIN_RUN_FILES) {
      collect(set, first, end, singles);
    } else {
      collect(set, first, from, singles);
      Interval span = group.span();
      Interval buckets =
          new Interval(
              Math.max(span.start(), enclosed.start()), Math.min(span.end(), enclosed.end()));
      runs.add(new Run(set, from, to, bulk, buckets));
      coverage += set.coverage(from, to);
      collect(set, to, end, singles);
    }
  }

  private void addTouched(BucketGroup group, FileSet set, Interval touched, List<HeldFile> out) {
    collect(set, rank(group, set, touched.start()), rank(group, set, touched.end()), out);
  }

  private void collect(FileSet set, int from, int to, List<HeldFile> out) {
    list(set, from, to, Slots.ALL, out);
    coverage += set.coverage(from, to);
  }

  /** Lists the request's share of the files between two ranks. */
  private void list(FileSet set, int from, int to, long preferred, List<HeldFile> out) {
    int kept = out.size();
    set.collect(from, to, slots, out);
    if (wholeFiles) {
      for (int i = kept; i < out.size(); i++) {
        long readers = out.get(i).readers(preferred);
        if ((readers & slots) != 0) {
          out.set(kept++, out.get(i).readFor(readers));
        }
      }
      out.subList(kept, out.size()).clear();
    }
  }

  private static int rank(BucketGroup group, FileSet set, long bucketStart) {
    if (bucketStart <= group.span().start()) {
      return 0;
    }
    return bucketStart >= group.span().end() ? set.size() : set.rank(bucketStart);
  }
}
