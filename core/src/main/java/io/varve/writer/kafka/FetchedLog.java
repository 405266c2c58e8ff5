package io.varve.writer.kafka;

import static io.varve.writer.kafka.BatchInput.WINDOW_BYTES;

import io.varve.cluster.api.RejectedRecord;
import io.varve.input.BatchReader;
import io.varve.input.KafkaSettings;
import io.varve.input.RecordValues;
import io.varve.timeline.command.LogPosition;
import io.varve.timeline.command.LogPosition.Trace;
import io.varve.writer.kafka.ReadMemory.Stage;
import io.varve.writer.source.PackedRecords;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The committed records in what a broker sent for one partition.
 *
 * <p>Records are inflated only as they are taken. Keys, headers and all but the start of an
 * overlong value pass through a small window, so memory does not depend on what a producer wrote.
 */
final class FetchedLog implements AutoCloseable {
  private static final long NOTHING = -1;
  private static final byte[] NO_VALUE = {};
  private static final String OVERLAP =
      "the offsets of two batches overlap, so the broker's log is damaged";

  /** A batch claims offsets of the one that was passed before it. */
  static final class Overlap extends KafkaException {
    private static final long serialVersionUID = 1;

    Overlap() {
      super(OVERLAP);
    }
  }

  /** A batch begins past the offset that should come next. */
  private static final class Gap extends KafkaException {
    private static final long serialVersionUID = 1;

    Gap(int partition, long from, long to, String policy) {
      super(
          ("partition %d lacks offsets %d to %d, and %s, so the broker's log"
                  + " may be damaged. Reset it to %d to go on without them. If the topic is or was"
                  + " compacted, set the consumer's %s to true.")
              .formatted(partition, from, to - 1, policy, to, KafkaSettings.ALLOW_GAPS));
    }
  }

  private final int partition;
  private final BufferSupplier buffers;
  private final BatchInput input;
  private final ByteBuffer bytes;
  private final Iterator<? extends RecordBatch> batches;
  private final Queue<AbortedTransaction> abortsAhead =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> abortedProducers = new HashSet<>();

  private @Nullable RecordBatch batch;
  private Iterator<Record> oldRecords = Collections.emptyIterator();
  private @Nullable Record oldRecord;
  private Supplier<@Nullable String> whyNoGaps = () -> null;
  private long latestMillis = RecordBatch.NO_TIMESTAMP;

  /** Whether the current batch waits for memory to be inflated in. */
  private boolean unopened;

  private long blockBytes;

  /** The next record's length, while it waits for memory. */
  private int waitingLength = (int) NOTHING;

  private long openedUntil;
  private int recordsLeft;
  private long baseOffset;
  private long baseTimestamp;

  /** Whether the broker gave the whole batch one time, which overrides the records' own. */
  private boolean stamped;

  private int batchEpoch;
  private long batchEpochStart;

  /** Whether the batch is one with no records to take: a transaction's marker, or aborted. */
  private boolean skipping;

  private final LogPosition from;
  private long next;
  private int epoch;
  private long epochStart;

  /** What was passed last: where it began, and its time and value if they make a fingerprint. */
  private long lastOffset = NOTHING;

  private long lastTimestamp;
  private byte @Nullable [] lastValue;

  /** In place of that, the records among which it was packed, and its index there. */
  private PackedRecords.@Nullable Builder lastAmong;

  private int lastIndex;

  /** Takes the value's place between harvests, so that a long one is not held. */
  private int lastPrint = Trace.NO_PRINT;

  FetchedLog(
      int partition,
      LogPosition from,
      MemoryRecords records,
      List<AbortedTransaction> aborts,
      BatchInput input,
      BufferSupplier buffers) {
    this.partition = partition;
    this.input = input;
    this.buffers = buffers;
    bytes = records.buffer().slice();
    batches = records.batches().iterator();
    abortsAhead.addAll(aborts);
    next = from.offset();
    epoch = from.epoch();
    this.from = from;
    epochStart = from.trace() == null ? NOTHING : from.trace().epochStart();
  }

  /** Just after the last record that was taken or passed over. */
  LogPosition position() {
    if (lastOffset == NOTHING) {
      return from;
    }
    if (lastAmong != null) {
      lastValue = lastAmong.get(lastIndex).value();
      lastAmong = null;
    }
    if (lastValue != null) {
      lastPrint = Trace.printOf(lastTimestamp, lastValue);
      lastValue = null;
    }
    return new LogPosition(next, epoch, new Trace(epochStart, lastPrint));
  }

  /** From now on, offsets that no batch has are damage, if this gives a reason when asked. */
  void refuseGapsIf(Supplier<@Nullable String> reason) {
    whyNoGaps = reason;
  }

  /** No record that it has passed had a later time. */
  long latestMillis() {
    return latestMillis;
  }

  /** The whole reply, which other partitions' logs may share. */
  @SuppressWarnings("ByteBufferBackingArray") // It is the whole array that takes memory.
  byte[] reply() {
    return bytes.array();
  }

  /** What the current batch's codec holds. */
  long blockBytes() {
    return unopened ? 0 : blockBytes;
  }

  /** Where the reply's first batch begins, or null if it has no whole batch. Call it first. */
  @Nullable Long firstOffset() {
    RecordBatch first = MemoryRecords.readableRecords(bytes.slice()).firstBatch();
    return first == null ? null : startOf(first);
  }

  /**
   * Passes what lies at the offset where this began, and gives its fingerprint: none if compaction
   * has removed it, and null if the broker has sent too little to tell.
   */
  @Nullable Integer firstPrint(ReadMemory.Account memory) {
    long chunks = memory.held(Stage.CHUNK);
    long blocks = memory.held(Stage.BLOCK);
    try {
      Harvest unused = new Harvest(memory);
      boolean more = true;
      while (more && lastOffset == NOTHING) {
        more = step(unused);
      }
    } finally {
      memory.keep(Stage.CHUNK, chunks);
      memory.keep(Stage.BLOCK, blocks);
    }
    if (lastOffset == NOTHING) {
      return null;
    }
    return lastOffset <= from.offset() ? position().print() : Trace.NO_PRINT;
  }

  /** Takes records until the harvest is full, and says whether any may be left. */
  boolean readInto(Harvest harvest) {
    while (!harvest.isFull()) {
      if (!step(harvest)) {
        return false;
      }
    }
    return true;
  }

  /** Passes at most one record or batch, and says whether any may be left. */
  private boolean step(Harvest harvest) {
    try {
      if (recordsLeft > 0) {
        readRecordIfAdmitted(harvest);
      } else if (oldRecord != null || oldRecords.hasNext()) {
        readOldRecordIfAdmitted(harvest);
      } else if (batch != null && unopened) {
        openRecords(batch, harvest);
      } else if (batch != null) {
        leave(batch);
      } else if (batches.hasNext()) {
        open(batches.next(), harvest);
      } else {
        requireOrder();
        return false;
      }
      return true;
    } catch (Overlap | Gap damage) {
      throw damage;
    } catch (IOException | RuntimeException damaged) {
      Throwable cause = damaged.getCause() == null ? damaged : damaged.getCause();
      throw new KafkaException(
          "partition %d can't be decoded at offset %d: %s".formatted(partition, next, cause));
    }
  }

  /** Compaction may have removed a batch's last records, or all of them. */
  private void leave(RecordBatch ended) {
    boolean traced = skipping && ended.countOrNull() > 0;
    long first = skipping ? ended.baseOffset() : next;
    pass(first, ended.nextOffset(), ended.maxTimestamp(), traced ? NO_VALUE : null);
    batch = null;
    blockBytes = 0;
    oldRecords = Collections.emptyIterator();
  }

  private void open(RecordBatch opened, Harvest harvest) throws IOException {
    opened.ensureValid();
    requireOrder();
    ByteBuffer own = bytes.slice(bytes.position(), opened.sizeInBytes());
    bytes.position(bytes.position() + opened.sizeInBytes());
    requireRoom(opened);
    requireNoGap(opened);
    latestMillis = Math.max(latestMillis, opened.maxTimestamp());
    batch = opened;
    batchEpoch = Math.max(LogPosition.NO_EPOCH, opened.partitionLeaderEpoch());
    batchEpochStart = batchEpoch == epoch && epochStart != NOTHING ? epochStart : next;
    skipping = !isCommittedData(opened);
    if (!skipping && opened.lastOffset() >= next) {
      WholeBlocks.Largest block = WholeBlocks.measure(opened, own);
      if (block.refusal() != null) {
        passUnreadable(opened, block.refusal(), harvest);
      } else {
        blockBytes = block.bytes();
        unopened = true;
      }
    }
  }

  /** A position that was chosen may lie anywhere. */
  private void requireNoGap(RecordBatch opened) {
    if (opened instanceof DefaultRecordBatch
        && opened.baseOffset() > next
        && (from.trace() != null || lastOffset != NOTHING)) {
      String policy = whyNoGaps.get();
      if (policy != null) {
        throw new Gap(partition, next, opened.baseOffset(), policy);
      }
    }
  }

  /**
   * No checksum covers a batch's first offset, so only its neighbours can show it damaged. A gap
   * alone does not, since compaction leaves those.
   */
  private void requireOrder() {
    if (followingOffset() < openedUntil) {
      throw new Overlap();
    }
  }

  private void requireRoom(RecordBatch opened) throws IOException {
    openedUntil = opened.nextOffset();
    if (startOf(opened) > next && followingOffset() < openedUntil) {
      throw new IOException(OVERLAP);
    }
  }

  /** What the next batch begins with, which a full reply shows even if it cuts that batch off. */
  private long followingOffset() {
    return bytes.remaining() < Long.BYTES ? Long.MAX_VALUE : bytes.getLong(bytes.position());
  }

  /** An old batch tells only its last offset without being inflated. */
  private static long startOf(RecordBatch batch) {
    return batch instanceof DefaultRecordBatch ? batch.baseOffset() : batch.lastOffset();
  }

  private void passUnreadable(RecordBatch opened, String refusal, Harvest harvest) {
    String reason = "offsets %d to %d are in %s".formatted(next, opened.lastOffset(), refusal);
    int size = opened.sizeInBytes();
    harvest
        .builder()
        .add(SourceRecord.unreadable(partition, opened.lastOffset(), batchEpoch, size, reason));
    harvest.count(size);
    pass(next, opened.nextOffset(), 0, null);
  }

  private void openRecords(RecordBatch opened, Harvest harvest) throws IOException {
    if (!harvest.admitsBlock(blockBytes)) {
      return;
    }
    unopened = false;
    if (opened instanceof DefaultRecordBatch current) {
      baseOffset = current.baseOffset();
      stamped = current.timestampType() == TimestampType.LOG_APPEND_TIME;
      baseTimestamp = stamped ? current.maxTimestamp() : current.baseTimestamp();
      recordsLeft = current.countOrNull();
      if (recordsLeft > 0) {
        input.open(current.recordInputStream(buffers));
      }
    } else {
      oldRecords = opened.iterator();
    }
  }

  /** A producer's batches are aborted from the offset that the broker names until its marker. */
  private boolean isCommittedData(RecordBatch opened) {
    while (!abortsAhead.isEmpty() && abortsAhead.element().firstOffset() <= opened.lastOffset()) {
      abortedProducers.add(abortsAhead.remove().producerId());
    }
    if (!opened.isControlBatch()) {
      return !opened.isTransactional() || !abortedProducers.contains(opened.producerId());
    }
    for (Record marker : opened) {
      if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
        abortedProducers.remove(opened.producerId());
      }
    }
    return false;
  }

  private void readRecordIfAdmitted(Harvest harvest) throws IOException {
    if (waitingLength == NOTHING) {
      waitingLength = Math.toIntExact(input.readVarLong());
    }
    if (harvest.admits(waitingLength)) {
      readRecord(waitingLength, harvest);
      waitingLength = (int) NOTHING;
      if (--recordsLeft == 0) {
        close();
        blockBytes = 0;
      }
    }
  }

  private void readOldRecordIfAdmitted(Harvest harvest) {
    Record record = oldRecord != null ? oldRecord : oldRecords.next();
    oldRecord = record;
    if (harvest.admits(record.sizeInBytes())) {
      oldRecord = null;
      readOldRecord(record, harvest);
    }
  }

  /**
   * After its length: attributes:u8 timeDelta offsetDelta keyLength key valueLength value headers.
   */
  private void readRecord(int length, Harvest harvest) throws IOException {
    long end = input.position() + length;
    input.skip(1);
    long timeDelta = input.readVarLong();
    long timestamp = baseTimestamp + (stamped ? 0 : timeDelta);
    long offset = baseOffset + input.readVarLong();
    if (offset < next) {
      input.skip(end - input.position());
      return;
    }
    input.skip(Math.max(0, input.readVarLong()));
    int size = Math.toIntExact(input.readVarLong());
    long rest = end - input.position();
    if (0 <= size && size <= Math.min(rest, RecordValues.MAX_BYTES) && rest <= WINDOW_BYTES) {
      int at = input.take((int) rest);
      PackedRecords.Builder into = harvest.builder();
      into.add(partition, offset, batchEpoch, batchEpochStart, timestamp, input.window(), at, size);
      pass(offset, offset + 1, timestamp, null);
      lastAmong = into;
      lastIndex = into.size() - 1;
    } else {
      byte[] value = size < 0 ? NO_VALUE : input.read(keptOf(size));
      input.skip(end - input.position());
      take(offset, timestamp, value, size, harvest);
    }
    harvest.count(length);
  }

  private void readOldRecord(Record record, Harvest harvest) {
    record.ensureValid();
    if (record.offset() < next) {
      return;
    }
    byte[] value = record.hasValue() ? new byte[keptOf(record.valueSize())] : NO_VALUE;
    if (record.hasValue()) {
      record.value().get(value);
    }
    take(record.offset(), record.timestamp(), value, record.valueSize(), harvest);
    harvest.count(record.sizeInBytes());
  }

  private static int keptOf(int size) {
    return size > BatchReader.MAX_ROW_BYTES ? RejectedRecord.MAX_KEPT_BYTES : size;
  }

  /** A record with no value, whose size is negative, tells a compacted topic to forget a key. */
  private void take(long offset, long timestamp, byte[] value, int size, Harvest harvest) {
    if (size >= 0) {
      harvest
          .builder()
          .add(
              new SourceRecord(
                  partition,
                  offset,
                  batchEpoch,
                  batchEpochStart,
                  timestamp,
                  value,
                  size,
                  null,
                  null));
    }
    pass(offset, offset + 1, timestamp, value);
  }

  /** Moves past the offsets from {@code first} until {@code end}, unless they lie behind. */
  private void pass(long first, long end, long timestamp, byte @Nullable [] value) {
    if (end > next) {
      next = end;
      epoch = batchEpoch;
      epochStart = batchEpochStart;
      lastOffset = first;
      lastTimestamp = timestamp;
      latestMillis = Math.max(latestMillis, timestamp);
      lastValue = value;
      lastAmong = null;
      lastPrint = Trace.NO_PRINT;
    }
  }

  @Override
  public void close() {
    try {
      input.open(InputStream.nullInputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
