package io.varve.writer.kafka;

import io.varve.timeline.KeptOffsets.Span;
import java.util.ArrayList;
import java.util.Comparator;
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
  private final long highWatermark;
  private final Map<Long, List<Span>> openByProducer = new HashMap<>();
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
      List<Span> ended = openByProducer.remove(batch.producerId());
      if (ended != null && commits(batch)) {
        settled = Math.max(settled, ended.getLast().to());
      }
    } else if (batch.isTransactional()) {
      append(
          openByProducer.computeIfAbsent(batch.producerId(), _ -> new ArrayList<>()),
          new Span(batch.baseOffset(), next));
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

  /** The offsets of the open transactions that have committed records behind them. */
  List<Span> openBeforeEnd() {
    List<Span> all = new ArrayList<>();
    openByProducer.values().stream()
        .flatMap(List::stream)
        .filter(span -> isRead() && span.from() < settled)
        .sorted(Comparator.comparingLong(Span::from))
        .forEach(span -> append(all, span));
    return all;
  }

  private static void append(List<Span> spans, Span span) {
    boolean adjoins = !spans.isEmpty() && spans.getLast().to() == span.from();
    spans.add(adjoins ? new Span(spans.removeLast().from(), span.to()) : span);
  }
}
