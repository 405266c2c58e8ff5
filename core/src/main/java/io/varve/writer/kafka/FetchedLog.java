package io.varve.writer.kafka;

import io.varve.cluster.api.RejectedRecord;
import io.varve.input.BatchReader;
import io.varve.timeline.command.LogPosition;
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
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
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
  private int recordsLeft;
  private long baseOffset;
  private int batchEpoch;

  private long next;
  private int epoch;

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
  }

  /** Just after the last record that was taken or passed over. */
  LogPosition position() {
    return new LogPosition(next, epoch);
  }

  /** Takes records until the harvest is full, and says whether any may be left. */
  boolean readInto(Harvest harvest) {
    try {
      while (!harvest.isFull()) {
        if (recordsLeft > 0) {
          readRecord(harvest);
          recordsLeft--;
        } else if (oldRecords.hasNext()) {
          readOldRecord(oldRecords.next(), harvest);
        } else if (!openNextBatch(harvest)) {
          return false;
        }
      }
      return true;
    } catch (IOException | RuntimeException damaged) {
      Throwable cause = damaged.getCause() == null ? damaged : damaged.getCause();
      throw new KafkaException(
          "partition %d can't be decoded at offset %d: %s".formatted(partition, next, cause));
    }
  }

  private boolean openNextBatch(Harvest harvest) throws IOException {
    if (batch != null) {
      // Compaction may have removed a batch's last records, or all of them.
      passTo(batch.nextOffset());
      batch = null;
    }
    if (!batches.hasNext()) {
      return false;
    }
    RecordBatch opened = batches.next();
    opened.ensureValid();
    batch = opened;
    batchEpoch = Math.max(LogPosition.NO_EPOCH, opened.partitionLeaderEpoch());
    ByteBuffer own = bytes.slice(bytes.position(), opened.sizeInBytes());
    bytes.position(bytes.position() + opened.sizeInBytes());
    if (isCommittedData(opened) && opened.lastOffset() >= next) {
      openRecords(opened, own, harvest);
    }
    return true;
  }

  private void openRecords(RecordBatch opened, ByteBuffer own, Harvest harvest) throws IOException {
    String refusal = WholeBlocks.refusal(opened, own);
    if (refusal != null) {
      String reason = "offsets %d to %d are in %s".formatted(next, opened.lastOffset(), refusal);
      harvest.add(
          SourceRecord.unreadable(partition, opened.lastOffset(), batchEpoch, own.limit(), reason),
          own.limit());
      passTo(opened.nextOffset());
    } else if (opened instanceof DefaultRecordBatch current) {
      baseOffset = current.baseOffset();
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

  /** length attributes:u8 timeDelta offsetDelta keyLength key valueLength value headers. */
  private void readRecord(Harvest harvest) throws IOException {
    int length = Math.toIntExact(input.readVarLong());
    long end = input.position() + length;
    input.skip(1);
    input.readVarLong();
    long offset = baseOffset + input.readVarLong();
    if (offset < next) {
      input.skip(end - input.position());
      return;
    }
    input.skip(Math.max(0, input.readVarLong()));
    int size = Math.toIntExact(input.readVarLong());
    if (size < 0) {
      harvest.passTombstone(length);
    } else {
      harvest.add(
          new SourceRecord(partition, offset, batchEpoch, input.read(keptOf(size)), size), length);
    }
    input.skip(end - input.position());
    passTo(offset + 1);
  }

  private void readOldRecord(Record record, Harvest harvest) {
    record.ensureValid();
    if (record.offset() < next) {
      return;
    }
    if (record.hasValue()) {
      byte[] value = new byte[keptOf(record.valueSize())];
      record.value().get(value);
      harvest.add(
          new SourceRecord(partition, record.offset(), batchEpoch, value, record.valueSize()),
          record.sizeInBytes());
    } else {
      harvest.passTombstone(record.sizeInBytes());
    }
    passTo(record.offset() + 1);
  }

  private static int keptOf(int size) {
    return size > BatchReader.MAX_ROW_BYTES ? RejectedRecord.MAX_KEPT_BYTES : size;
  }

  private void passTo(long offset) {
    if (offset > next) {
      next = offset;
      epoch = batchEpoch;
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
