package io.varve.writer.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * A partition's batches from its first open transaction to its high watermark, which tell where the
 * records end that no producer can take back.
 */
final class UnstableTail {
  private record Transaction(long from, long to) {}

  private final long highWatermark;
  private final Map<Long, Transaction> openByProducer = new HashMap<>();
  private long next;
  private long settled;

  UnstableTail(long lastStable, long highWatermark) {
    this.highWatermark = highWatermark;
    next = lastStable;
    settled = lastStable;
  }

  long next() {
    return next;
  }

  boolean isRead() {
    return next >= highWatermark;
  }

  void pass(RecordBatch batch) {
    if (isRead() || batch.baseOffset() >= highWatermark) {
      next = highWatermark;
      return;
    }
    next = batch.nextOffset();
    if (batch.isControlBatch()) {
      Transaction ended = openByProducer.remove(batch.producerId());
      if (ended != null && commits(batch)) {
        settled = Math.max(settled, ended.to());
      }
    } else if (batch.isTransactional()) {
      openByProducer.merge(
          batch.producerId(),
          new Transaction(batch.baseOffset(), next),
          (begun, more) -> new Transaction(begun.from(), more.to()));
    } else {
      settled = next;
    }
  }

  private static boolean commits(RecordBatch control) {
    for (Record marker : control) {
      if (ControlRecordType.parse(marker.key()) == ControlRecordType.COMMIT) {
        return true;
      }
    }
    return false;
  }

  /** It is the high watermark until all is read. */
  long end() {
    return isRead() ? settled : highWatermark;
  }

  /** Where those transactions begin that are open, and have committed records behind them. */
  List<Long> openedBeforeEnd() {
    return openByProducer.values().stream()
        .map(Transaction::from)
        .filter(from -> from < end())
        .sorted()
        .toList();
  }
}
