package io.varve.writer.source;

import io.varve.input.WriterSchema;
import io.varve.timeline.command.Command.OffsetRange;
import io.varve.timeline.command.LogPosition;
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
  /** A topic's identity, and the offsets that each of its partitions holds. */
  record Topic(String id, List<OffsetRange> ranges) {}

  /**
   * One record.
   *
   * @param value its bytes, or only the first of them if it is too long to be a row
   * @param schema what it was written with, or null if it is JSON
   * @param problem why the source could not read it, or null
   */
  record SourceRecord(
      int partition,
      long offset,
      int epoch,
      byte[] value,
      int size,
      @Nullable WriterSchema schema,
      @Nullable String problem) {
    public SourceRecord(int partition, long offset, int epoch, byte[] value, int size) {
      this(partition, offset, epoch, value, size, null, null);
    }

    /** Stands for the records of a batch that can't be opened, at the last one's offset. */
    public static SourceRecord unreadable(
        int partition, long offset, int epoch, int size, String problem) {
      return new SourceRecord(partition, offset, epoch, new byte[0], size, null, problem);
    }

    public SourceRecord with(@Nullable WriterSchema itsSchema, @Nullable String itsProblem) {
      return new SourceRecord(partition, offset, epoch, value, size, itsSchema, itsProblem);
    }

    public LogPosition next() {
      return new LogPosition(offset + 1, epoch);
    }
  }

  /** What a fetch found. */
  sealed interface Fetch {}

  /**
   * Records, in order within each partition. There may be none.
   *
   * @param next where to go on in the partitions that moved, which may lie past a gap
   * @param ends the partitions' ends, as far as they are known
   */
  record Records(
      List<SourceRecord> records, Map<Integer, LogPosition> next, Map<Integer, Long> ends)
      implements Fetch {}

  /** These partitions no longer hold the offsets asked for, but the given ranges. */
  record OutOfRange(Map<Integer, OffsetRange> held) implements Fetch {}

  /** From the given offsets on, these partitions no longer hold the records that were read. */
  record Diverged(Map<Integer, Long> from) implements Fetch {}

  /** Why some partitions wait for a broker while the others go on, or null once none does. */
  record Unserved(@Nullable String why) implements Fetch {}

  /** The topic was recreated, or has more partitions. */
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

  CompletableFuture<Topic> describe();

  /**
   * Waits for what arrives within about one chunk period, which paces the task. It never gives
   * records of another topic than {@code topic}.
   */
  CompletableFuture<Fetch> fetch(Topic topic, SortedMap<Integer, LogPosition> from);

  @Override
  void close();
}
