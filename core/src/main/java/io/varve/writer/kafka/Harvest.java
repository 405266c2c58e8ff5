package io.varve.writer.kafka;

import io.varve.input.BatchReader;
import io.varve.writer.kafka.ReadMemory.Stage;
import io.varve.writer.source.PackedRecords;
import io.varve.writer.source.RecordSource;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;

/**
 * The records of one chunk. It fills by their inflated size, which a fetch's size does not bound.
 * It waits for the memory of its first record, and ends early if there is none for a later one.
 */
final class Harvest {
  private static final int MAX_BYTES = 2 << 20;

  /** Memory is taken for this many bytes of records at a time. */
  private static final int STEP_BYTES = 128 << 10;

  /** What decoding takes for a byte: itself, characters in buffers that double, and its row. */
  private static final int DECODING_FACTOR = 8;

  private final ReadMemory.Account memory;
  private final int breadth;
  private final PackedRecords.Builder records = new PackedRecords.Builder();
  private long bytes;
  private long admitted;
  private int ofEarlierPartitions;
  private boolean starved;

  Harvest(ReadMemory.Account memory) {
    this(memory, 1);
  }

  Harvest(ReadMemory.Account memory, int partitions) {
    breadth = RecordSource.breadth(partitions);
    this.memory = memory;
  }

  /** Whether a record of this length may be read now. If not, the harvest is full. */
  boolean admits(int length) {
    long lacking = bytes + Math.min(length, BatchReader.MAX_ROW_BYTES) - admitted;
    if (lacking > 0) {
      long more = Math.max(lacking, STEP_BYTES);
      if (!take(Stage.CHUNK, more * DECODING_FACTOR)) {
        return false;
      }
      admitted += more;
    }
    return true;
  }

  /** The same, for a batch of which a codec inflates this much at once. */
  boolean admitsBlock(long size) {
    return size <= ReadMemory.SMALL_BYTES || take(Stage.BLOCK, size);
  }

  private boolean take(Stage stage, long size) {
    if (bytes == 0) {
      memory.take(stage, size);
    } else {
      starved = !memory.tryTake(stage, size);
    }
    return !starved;
  }

  /** Where a record goes once it is admitted. */
  PackedRecords.Builder builder() {
    return records;
  }

  /** It includes what was passed over, so that a chunk's time is bounded too. */
  void count(int inflatedBytes) {
    bytes += inflatedBytes;
  }

  void startPartition() {
    ofEarlierPartitions = records.size();
  }

  boolean isFull() {
    return starved
        || bytes >= (long) MAX_BYTES * breadth
        || records.size() >= RecordSource.MAX_RECORDS * breadth
        || records.size() - ofEarlierPartitions >= RecordSource.MAX_RECORDS;
  }

  List<SourceRecord> records() {
    return records.build();
  }
}
