package io.varve.writer.env;

import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SegmentWriter;
import io.varve.timeline.StoredSegment;
import io.varve.writer.live.BucketedRows;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes and stores rows that cannot be refused, within some heap. Projections can take many times
 * their rows' size, so rows that do not fit make several segments, and those several objects.
 */
public final class BoundedUpload {
  /** With less, a segment's columns alone could take it all. */
  private static final long LEAST_BYTES = 8 << 20;

  private final WriterEnv env;
  private final TableSchema schema;
  private final long heapBytes;
  private final List<EncodedSegment> waiting = new ArrayList<>();
  private final List<StoredSegment> stored = new ArrayList<>();

  public BoundedUpload(WriterEnv env, TableSchema schema, long heapBytes) {
    this.env = env;
    this.schema = schema;
    this.heapBytes = Math.max(heapBytes, LEAST_BYTES);
  }

  /** Divides rows as {@link SegmentPack#encode} does, and further if need be. */
  public void add(BucketedRows rows, int groups) {
    SegmentPack.divide(
        schema,
        rows,
        groups,
        (part, _, withRollups) -> {
          if (withRollups) {
            SegmentWriter.write(schema, List.of(part), heapBytes, this::add);
          } else {
            SegmentWriter.writeWithoutRollups(schema, List.of(part), heapBytes, this::add);
          }
        });
  }

  public void add(EncodedSegment segment) {
    waiting.add(segment);
    if (SegmentPack.heldBytes(waiting) > heapBytes) {
      flush();
    }
  }

  /** How many segments it has made so far. */
  public int count() {
    return stored.size() + waiting.size();
  }

  /** Blocks until all are stored, and gives them in the order in which they came. */
  public List<StoredSegment> finish() {
    flush();
    return stored;
  }

  private void flush() {
    stored.addAll(SegmentPack.upload(env, waiting));
    waiting.clear();
  }
}
