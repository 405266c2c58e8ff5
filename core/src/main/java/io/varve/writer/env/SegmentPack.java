package io.varve.writer.env;

import io.varve.cluster.FileCheck;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.StoredSegment;
import io.varve.writer.live.BucketedRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Puts all of a commit's segments in one object, so that late events cost no extra upload. */
public final class SegmentPack {
  /** A smaller segment is quick to scan, and a merge will soon replace it. */
  private static final int MIN_ROWS_FOR_ROLLUPS = 30_000;

  /** Each is copied into the object. */
  private static final int COPIES_OF_SEGMENTS = 2;

  private SegmentPack() {}

  /**
   * One segment for each bucket, in order. The budget is left charged for them and their upload.
   */
  public static List<EncodedSegment> encode(
      TableSchema schema, BucketedRows rows, HeapBudget budget) {
    return encode(schema, rows, 1, budget);
  }

  /** The same, but a bucket with many rows gets a segment for each of up to so many groups. */
  public static List<EncodedSegment> encode(
      TableSchema schema, BucketedRows rows, int groups, HeapBudget budget) {
    List<EncodedSegment> segments = new ArrayList<>();
    divide(
        schema,
        rows,
        groups,
        (part, copiedBytes, withRollups) ->
            segments.add(write(schema, part, copiedBytes, withRollups, budget)));
    return segments;
  }

  /** Takes the rows of one segment. */
  interface Parts {
    void accept(Block rows, long copiedBytes, boolean withRollups);
  }

  static void divide(TableSchema schema, BucketedRows rows, int groups, Parts each) {
    boolean divides =
        groups > 1 && schema.keyColumn() >= 0 && rows.rows().rows() > Entry.MAX_FRESH_ROWS;
    byte[] slots = divides ? rows.rows().slots(schema.keyColumn()) : new byte[0];
    for (int run = 0; run < rows.buckets().length; run++) {
      int size = rows.size(run);
      int end = rows.ends()[run];
      List<int[]> parts =
          (divides && size > Entry.MAX_FRESH_ROWS)
              ? GroupParts.of(slots, end - size, end, groups)
              : List.of();
      if (parts.isEmpty()) {
        each.accept(rows.run(run), 0, size >= MIN_ROWS_FOR_ROLLUPS);
      }
      for (int[] part : parts) {
        RowBatch copy = rows.rows().take(part);
        each.accept(BlockView.of(copy), copy.heapBytes(), true);
      }
    }
  }

  private static EncodedSegment write(
      TableSchema schema, Block rows, long copiedBytes, boolean withRollups, HeapBudget budget) {
    EncodedSegment segment;
    try (HeapBudget writing = budget.scope()) {
      writing.take(copiedBytes);
      segment = SegmentWriter.write(schema, List.of(rows), withRollups, writing);
    }
    budget.take((long) COPIES_OF_SEGMENTS * segment.bytes().length);
    return segment;
  }

  /** The least heap that it takes to encode and upload rows in so many buckets. */
  public static long leastBytes(TableSchema schema, int buckets) {
    return SegmentWriter.leastBytes(schema) * COPIES_OF_SEGMENTS * buckets;
  }

  /** What they take until they are uploaded. */
  public static long heldBytes(List<EncodedSegment> segments) {
    return COPIES_OF_SEGMENTS * size(segments);
  }

  public static long size(List<EncodedSegment> segments) {
    return segments.stream().mapToLong(segment -> segment.bytes().length).sum();
  }

  /** Blocks until the segments are stored, and says where each one is. */
  public static List<StoredSegment> upload(WriterEnv env, List<EncodedSegment> segments) {
    if (segments.isEmpty()) {
      return List.of();
    }
    ByteBuffer pack = ByteBuffer.allocate(Math.toIntExact(size(segments)));
    segments.forEach(segment -> pack.put(segment.bytes()));
    String key = env.upload(pack.array());
    List<StoredSegment> stored = new ArrayList<>();
    long offset = 0;
    for (EncodedSegment segment : segments) {
      stored.add(FileCheck.placed(key, offset, segment));
      offset += segment.bytes().length;
    }
    return stored;
  }
}
