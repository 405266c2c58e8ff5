package io.varve.store.scan;

import io.netty.buffer.Unpooled;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Span;
import io.varve.schema.Slots;
import io.varve.segment.KeyCells;
import io.varve.segment.RolledBatch;
import io.varve.segment.RowSet;
import io.varve.segment.Segment;
import io.varve.segment.bytes.WantedPages;
import io.varve.segment.column.RowBatch;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupSet;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.Wave;
import io.varve.store.image.HeldFile;
import io.varve.store.layout.Layout;
import io.varve.store.scan.ScanWork.Piece;
import io.varve.store.scheduler.Checkpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects one request's pieces, dividing large segments. Files that lack pages give theirs later,
 * as those are fetched.
 */
final class Pieces {
  private static final long NANOS_PER_ROW = 2;

  /** A key's rows lie in short stretches of many files, and are seldom in the processor's cache. */
  private static final long NANOS_PER_SOUGHT_ROW = 6;

  private static final long PART_NANOS = 262_144;

  /** Only of a segment this large is it worth asking how much a scan would read. */
  private static final int LARGE_ROWS = 400_000;

  /** The same for a scan of many slots, which skips little. */
  private static final int LARGE_ROWS_IF_WIDE = 16_384;

  private static final int FEW_FILES = 8;

  /**
   * A scan that lacks more may wait for seconds, and what it found cached would be gone by then. So
   * it leaves all further files to its waves, which pin their pages.
   */
  private static final int LOOKED_INTO_UNTIL = 32;

  /** Finding a scan's pages in so many partial files takes a slice of time. */
  private static final int PARTS_IN_A_SLICE = 32;

  /** A month of days, with the hours at both its ends, has fewer. */
  private static final int MANY_FILES = 96;

  private static final Piece NOTHING = _ -> {};

  /** A result that was found earlier. */
  record Known(byte[] partial) implements Piece {
    @Override
    public void addTo(Scan scan) {
      scan.mergePartial(Unpooled.wrappedBuffer(partial));
    }
  }

  private record Part(RowSet segment, Span times, int part, int parts) implements Piece {
    @Override
    public void addTo(Scan scan) {
      scan.add(segment, times, part, parts);
    }
  }

  /** A read of a file that is not all in the cache. */
  private final class PartRead<S extends RollupSet> implements Wave.Need {
    private final CachedSegment copy;
    private final Function<RowSet, S> view;
    private final Span times;
    private final Consumer<S> use;

    /** Kept, since a layout's rollups may change, and other pages would then be read. */
    private @Nullable RowSet rows;

    private @Nullable Segment rowsOf;

    /** To run with the file's pieces. Until then it keeps their recording open. */
    private Piece end = NOTHING;

    PartRead(CachedSegment copy, Function<RowSet, S> view, Span times, Consumer<S> use) {
      this.copy = copy;
      this.view = view;
      this.times = times;
      this.use = use;
    }

    @Override
    public CachedSegment file() {
      return copy;
    }

    @Override
    public void addPages(Segment segment, WantedPages pages) {
      estimator.want(viewOf(segment), times, pages);
    }

    @Override
    public Wave.Purpose purpose() {
      return purpose;
    }

    /** Prefetching would touch pages that the read does not. */
    void addPieces(Segment segment) {
      long before = knownRows;
      prefetches = false;
      use.accept(viewOf(segment));
      prefetches = true;
      if (layout != null && knownRows > before) {
        layout.observePart(copy, knownRows - before);
      }
    }

    @SuppressWarnings("ReferenceEquality") // A file that was opened again is another object.
    private S viewOf(Segment segment) {
      if (rows == null || rowsOf != segment) {
        rows = withLayout(copy, segment);
        rowsOf = segment;
      }
      return view.apply(rows);
    }
  }

  /** Puts a piece that prefetches them ahead of every so many things of one kind. */
  private final class Upcoming<T> {
    private final BiConsumer<Scan, List<T>> prefetch;
    private @Nullable List<T> open;

    Upcoming(BiConsumer<Scan, List<T>> prefetch) {
      this.prefetch = prefetch;
    }

    void add(T next) {
      if (!prefetches) {
        return;
      }
      if (open == null || open.size() == Scan.PREFETCH_SEGMENTS) {
        List<T> batch = new ArrayList<>();
        list.add(scan -> prefetch.accept(scan, batch));
        open = batch;
      }
      open.add(next);
    }
  }

  private Scan estimator;
  private final @Nullable Layout layout;
  private final int largeRows;
  private final long nanosPerRow;
  private List<Piece> list = new ArrayList<>();
  private final List<CachedSegment> files = new ArrayList<>();
  private final List<Runnable> pageUses = new ArrayList<>(0);
  private final Deque<PartRead<?>> missing = new ArrayDeque<>(0);
  private final Upcoming<RowSet> upcomingFiles = new Upcoming<>(Scan::prefetch);
  private final Upcoming<RowSet> upcomingRolled = new Upcoming<>(Scan::prefetch);
  private final Upcoming<Rollup> upcomingRollups = new Upcoming<>(Scan::prefetchBlocks);
  private final Upcoming<RowBatch> upcomingBatches = new Upcoming<>(Scan::prefetchBlocks);
  private final LongSummaryStatistics lackingSegments = new LongSummaryStatistics();
  private final AtomicInteger unread = new AtomicInteger();
  private volatile boolean satisfied;
  private boolean prefetches = true;
  private int partsMet;
  private Wave.Purpose purpose = Wave.Purpose.QUERY;

  /** The cells of the keys that the query lists in some column, or null for all. */
  private @Nullable BitSet cells;

  private int cellsColumn = -1;
  private int segments;
  private long knownRows;

  Pieces(Scan estimator, long slots, @Nullable Layout layout) {
    this.layout = layout;
    boolean wide = Long.bitCount(slots) > 1 && (layout == null || !layout.seeks());
    largeRows = wide ? LARGE_ROWS_IF_WIDE : LARGE_ROWS;
    nanosPerRow = wide ? NANOS_PER_ROW : NANOS_PER_SOUGHT_ROW;
    this.estimator = estimator;
  }

  List<Piece> list() {
    return list;
  }

  /** How long the large segments should take. Of the others nothing is known. */
  long expectedNanos() {
    return knownRows * nanosPerRow;
  }

  int segments() {
    return segments;
  }

  void add(Piece piece, @Nullable Recording into) {
    Piece recorded = into == null ? piece : into.include(piece);
    unread.incrementAndGet();
    list.add(scan -> {
      recorded.addTo(scan);
      unread.decrementAndGet();
    });
  }

  /** How many more pieces and files were planned than have been read. */
  int unread() {
    return satisfied ? 0 : unread.get() + missing.size();
  }

  /** Notes that the scan has all the rows that its LIMIT asks for. */
  void forgoRest() {
    satisfied = true;
  }

  /** Adds a file's rows within some times. */
  void read(HeldFile file, Span times, @Nullable Recording into) {
    open(file, times, into, segment -> read(segment, times, cost(segment, times), into));
  }

  /** The same for a rollup's file that keeps rows. */
  void readCopy(HeldFile file, Span times, @Nullable Recording into) {
    this.<RowSet>open(
        file, file::inItsSlots, times, into, rows -> read(rows, times, cost(rows, times), into));
  }

  void read(RowSet segment, Span times, long cost, @Nullable Recording into) {
    segments++;
    upcomingFiles.add(segment);
    knownRows += cost;
    int parts = partsOf(cost);
    for (int part = 0; part < parts; part++) {
      add(new Part(segment, times, part, parts), into);
    }
  }

  void read(FreshRead fresh, @Nullable Recording into) {
    RolledBatch rolled = fresh.block().rolled();
    if (rolled == null) {
      upcomingBatches.add(fresh.block().rows());
    } else {
      upcomingRolled.add(rolled);
    }
    add(fresh, into);
  }

  /** Adds what a summary holds of some times, and hands on the spans that are too fine for it. */
  void read(RollupSet summary, Span times, @Nullable Recording into, Consumer<Span> rest) {
    List<Span> tooFine = new ArrayList<>(0);
    estimator.cover(
        summary,
        times,
        (_, rollup, first, last) -> {
          if (rollup == null) {
            tooFine.add(new Span(first, last));
          } else {
            read(summary, rollup, new Span(first, last), into);
          }
        });
    tooFine.forEach(rest); // Not before, since a scan covers one thing at a time.
  }

  /** Adds times for which a rollup is exact. */
  void read(RollupSet summary, Rollup rollup, Span span, @Nullable Recording into) {
    upcomingRollups.add(rollup);
    long cost = layout != null && layout.seeks() ? 0 : estimator.cost(summary, rollup, span);
    knownRows += cost;
    int parts = partsOf(cost);
    for (int i = 0; i < parts; i++) {
      int part = i;
      add(scan -> scan.add(summary, rollup, span, part, parts), into);
    }
  }

  private int partsOf(long rows) {
    return 1 + (int) (rows * nanosPerRow / PART_NANOS);
  }

  /** How many rows a scan would look at, or 0 in a segment where they cannot be many. */
  long cost(RowSet segment, Span times) {
    return segment.raw().rows() < largeRows ? 0 : estimator.cost(segment, times);
  }

  /**
   * Hands a file's segment to {@code use}, which may read it within some times. That is now if the
   * pages for those are cached, and else in {@link #continueWith}. It is never if the file has none
   * of the query's keys.
   */
  void open(HeldFile file, Span times, @Nullable Recording into, Consumer<RowSet> use) {
    int before = missing.size();
    this.<RowSet>open(file, file::inItsSlots, times, into, use);
    if (missing.size() > before) {
      lackingSegments.accept(
          file.rows() * Slots.COUNT / Long.bitCount(KeyCells.slotsOf(file.copy().cells)));
    }
  }

  /** The same for a file that is read through a view of its segment. */
  <S extends RollupSet> void open(
      HeldFile file,
      Function<RowSet, S> view,
      Span times,
      @Nullable Recording into,
      Consumer<S> use) {
    CachedSegment copy = file.copy();
    if (!mayHaveKeys(copy)) {
      return;
    }
    Segment segment = copy.segment;
    if (segment != null) {
      use.accept(view.apply(withLayout(copy, segment)));
    } else {
      if (++partsMet > PARTS_IN_A_SLICE) {
        Checkpoint.reachInLongWork();
      }
      PartRead<S> read = new PartRead<>(copy, view, times, use);
      segment = missing.size() > LOOKED_INTO_UNTIL ? null : copy.readyFor(read, pageUses);
      if (segment == null) {
        read.end = into == null ? NOTHING : into.include(NOTHING);
        missing.add(read);
        return;
      }
      read.addPieces(segment);
    }
    files.add(copy);
  }

  /**
   * Tells the cache what the scan has found there, unless it lacks more. The pages that happen to
   * survive a long scan would otherwise gain from each repeat, until they outlast those in real
   * use. If all of the scan would fit, its pages gain by being fetched again soon after they left.
   */
  void noteUses() {
    if (missing.size() > FEW_FILES && missing.size() + pageUses.size() > MANY_FILES) {
      purpose = Wave.Purpose.LONG_SCAN;
    } else if (missing.size() <= Math.max(FEW_FILES, files.size())) {
      files.forEach(CachedSegment::noteUse);
      pageUses.forEach(Runnable::run);
    }
    pageUses.clear();
  }

  private boolean mayHaveKeys(CachedSegment copy) {
    if (copy.cells == KeyCells.ALL) {
      return true;
    }
    if (cellsColumn != copy.keyColumn) {
      cellsColumn = copy.keyColumn;
      cells = estimator.cellsOf(cellsColumn);
    }
    return cells == null || KeyCells.overlap(copy.cells, cells);
  }

  private RowSet withLayout(CachedSegment copy, Segment segment) {
    return layout == null ? segment : layout.rowsOf(copy, segment);
  }

  /** The cached files that it was planned with. */
  List<CachedSegment> files() {
    return files;
  }

  /** Whether some of its files are not whole in the cache. */
  boolean metParts() {
    return partsMet > 0;
  }

  boolean needsFetch() {
    return !missing.isEmpty() && !satisfied;
  }

  /** For each of the table's own segments that lacked pages, the rows of a bucket of its like. */
  LongSummaryStatistics lackingSegments() {
    return lackingSegments;
  }

  /** The files that have yet to give their pieces. */
  Collection<? extends Wave.Need> lacking() {
    return missing;
  }

  /**
   * Forgets its pieces, once all have run. {@code scan} has what was found so far, and the earlier
   * ones may have ended.
   */
  void resume(Scan scan) {
    estimator = scan;
    list = new ArrayList<>();
    knownRows = 0;
  }

  /** Adds the pieces of a {@link Wave#segments wave} for the first files that were lacking. */
  void continueWith(List<@Nullable Segment> fetched) {
    List<PartRead<?>> later = new ArrayList<>(0);
    for (Segment segment : fetched) {
      PartRead<?> read = missing.remove();
      if (segment == null) {
        later.add(read);
      } else {
        read.addPieces(segment);
        add(read.end, null);
      }
    }
    later.reversed().forEach(missing::push);
  }
}
