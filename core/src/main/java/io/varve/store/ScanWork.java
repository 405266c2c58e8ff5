package io.varve.store;

import io.varve.cluster.ScanRequest;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Scan;
import io.varve.schema.Slots;
import io.varve.segment.RowBatch;
import io.varve.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What one request must read of an image, as pieces that can be scanned in any order. */
final class ScanWork {
  /** About a third of a millisecond of scanning. */
  private static final long ROWS_PER_PART = 131_072;

  /** Only of a segment this large is it worth asking how much a scan would read. */
  private static final int LARGE_ROWS = 400_000;

  /** Something to add to a scan exactly once. */
  sealed interface Piece {
    void addTo(Scan scan);
  }

  private record Part(Segment segment, int part, int parts) implements Piece {
    @Override
    public void addTo(Scan scan) {
      scan.add(segment, part, parts);
    }
  }

  private record Fresh(TailBlock block, boolean[] visibleTags) implements Piece {
    @Override
    public void addTo(Scan scan) {
      block.addTo(scan, visibleTags);
    }
  }

  /** Adds no rows, but speeds up the pieces that follow it. */
  private record Prefetch(List<Segment> segments, List<RowBatch> fresh) implements Piece {
    @Override
    public void addTo(Scan scan) {
      scan.prefetch(segments);
      scan.prefetchBlocks(fresh);
    }
  }

  private final List<Piece> pieces = new ArrayList<>();
  private final List<CachedSegment> missing = new ArrayList<>();
  private List<Segment> prefetched = List.of();
  private long coverage;

  /** {@code scan} only estimates here. */
  ScanWork(TableImage image, ScanRequest request, CompiledSelect select, Scan scan) {
    ScanRequest.Query query = request.query();
    List<BucketImage> buckets =
        image
            .buckets()
            .overlapping(select.timeRange(query.params()), image.schema().segmentGranularity());
    for (BucketImage bucket : select.prefersNewestFirst() ? buckets.reversed() : buckets) {
      coverage += bucket.coverage();
      long[] fileSlots = bucket.fileSlots();
      for (int i = 0; i < fileSlots.length; i++) {
        if ((fileSlots[i] & request.slots()) != 0) {
          addFile(bucket.files()[i], scan);
        }
      }
    }
    long originSlots = image.schema().keyColumn() < 0 ? request.slots() : Slots.ALL;
    List<RowBatch> fresh = new ArrayList<>();
    pieces.add(new Prefetch(List.of(), fresh));
    for (TailSlice slice : image.tail()) {
      fresh.add(slice.block().rows());
      pieces.add(
          new Fresh(slice.block(), slice.visibleTags(query.live(), request.cut(), originSlots)));
    }
  }

  long coverage() {
    return coverage;
  }

  /** The pieces, which are all of them once nothing {@link #needsFetch}. */
  List<Piece> pieces() {
    return pieces;
  }

  boolean needsFetch() {
    return !missing.isEmpty();
  }

  /** Fetches the segments that were not loaded, and adds them to the pieces. */
  CompletableFuture<?> fetch(SegmentCache cache, Scan scan) {
    List<CompletableFuture<Segment>> loads = missing.stream().map(cache::load).toList();
    missing.clear();
    return CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> loads.forEach(load -> addSegment(load.join(), scan)));
  }

  private void addFile(CachedSegment file, Scan scan) {
    Segment segment = file.segment;
    if (segment == null) {
      missing.add(file);
    } else {
      addSegment(segment, scan);
    }
  }

  private void addSegment(Segment segment, Scan scan) {
    if (prefetched.size() % Scan.PREFETCH_SEGMENTS == 0) {
      prefetched = new ArrayList<>(Scan.PREFETCH_SEGMENTS);
      pieces.add(new Prefetch(prefetched, List.of()));
    }
    prefetched.add(segment);
    int parts = segment.rows() < LARGE_ROWS ? 1 : 1 + (int) (scan.cost(segment) / ROWS_PER_PART);
    for (int part = 0; part < parts; part++) {
      pieces.add(new Part(segment, part, parts));
    }
  }
}
