package io.varve.worker.rewrite;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.cluster.FileCheck;
import io.varve.cluster.metadata.MetaApi;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.Block;
import io.varve.timeline.StoredSegment;
import io.varve.worker.env.WorkerContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Uploads segments, the small ones packed into shared objects. For one thread, which it blocks. */
public final class Packer {
  private static final long PACK_BYTES = 16 << 20;

  /** What waits here is on the heap beside the next output. */
  private static final int THREAD_SHARE = 12;

  /** What is known of an uploaded segment, beside its totals. */
  private static final int SUMMARY_BYTES = 128;

  /** However small a thread's share is, it may fill a couple of commands. */
  private static final long LEAST_SUMMARIES_BYTES = 2L * MetaApi.MAX_COMMAND_BYTES;

  private final WorkerContext context;
  private final List<EncodedSegment> waiting = new ArrayList<>();
  private final List<StoredSegment> uploaded = new ArrayList<>();
  private final long packBytes;
  private int waitingBytes;
  private long summaryBytes;

  public Packer(WorkerContext context) {
    this.context = context;
    packBytes = Math.min(PACK_BYTES, context.capacity().bytesPerThread() / THREAD_SHARE);
  }

  /** Writes rows of one bucket, while so many bytes of this thread's share are otherwise in use. */
  public void write(TableSchema schema, List<? extends Block> rows, long heldBytes) {
    long bytes = context.capacity().bytesPerThread();
    SegmentWriter.write(
        schema, rows, Math.max(bytes / 2, bytes - heldBytes - waitingBytes), this::add);
  }

  public void add(EncodedSegment segment) {
    summaryBytes += SUMMARY_BYTES + segment.summary().packedTotals().length;
    if (summaryBytes > Math.max(LEAST_SUMMARIES_BYTES, context.capacity().bytesPerThread() / 2)) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "Too many segments for the worker's heap: one piece of the input makes over %d. Use a coarser segmentGranularity, write fewer buckets at a time, or raise that heap"
              .formatted(uploaded.size() + waiting.size()));
    }
    if ((long) waitingBytes + segment.bytes().length > packBytes) {
      upload();
    }
    waiting.add(segment);
    waitingBytes += segment.bytes().length;
    if (waitingBytes >= packBytes) {
      upload();
    }
  }

  /** How many it has been given. */
  public int segments() {
    return uploaded.size() + waiting.size();
  }

  /** Uploads what is left, and tells where every segment is, in the order given. */
  public List<StoredSegment> finish() {
    upload();
    return uploaded;
  }

  private void upload() {
    if (waiting.isEmpty()) {
      return;
    }
    String key = context.session().nextObjectKey();
    context.objects().put(key, waiting.size() == 1 ? waiting.getFirst().bytes() : joined());
    long offset = 0;
    for (EncodedSegment segment : waiting) {
      uploaded.add(FileCheck.placed(key, offset, segment));
      offset += segment.bytes().length;
      context.metrics().rowsWritten().increment((double) segment.summary().rows());
    }
    context.metrics().bytesWritten().increment(waitingBytes);
    waiting.clear();
    waitingBytes = 0;
  }

  private byte[] joined() {
    ByteBuffer pack = ByteBuffer.allocate(waitingBytes);
    waiting.forEach(segment -> pack.put(segment.bytes()));
    return pack.array();
  }
}
