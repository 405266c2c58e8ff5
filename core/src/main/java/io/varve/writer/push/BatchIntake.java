package io.varve.writer.push;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.ErasedRows;
import io.varve.cluster.api.WriterApi.Append;
import io.varve.input.BatchReader;
import io.varve.input.InputFormat;
import io.varve.input.Provenance;
import io.varve.input.TimeWindow;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.TableView;
import io.varve.writer.env.SegmentPack;
import io.varve.writer.live.BucketedRows;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads one batch within its share of the memory. Rows take many times the room of their text or
 * their segments, so whenever they fill half of what is left, they are encoded and let go.
 */
final class BatchIntake {
  /** Over a year of hours. Each bucket costs a segment, however few rows it gets. */
  private static final int MAX_BUCKETS = 10_000;

  /** Decoded rows exist twice while they are split and sorted, and then beside their segments. */
  private static final int COPIES_OF_ROWS = 2;

  private final TableSchema schema;
  private final ErasedRows erased;
  private final MemoryBudget.Share share;
  private final int groups;
  private final long capacity;
  private final List<RowBatch> pieces = new ArrayList<>();
  private final List<EncodedSegment> encoded = new ArrayList<>();
  private final LongSet buckets = new LongOpenHashSet();
  private long chargedForPieces;
  private long dropped;

  /** A bucket with many rows is divided between up to so many {@code groups} of slots. */
  BatchIntake(TableView table, int groups, MemoryBudget.Share share, long capacity) {
    schema = table.schema();
    erased = ErasedRows.of(table);
    this.groups = groups;
    this.share = share;
    this.capacity = capacity;
  }

  ParsedBatch read(Append append, long commit, TimeWindow window) {
    BatchReader.Batch batch;
    if (append.format() == InputFormat.COLUMNS) {
      // These come in one piece, whose size is known before it is made.
      batch = BatchReader.read(append.body(), append.format(), schema, window, this::charge);
      keep(batch.rows());
    } else {
      batch =
          BatchReader.stream(
              append.body(),
              append.format(),
              schema,
              new Provenance(append.table(), append.rows()),
              window,
              this::take);
    }
    return new ParsedBatch(
        append.producer(),
        append.seq(),
        append.sending(),
        batch.digest(),
        batch.filtered() + dropped,
        commit,
        schema,
        groups,
        encoded,
        bucketed());
  }

  /** Leaves the share charged for the rows and their segments. */
  static List<EncodedSegment> encode(
      TableSchema schema, BucketedRows rows, int groups, MemoryBudget.Share share) {
    // What was charged for the second copy of the rows goes to their segments first.
    long kept = share.held() - rows.rows().heapBytes();
    return SegmentPack.encode(
        schema, rows, groups, HeapBudget.asking(peak -> share.growTo(kept + peak)));
  }

  private void take(RowBatch piece) {
    if (chargedForPieces > capacity - share.held()) {
      long others = share.held() - chargedForPieces;
      List<EncodedSegment> segments = encode(schema, bucketed(), groups, share);
      encoded.addAll(segments);
      share.shrinkTo(others + SegmentPack.heldBytes(segments));
      chargedForPieces = 0;
    }
    charge(piece.heapBytes());
    keep(piece);
  }

  private void keep(RowBatch piece) {
    pieces.add(erased.dropFrom(piece));
    dropped += piece.rows() - pieces.getLast().rows();
  }

  private void charge(long bytes) {
    share.grow(COPIES_OF_ROWS * bytes);
    chargedForPieces += COPIES_OF_ROWS * bytes;
  }

  /** Takes the pieces. */
  private BucketedRows bucketed() {
    RowBatch all =
        switch (pieces.size()) {
          case 0 -> RowBatch.empty(schema.types());
          case 1 -> pieces.getFirst();
          default -> RowBatch.concat(pieces);
        };
    pieces.clear();
    BucketedRows rows = BucketedRows.of(all, schema.segmentGranularity());
    buckets.addAll(LongArrayList.wrap(rows.buckets()));
    requireFewBuckets();
    return rows;
  }

  private void requireFewBuckets() {
    if (buckets.size() > MAX_BUCKETS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "The batch has rows in %d segment buckets, and the limit is %d: check its times, or split it"
              .formatted(buckets.size(), MAX_BUCKETS));
    }
    if (SegmentPack.leastBytes(schema, buckets.size()) > capacity) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "The batch has rows in %d segment buckets of %d columns, which need more than the writer's %d MiB for appends: split it by time"
              .formatted(buckets.size(), schema.columns().size(), capacity >> 20));
    }
  }
}
