package io.varve.writer.source;

import io.varve.input.WriterSchema;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LogPosition.Trace;
import io.varve.timeline.command.ReadSpan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A partitioned log, as one task reads it. The task makes one call at a time, and after a failure
 * it calls again. The source keeps no position: each fetch says where to read.
 */
public interface RecordSource extends AutoCloseable {
  /** The most records that one fetch gives of one partition. */
  int MAX_RECORDS = 16_000;

  int MAX_BREADTH = 4;

  /** A source in good health ends a fetch within this, even if it has no records. */
  Duration LONGEST_FETCH = Duration.ofMillis(4_500);

  /** A task of several partitions has this many times the limits and threads of a task of one. */
  static int breadth(int partitions) {
    return Math.clamp(partitions, 1, MAX_BREADTH);
  }

  /**
   * A topic's identity, and the offsets that each of its partitions has acknowledged.
   *
   * @param openFrom where a partition's first open transaction begins, if it has one
   * @param leaders each leader's epoch, and where the earlier epochs end, if that was asked
   */
  record Topic(
      String id,
      List<OffsetRange> ranges,
      Map<Integer, Long> openFrom,
      Map<Integer, LogPosition> leaders) {
    public Topic(String id, List<OffsetRange> ranges, Map<Integer, Long> openFrom) {
      this(id, ranges, openFrom, Map.of());
    }

    public Topic(String id, List<OffsetRange> ranges) {
      this(id, ranges, Map.of());
    }

    /** How far a partition can be read. Negative if that is not known. */
    public long readableEnd(int partition) {
      return openFrom.getOrDefault(partition, ranges.get(partition).latest());
    }
  }

  /**
   * One record.
   *
   * @param epochStart see {@link LogPosition.Trace}
   * @param timestamp Kafka's, or {@link #UNTRACED}
   * @param value its bytes, or only the first of them if it is too long to be a row
   * @param schema what it was written with, or null if it is JSON
   * @param problem why the source could not read it, or null
   */
  record SourceRecord(
      int partition,
      long offset,
      int epoch,
      long epochStart,
      long timestamp,
      byte[] value,
      int size,
      @Nullable WriterSchema schema,
      @Nullable String problem) {
    public static final long UNTRACED = Long.MIN_VALUE;
    private static final String ABOUT_A_SCHEMA = "schema ";

    /** A record whose source could not find it again. */
    public SourceRecord(int partition, long offset, int epoch, byte[] value, int size) {
      this(partition, offset, epoch, offset, UNTRACED, value, size, null, null);
    }

    /** Stands for the records of a batch that can't be opened, at the last one's offset. */
    public static SourceRecord unreadable(
        int partition, long offset, int epoch, int size, String problem) {
      return new SourceRecord(partition, offset, epoch, new byte[0], size).with(null, problem);
    }

    public SourceRecord with(@Nullable WriterSchema itsSchema, @Nullable String itsProblem) {
      return new SourceRecord(
          partition, offset, epoch, epochStart, timestamp, value, size, itsSchema, itsProblem);
    }

    SourceRecord withoutSchema(int id, @Nullable String why) {
      return with(null, ABOUT_A_SCHEMA + id + ": " + why);
    }

    /** Whether its problem is what a registry said, which may be different another time. */
    public boolean lacksSchema() {
      return problem != null && problem.startsWith(ABOUT_A_SCHEMA);
    }

    public LogPosition next() {
      return new LogPosition(
          offset + 1,
          epoch,
          timestamp == UNTRACED ? null : new Trace(epochStart, Trace.printOf(timestamp, value)));
    }
  }

  /** What a fetch found. */
  sealed interface Fetch {}

  /**
   * Records, in order within each partition. There may be none.
   *
   * @param next where to go on in the partitions that moved, which may lie past a gap
   * @param ends how far the partitions can be read, where that is known
   */
  record Records(
      List<SourceRecord> records, Map<Integer, LogPosition> next, Map<Integer, Long> ends)
      implements Fetch {
    public Records with(List<SourceRecord> others) {
      return new Records(others, next, ends);
    }

    /** Whether a partition that they moved on has more to read. */
    public boolean leaveSome() {
      return next.entrySet().stream()
          .anyMatch(each -> each.getValue().offset() < ends.getOrDefault(each.getKey(), 0L));
    }
  }

  /** These partitions no longer hold the offsets asked for, but the given ranges. */
  record OutOfRange(Map<Integer, OffsetRange> held) implements Fetch {}

  /**
   * From this offset on, the partition no longer holds the records that were read.
   *
   * @param exact false if it may have lost earlier ones too
   * @param elected whether a later leader's epochs show it
   */
  record Diverged(int partition, long from, boolean exact, boolean elected) implements Fetch {}

  /** The partition's next batch claims offsets that earlier ones had. */
  record Disordered(int partition) implements Fetch {}

  /** An offset that was passed now holds a record with a later time than all that were read. */
  record Stranger(int partition, long offset) implements Fetch {}

  /** Why some partitions can't be read while the others go on, or null once none does. */
  record Unserved(@Nullable String why) implements Fetch {}

  /** The topic was recreated, or has more partitions, or one whose range was unknown is back. */
  record TopicChanged() implements Fetch {}

  /** A source that can't be opened, so that its stream stalls and says why. */
  record Unreadable(RuntimeException why) implements RecordSource {
    @Override
    public CompletableFuture<Topic> describe() {
      return CompletableFuture.failedFuture(why);
    }

    @Override
    public CompletableFuture<Fetch> fetch(Topic topic, SortedMap<Integer, LogPosition> from) {
      return CompletableFuture.failedFuture(why);
    }

    @Override
    public void close() {}
  }

  /** A partition that cannot be reached has an unknown range. It fails if none can be. */
  CompletableFuture<Topic> describe();

  /**
   * Waits for what arrives within about one chunk period, which paces the task. It never gives
   * records of another topic than {@code topic}.
   */
  CompletableFuture<Fetch> fetch(Topic topic, SortedMap<Integer, LogPosition> from);

  /** The latest, which reading renews at least once a second. Any thread may call it. */
  default @Nullable Sighting sighting() {
    return null;
  }

  /**
   * Says how many bytes of the last fetch the task still holds beyond its own share of memory, so
   * that other tasks may read in the rest. The next fetch means that it holds none.
   */
  default void holdOnly(long bytes) {}

  /**
   * How long ago the records of the latest fetch began to arrive, or zero if none has. They may
   * since have waited for the network, for memory or for a schema. Any thread may call it.
   */
  default Duration receiving() {
    return Duration.ZERO;
  }

  /** How long it has been told to pause so far, under a quota. Any thread may call it. */
  default Duration throttled() {
    return Duration.ZERO;
  }

  /** Takes over what earlier tasks have read, to check the log against it. */
  default void recall(Map<Integer, ReadSpan> earlier) {}

  /** What it has read, for later tasks. Any thread may call it. */
  default Map<Integer, ReadSpan> spans() {
    return Map.of();
  }

  /**
   * Where partitions ended at their latest fetches, with what open transactions hold back. Any
   * thread may call it.
   */
  default Map<Integer, Long> heardEnds() {
    return Map.of();
  }

  @Override
  void close();
}
