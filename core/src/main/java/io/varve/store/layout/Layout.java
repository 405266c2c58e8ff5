package io.varve.store.layout;

import io.varve.cluster.FileShares;
import io.varve.query.exec.ScanStats;
import io.varve.query.exec.read.RollupNeed;
import io.varve.schema.Granularity;
import io.varve.schema.Slots;
import io.varve.segment.DerivedRollup;
import io.varve.segment.KeyCells;
import io.varve.segment.RowSet;
import io.varve.segment.Segment;
import io.varve.segment.rollup.RollupShape;
import io.varve.store.cache.CachedSegment;
import io.varve.store.image.BucketGroup;
import io.varve.store.image.HeldFile;
import io.varve.store.image.TableImage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a store derives for the queries that need one kind of rollup: rollups of large files,
 * and summaries of many files. Whoever reads them needs a {@link Layouts#hold}. Safe for many
 * threads.
 */
public final class Layout {
  /** So many of the queries between two reviews are remembered. */
  private static final int SAMPLES = 256;

  /** Slots stay the usual ones while one query in so many asks for them. */
  private static final int USUAL_ONE_IN = 8;

  /** What finding a key in a file costs, in rows. */
  static final int ROWS_PER_FILE = 1_024;

  /** For each row that queries read, so many may be read to derive what would spare it. */
  private static final int CREDIT_PER_ROW = 8;

  /** By then deriving from a partial file is likely to pay, and finds most of its pages cached. */
  private static final int READS_OF_A_PART = 16;

  /**
   * Which queries a layout serves.
   *
   * @param slots those that its rollups stand for
   * @param stripes name the image that they read, for each has files of its own
   */
  record Key(long table, RollupNeed need, int keyColumn, long slots, int stripes) {}

  private final Key key;
  private final Map<CachedSegment, FileExtras> files = new ConcurrentHashMap<>();
  private final Map<Long, GroupSummaries> groups = new ConcurrentHashMap<>();
  private final Map<Long, List<Summary>> summaries = new ConcurrentHashMap<>();
  private final Map<Long, Integer> minKeyRows = new ConcurrentHashMap<>();

  private final Map<CachedSegment, Long> rowsReadOfParts = new ConcurrentHashMap<>();
  private final AtomicInteger unreviewed = new AtomicInteger();
  private final AtomicReferenceArray<LayoutQuery> samples = new AtomicReferenceArray<>(SAMPLES);
  private final AtomicReference<@Nullable TableImage> image = new AtomicReference<>();
  private final LongAdder rowsRead = new LongAdder();
  private final AtomicLong rowsCharged = new AtomicLong();
  private final AtomicLong extrasBytes = new AtomicLong();
  private final LayoutMemory memory;
  private final AtomicLong ids;

  /**
   * The slots for which its queries mostly read whole files, or none if they share files by rows.
   */
  private volatile long usualSlots;

  /** How many queries on other slots it takes to change those. */
  private int lead;

  /** It numbers its summaries from {@code ids}. */
  Layout(Key key, LayoutMemory memory, AtomicLong ids) {
    this.ids = ids;
    this.key = key;
    this.memory = memory;
  }

  /** A file with whatever has been derived from it. */
  @SuppressWarnings("ReferenceEquality") // A file that was loaded again is another object.
  public RowSet rowsOf(CachedSegment copy, Segment segment) {
    FileExtras extras = files.get(copy);
    return extras != null && extras.rows().segment() == segment ? extras.rows() : segment;
  }

  /** How summaries stand in for a bucket group's files, or null if it has none. */
  public @Nullable GroupCover coverOf(BucketGroup group) {
    GroupSummaries known = groups.get(group.span().start());
    return known == null ? null : known.coverOf(group);
  }

  /** Whether its queries name values of the columns that lead its rollups. */
  public boolean seeks() {
    return !key.need.sought().isEmpty();
  }

  /** Notes a query that is about to run. */
  public void observe(LayoutQuery query, TableImage asked) {
    int count = unreviewed.getAndIncrement();
    if (count < SAMPLES) {
      samples.lazySet(count, query);
      image.lazySet(asked);
    }
  }

  /** Notes what a query has read. */
  public void observe(ScanStats read) {
    rowsRead.add(read.rawRows() + read.projectionRows() + ROWS_PER_FILE * read.segments());
  }

  /** Notes that a query reads many rows of a file that is not whole in the cache. */
  public void observePart(CachedSegment copy, long rows) {
    if (keyed()) {
      rowsReadOfParts.merge(copy, rows, Long::sum);
    }
  }

  /** A file's segment, if it is whole or queries keep reading much of it. */
  @Nullable Segment toRollUp(CachedSegment copy) {
    Segment open = copy.opened();
    boolean worthIt =
        open != null
            && (copy.segment != null
                || rowsReadOfParts.getOrDefault(copy, 0L) >= (long) READS_OF_A_PART * open.rows());
    return worthIt ? open : null;
  }

  /** The same for a summary. Queries that do not seek have fetched all that it reads. */
  @Nullable Segment toSummarize(CachedSegment copy) {
    return seeks() ? toRollUp(copy) : copy.opened();
  }

  /** By all its queries. */
  long rowsRead() {
    return rowsRead.sum();
  }

  /** The queries since the last call: how many, some of them, and the table as one saw it. */
  record Traffic(int queries, List<LayoutQuery> samples, @Nullable TableImage image) {}

  Traffic takeTraffic() {
    rowsReadOfParts.keySet().removeIf(copy -> copy.opened() == null);
    int queries = unreviewed.getAndSet(0);
    List<LayoutQuery> taken = new ArrayList<>();
    for (int i = 0; i < Math.min(queries, SAMPLES); i++) {
      Optional.ofNullable(samples.getAndSet(i, null)).ifPresent(taken::add);
    }
    return new Traffic(queries, taken, image.getAndSet(null));
  }

  long nextId() {
    return ids.incrementAndGet();
  }

  Key key() {
    return key;
  }

  RollupNeed need() {
    return key.need;
  }

  /** Whether its queries name the table's key. */
  public boolean keyed() {
    return key.need.sought().contains(key.keyColumn);
  }

  RollupShape shape(long grain) {
    return key.need.shape(grain, key.keyColumn, key.keyColumn < 0 ? Slots.ALL : key.slots);
  }

  /** Whether its queries would read a file, given a window and a key that it has. */
  boolean reads(HeldFile file) {
    long usual = usualSlots;
    return usual == 0 ? (file.slots() & key.slots) != 0 : (file.readers(Slots.ALL) & ~usual) == 0;
  }

  /**
   * A summary of whole files serves only requests that are to read them all. Tells whether some
   * queries change which files it {@link #reads}.
   */
  boolean followSlots(List<LayoutQuery> queries) {
    long before = usualSlots;
    for (LayoutQuery query :
        FileShares.areWhole(key.need, key.keyColumn) ? queries : List.<LayoutQuery>of()) {
      usualSlots = lead == 0 ? query.slots() : usualSlots;
      lead = query.slots() == usualSlots ? Math.min(lead + USUAL_ONE_IN - 1, SAMPLES) : lead - 1;
    }
    return usualSlots != before;
  }

  /** At least the slots in which a file has rows. */
  long slotsOf(CachedSegment copy) {
    return key.keyColumn >= 0 && copy.keyColumn == key.keyColumn
        ? KeyCells.slotsOf(copy.cells)
        : Slots.ALL;
  }

  /** Whether its queries are likely to read a file that has yet to join the table. */
  boolean mayRead(CachedSegment copy) {
    long usual = usualSlots;
    return (slotsOf(copy) & (usual == 0 ? key.slots : usual)) != 0;
  }

  /** By grain: how many rows a key must have in a file for a rollup of it to shrink. */
  Map<Long, Integer> minKeyRows() {
    return minKeyRows;
  }

  /** Whether its queries have read enough to pay for deriving from buckets that are new to it. */
  boolean hasCredit() {
    return CREDIT_PER_ROW * rowsRead.sum() > rowsCharged.get();
  }

  void charge(long rows) {
    rowsCharged.addAndGet(rows);
  }

  Map<CachedSegment, FileExtras> files() {
    return Collections.unmodifiableMap(files);
  }

  List<DerivedRollup> rollupsOf(CachedSegment copy) {
    FileExtras extras = files.get(copy);
    return extras == null ? List.of() : extras.rollups();
  }

  void setExtras(CachedSegment copy, @Nullable FileExtras extras) {
    if (extras == null) {
      uncount(files.remove(copy));
    } else {
      memory.install(extras.rollups().stream(), () -> uncount(files.put(copy, extras)));
      extrasBytes.addAndGet(extras.bytes());
    }
  }

  private void uncount(@Nullable FileExtras gone) {
    extrasBytes.addAndGet(gone == null ? 0 : -gone.bytes());
  }

  void setSummaries(long group, List<Summary> next, Granularity bucket) {
    if (next.isEmpty()) {
      groups.remove(group);
      summaries.remove(group);
      return;
    }
    memory.install(
        next.stream().flatMap(Summary::allRollups),
        () -> {
          groups.put(group, new GroupSummaries(next, bucket));
          summaries.put(group, next);
        });
  }

  Stream<DerivedRollup> allRollups() {
    return Stream.concat(
        files.values().stream().flatMap(extras -> extras.rollups().stream()),
        summaries().stream().flatMap(Summary::allRollups));
  }

  List<Summary> summaries() {
    return summaries.values().stream().flatMap(List::stream).toList();
  }

  long bytes() {
    return extrasBytes.get() + summaries().stream().mapToLong(Summary::bytes).sum();
  }
}
