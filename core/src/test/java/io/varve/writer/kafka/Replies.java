package io.varve.writer.kafka;

import io.varve.timeline.command.LogPosition;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Reads what a broker might have sent, with no broker. */
public final class Replies {
  private final BatchInput input = new BatchInput();
  private final BufferSupplier buffers = BufferSupplier.create();

  /** One chunk's records, from a log for each partition. */
  public List<SourceRecord> harvest(List<MemoryRecords> logs) {
    Harvest harvest = new Harvest(ReadMemory.unlimited(), logs.size());
    for (int partition = 0; partition < logs.size(); partition++) {
      try (var log =
          new FetchedLog(
              partition, LogPosition.at(0), logs.get(partition), List.of(), input, buffers)) {
        harvest.startPartition();
        var _ = log.readInto(harvest);
        var _ = log.position();
      }
    }
    return harvest.records();
  }
}
