package io.varve.writer.stream;

import io.varve.cluster.api.RejectedRecord;
import io.varve.writer.live.BucketedRows;
import java.util.List;

/** Decoded records: each one is a row, a reject, or dropped by the table's filter. */
record DecodedRecords(
    BucketedRows rows, List<RejectedRecord> rejects, long filtered, LatestEvents latest) {
  private static final int REJECT_OVERHEAD_BYTES = 400;

  long heapBytes() {
    return rows.rows().heapBytes()
        + rejects.stream().mapToLong(each -> each.value().length + REJECT_OVERHEAD_BYTES).sum();
  }
}
