package io.varve.writer.stream;

import io.varve.cluster.api.RejectedRecord;
import io.varve.input.BatchReader;
import io.varve.input.RecordReader;
import io.varve.input.TimeWindow;
import io.varve.schema.TableSchema;
import io.varve.writer.live.BucketedRows;
import io.varve.writer.source.RecordSource.SourceRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decoded records: each one is either a row or a reject. */
record DecodedRecords(BucketedRows rows, List<RejectedRecord> rejects) {
  private static final int REJECT_OVERHEAD_BYTES = 400;

  /** {@code reader} is one for this schema. */
  static DecodedRecords decode(
      List<SourceRecord> records, RecordReader reader, TableSchema schema, long nowMillis) {
    reader.setWindow(TimeWindow.retained(schema, nowMillis));
    List<RejectedRecord> rejects = new ArrayList<>();
    for (SourceRecord record : records) {
      String problem = addRow(record, reader);
      if (problem != null) {
        byte[] kept =
            record.size() > BatchReader.MAX_ROW_BYTES
                    && record.value().length > RejectedRecord.MAX_KEPT_BYTES
                ? Arrays.copyOf(record.value(), RejectedRecord.MAX_KEPT_BYTES)
                : record.value();
        rejects.add(
            new RejectedRecord(record.partition(), record.offset(), problem, kept, record.size()));
      }
    }
    return new DecodedRecords(
        BucketedRows.of(reader.finish(), schema.segmentGranularity()), rejects);
  }

  /** Returns null, or why the record is not a row. */
  private static @Nullable String addRow(SourceRecord record, RecordReader reader) {
    if (record.problem() != null) {
      return record.problem();
    }
    return record.size() > BatchReader.MAX_ROW_BYTES
        ? BatchReader.ROW_TOO_LONG
        : reader.add(record.value(), record.schema());
  }

  long heapBytes() {
    return rows.rows().heapBytes()
        + rejects.stream().mapToLong(each -> each.value().length + REJECT_OVERHEAD_BYTES).sum();
  }
}
