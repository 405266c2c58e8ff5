package io.varve.writer.stream;

import io.varve.base.Interval;
import io.varve.cluster.api.RejectedRecord;
import io.varve.schema.TableSchema;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.Block;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.Entry;
import io.varve.timeline.FileRef;
import io.varve.timeline.StoredSegment;
import io.varve.timeline.command.Command.Sealed;
import io.varve.writer.env.BoundedUpload;
import io.varve.writer.env.WriterEnv;
import io.varve.writer.live.BucketedRows;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The chunks that one commit will cover. Once it is cut, nothing more is added. */
final class Generation {
  /**
   * Where a generation's rows and rejects were stored.
   *
   * @param earlyFor for each segment of the backlog, the arrivals that it is early for all the same
   */
  record Uploaded(
      List<Sealed> segments,
      List<StoredSegment> backlog,
      List<List<Long>> earlyFor,
      @Nullable FileRef rejects) {}

  private final List<BucketedRows> batches = new ArrayList<>();
  private final Map<List<Long>, List<BucketedRows>> backlog = new LinkedHashMap<>();
  private final Long2LongOpenHashMap backlogRows = new Long2LongOpenHashMap();
  private final List<RejectedRecord> rejects = new ArrayList<>();
  private final SortedSet<Long> lateFor = new TreeSet<>();
  private final LatestEvents latest = new LatestEvents();
  private long heapBytes;
  private long liveBytes;
  private long rows;
  private long filtered;
  private boolean holdsCut;

  /** {@code chunkBytes} is the chunk's own {@link DecodedRecords#heapBytes}. */
  void add(DecodedRecords chunk, long chunkBytes) {
    if (chunk.rows().rows().rows() > 0) {
      batches.add(chunk.rows());
    }
    liveBytes += chunkBytes;
    count(chunk, chunkBytes);
  }

  /** The same for rows that skip the live stage, and so fill no origin. */
  void addBacklog(DecodedRecords chunk, long chunkBytes) {
    addBacklog(chunk, chunkBytes, Map.of(List.of(), chunk.rows()));
  }

  /** {@code sides} has its rows, by those of {@link #lateFor} that they are early for. */
  void addBacklog(DecodedRecords chunk, long chunkBytes, Map<List<Long>, BucketedRows> sides) {
    sides.forEach(
        (earlyFor, own) -> backlog.computeIfAbsent(earlyFor, _ -> new ArrayList<>()).add(own));
    for (int run = 0; run < chunk.rows().buckets().length; run++) {
      backlogRows.addTo(chunk.rows().buckets()[run], chunk.rows().size(run));
    }
    count(chunk, chunkBytes);
  }

  private void count(DecodedRecords chunk, long chunkBytes) {
    rejects.addAll(chunk.rejects());
    filtered += chunk.filtered();
    latest.addAll(chunk.latest());
    heapBytes += chunkBytes;
    rows += chunk.rows().rows().rows();
  }

  boolean hasBacklog() {
    return !backlog.isEmpty();
  }

  int backlogBuckets() {
    return backlogRows.size();
  }

  /** Whether most of its backlog makes files so small that stores take them into their tails. */
  boolean hasThinBacklog() {
    long thin = backlogRows.values().longStream().filter(n -> n <= Entry.MAX_FRESH_ROWS).sum();
    return 2 * thin > backlogRows.values().longStream().sum();
  }

  boolean hasRowsIn(Interval hours) {
    return Stream.concat(batches.stream(), backlog.values().stream().flatMap(List::stream))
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

  /** The part of {@link #heapBytes} that its published chunks go on holding after its commit. */
  long liveBytes() {
    return liveBytes;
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
   * @param origins one for each bucket that has rows outside the backlog, in the buckets' order
   * @param groups between how many groups of slots a backlog's large buckets are divided
   * @param heapBytes what encoding one of its segments may take
   */
  Uploaded upload(
      WriterEnv env, TableSchema schema, List<Long> origins, int groups, long heapBytes) {
    BoundedUpload segments = new BoundedUpload(env, schema, heapBytes);
    Collection<List<Block>> live = byBucket(batches).values();
    for (List<Block> runs : live) {
      // Stores have these rows in memory until a merge replaces them.
      segments.add(SegmentWriter.writeWithoutRollups(schema, runs));
    }
    int sealed = live.size();
    List<List<Long>> earlyFor = new ArrayList<>();
    backlog.forEach((side, chunks) -> {
      byBucket(chunks)
          .forEach((bucket, runs) -> {
            RowBatch all = RowBatch.concat(runs);
            var one = new BucketedRows(new long[] {bucket}, new int[] {all.rows()}, all);
            segments.add(one, groups);
          });
      earlyFor.addAll(Collections.nCopies(segments.count() - sealed - earlyFor.size(), side));
    });
    List<StoredSegment> stored = segments.finish();
    return new Uploaded(
        IntStream.range(0, sealed)
            .mapToObj(i -> new Sealed(origins.get(i), stored.get(i)))
            .toList(),
        List.copyOf(stored.subList(sealed, stored.size())),
        earlyFor,
        rejects.isEmpty() ? null : env.uploadRejects(rejects));
  }

  private static SortedMap<Long, List<Block>> byBucket(List<BucketedRows> chunks) {
    SortedMap<Long, List<Block>> runs = new TreeMap<>();
    for (BucketedRows chunk : chunks) {
      for (int run = 0; run < chunk.buckets().length; run++) {
        runs.computeIfAbsent(chunk.buckets()[run], _ -> new ArrayList<>()).add(chunk.run(run));
      }
    }
    return runs;
  }
}
