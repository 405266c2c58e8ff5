package io.varve.writer.env;

import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Puts all of a commit's segments in one object, so that late events cost no extra upload. */
public final class SegmentPack {
  /** A smaller segment is quick to scan, and a merge will soon replace it. */
  private static final int MIN_ROWS_FOR_ROLLUPS = 30_000;

  private SegmentPack() {}

  /** One segment for each bucket, in order. */
  public static List<EncodedSegment> encode(TableSchema schema, Collection<RowBatch> buckets) {
    return buckets.stream()
        .map(run ->
            run.rows() < MIN_ROWS_FOR_ROLLUPS
                ? SegmentWriter.writeWithoutRollups(schema, run)
                : SegmentWriter.write(schema, run))
        .toList();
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
      int length = segment.bytes().length;
      stored.add(new StoredSegment(new FileRef(key, offset, length), segment.summary()));
      offset += length;
    }
    return stored;
  }
}
