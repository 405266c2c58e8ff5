package io.varve.store.scan;

import io.netty.buffer.Unpooled;
import io.varve.base.Futures;
import io.varve.query.exec.Scan;
import io.varve.query.exec.read.Sliver;
import io.varve.query.exec.read.Span;
import io.varve.segment.Segment;
import io.varve.store.cache.CachedSegment;
import io.varve.store.cache.SegmentCache;
import io.varve.store.image.HeldFile;
import io.varve.store.scan.ScanWork.Piece;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects one request's pieces, dividing large segments and waiting for those not loaded. */
final class Pieces {
  private static final long NANOS_PER_ROW = 2;

  /** About a quarter of a millisecond of scanning. */
  private static final long ROWS_PER_PART = 131_072;

  /** Only of a segment this large is it worth asking how much a scan would read. */
  private static final int LARGE_ROWS = 400_000;

  /** The same for a scan of many slots, which skips little. */
  private static final int LARGE_ROWS_IF_WIDE = 16_384;

  /** Testing the time of fewer rows takes a few microseconds. */
  private static final int MIN_SLIVER_SOURCE_ROWS = 8_192;

  /** A result that was found earlier. */
  record Known(byte[] partial) implements Piece {
    @Override
    public void addTo(Scan scan) {
      scan.mergePartial(Unpooled.wrappedBuffer(partial));
    }
  }

  private record Part(Segment segment, Span times, int part, int parts) implements Piece {
    @Override
    public void addTo(Scan scan) {
      scan.add(segment, times, part, parts);
    }
  }

  private record Missing(CachedSegment copy, Consumer<Segment> use) {}

  private final Scan estimator;
  private final int largeRows;
  private final List<Piece> list = new ArrayList<>();
  private final List<Missing> missing = new ArrayList<>();
  private @Nullable List<Segment> prefetched;
  private @Nullable List<Integer> columns;
  private final AtomicInteger unread = new AtomicInteger();
  private volatile boolean satisfied;
  private int segments;
  private long knownRows;

  Pieces(Scan estimator, long slots) {
    largeRows = Long.bitCount(slots) > 1 ? LARGE_ROWS_IF_WIDE : LARGE_ROWS;
    this.estimator = estimator;
  }

  List<Piece> list() {
    return list;
  }

  /** How long the large segments should take. Of the others nothing is known. */
  long expectedNanos() {
    return knownRows * NANOS_PER_ROW;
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
    open(file, segment -> read(segment, times, cost(segment, times), into));
  }

  void read(Segment segment, Span times, long cost, @Nullable Recording into) {
    segments++;
    if (prefetched == null || prefetched.size() == Scan.PREFETCH_SEGMENTS) {
      List<Segment> upcoming = new ArrayList<>(Scan.PREFETCH_SEGMENTS);
      list.add(scan -> scan.prefetch(upcoming));
      prefetched = upcoming;
    }
    prefetched.add(segment);
    knownRows += cost;
    int parts = 1 + (int) (cost / ROWS_PER_PART);
    for (int part = 0; part < parts; part++) {
      add(new Part(segment, times, part, parts), into);
    }
  }

  void read(Sliver sliver, Span times, @Nullable Recording into) {
    segments++;
    long rows = sliver.rowsWithin(times);
    knownRows += rows;
    int parts = 1 + (int) (rows / ROWS_PER_PART);
    IntStream.range(0, parts)
        .forEach(part -> add(scan -> scan.add(sliver, times, part, parts), into));
  }

  /** Adds a segment's rows within some times, from a sliver if {@code making} gives one. */
  void read(Segment segment, Span times, Supplier<@Nullable Sliver> making) {
    segments++;
    knownRows += segment.rows();
    add(
        scan -> {
          Sliver sliver = making.get();
          if (sliver == null) {
            scan.add(segment, times, 0, 1);
          } else {
            scan.add(sliver, times, 0, 1);
          }
        },
        null);
  }

  /** The columns that a sliver of a segment must have, or null if one would be of no use. */
  @Nullable List<Integer> sliverColumns(Segment segment) {
    if (segment.rows() < MIN_SLIVER_SOURCE_ROWS || !estimator.searchesEveryKey(segment)) {
      return null;
    }
    if (columns == null) {
      columns = estimator.columns();
    }
    return columns;
  }

  /** How many rows a scan would look at, or 0 in a segment where they cannot be many. */
  long cost(Segment segment, Span times) {
    return segment.rows() < largeRows ? 0 : estimator.cost(segment, times);
  }

  /** Hands a file's segment to {@code use} now if it is loaded, and else in {@link #fetch}. */
  void open(HeldFile file, Consumer<Segment> use) {
    Segment segment = file.copy().segment;
    if (segment == null) {
      missing.add(new Missing(file.copy(), use));
    } else {
      use.accept(segment);
    }
  }

  boolean needsFetch() {
    return !missing.isEmpty();
  }

  CompletableFuture<?> fetch(SegmentCache cache) {
    List<CompletableFuture<Segment>> loads =
        missing.stream().map(file -> cache.load(file.copy)).toList();
    return Futures.allOf(loads)
        .thenRun(() -> {
          for (int i = 0; i < loads.size(); i++) {
            missing.get(i).use.accept(loads.get(i).join());
          }
          missing.clear();
        });
  }
}
