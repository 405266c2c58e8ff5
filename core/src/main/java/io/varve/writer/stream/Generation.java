package io.varve.writer.stream;

import io.varve.base.Interval;
import io.varve.cluster.api.RejectedRecord;
import io.varve.schema.TableSchema;
import io.varve.segment.EncodedSegment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command.Sealed;
import io.varve.writer.env.SegmentPack;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.live.BucketedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The chunks that one commit will cover. Once it is cut, nothing more is added. */
final class Generation {
  /** Where a generation's rows and rejects were stored. */
  record Uploaded(List<Sealed> segments, @Nullable FileRef rejects) {}

  private final List<BucketedRows> batches = new ArrayList<>();
  private final List<RejectedRecord> rejects = new ArrayList<>();
  private final SortedSet<Long> lateFor = new TreeSet<>();
  private final LatestEvents latest = new LatestEvents();
  private long heapBytes;
  private long rows;
  private long filtered;
  private boolean holdsCut;

  /** {@code chunkBytes} is the chunk's own {@link DecodedRecords#heapBytes}. */
  void add(DecodedRecords chunk, long chunkBytes) {
    if (chunk.rows().rows().rows() > 0) {
      batches.add(chunk.rows());
    }
    rejects.addAll(chunk.rejects());
    filtered += chunk.filtered();
    latest.addAll(chunk.latest());
    heapBytes += chunkBytes;
    rows += chunk.rows().rows().rows();
  }

  boolean hasRowsIn(Interval hours) {
    return batches.stream()
        .flatMapToLong(each -> LongStream.of(each.buckets()))
        .anyMatch(hours::contains);
  }

  /** Notes that all its rows in the hours of these arrivals came after them. */
  void markLateFor(List<Long> arrivals) {
    lateFor.addAll(arrivals);
  }

  SortedSet<Long> lateFor() {
    return lateFor;
  }

  /** From now on, only its commit raises the task's cut. */
  void holdCut() {
    holdsCut = true;
  }

  boolean holdsCut() {
    return holdsCut;
  }

  long heapBytes() {
    return heapBytes;
  }

  long rows() {
    return rows;
  }

  long filtered() {
    return filtered;
  }

  LatestEvents latest() {
    return latest;
  }

  int rejected() {
    return rejects.size();
  }

  /**
   * Encodes and stores everything. It blocks.
   *
   * @param origins one for each bucket that has rows, in the buckets' order
   */
  Uploaded upload(WriterEnv env, TableSchema schema, List<Long> origins) {
    return new Uploaded(
        batches.isEmpty() ? List.of() : uploadRows(env, schema, origins),
        rejects.isEmpty() ? null : env.uploadRejects(rejects));
  }

  private List<Sealed> uploadRows(WriterEnv env, TableSchema schema, List<Long> origins) {
    SortedMap<Long, List<Block>> runs = new TreeMap<>();
    for (BucketedRows batch : batches) {
      for (int run = 0; run < batch.buckets().length; run++) {
        runs.computeIfAbsent(batch.buckets()[run], _ -> new ArrayList<>()).add(batch.run(run));
      }
    }
    // One bucket's copy at a time: in a wide table, even that of one row is large.
    // It gets no rollups, since stores have its rows in memory until a merge replaces it.
    List<EncodedSegment> segments =
        runs.values().stream()
            .map(blocks ->
                SegmentWriter.write(
                    schema, List.of(RowBatch.concat(blocks)), false, HeapBudget.unlimited()))
            .toList();
    List<StoredSegment> stored = SegmentPack.upload(env, segments);
    return IntStream.range(0, stored.size())
        .mapToObj(run -> new Sealed(origins.get(run), stored.get(run)))
        .toList();
  }
}
