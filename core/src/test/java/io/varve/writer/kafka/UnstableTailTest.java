package io.varve.writer.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N4278: where a cut lies among transactions. */
class UnstableTailTest {
  /** A letter is a transaction's producer, with + for its commit and - for its abort. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a b a          | 3 | 0 | []
          a b b-         | 3 | 0 | []
          a b+ b         | 3 | 0 | []
          a plain b      | 3 | 2 | [0-1]
          a b b+ b       | 4 | 2 | [0-1]
          a b a plain a+ | 4 | 4 | [0-3]
          a b a b b+ a   | 6 | 4 | [0-1, 2-3]
          a plain        | 1 | 0 | []
          a a            | 5 | 5 | []
          """)
  void itEndsAfterTheLastCommittedRecord(String log, long highWatermark, long end, String opened) {
    var tail = new UnstableTail(0, highWatermark);
    long offset = 0;
    for (String entry : log.split(" ", -1)) {
      tail.pass(batchOf(entry, offset++));
    }

    assertThat(tail.end()).isEqualTo(end);
    assertThat(tail.openBeforeEnd().stream().map(span -> span.from() + "-" + span.to()).toList())
        .hasToString(opened);
  }

  private static RecordBatch batchOf(String entry, long offset) {
    var record = new SimpleRecord(new byte[1]);
    long producer = entry.charAt(0);
    MemoryRecords records =
        switch (entry.substring(1)) {
          case "" ->
              MemoryRecords.withTransactionalRecords(
                  offset, Compression.NONE, producer, (short) 0, 0, 0, record);
          case "+" -> marker(offset, producer, ControlRecordType.COMMIT);
          case "-" -> marker(offset, producer, ControlRecordType.ABORT);
          default -> MemoryRecords.withRecords(offset, Compression.NONE, record);
        };
    return records.firstBatch();
  }

  private static MemoryRecords marker(long offset, long producer, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
        offset, 0, 0, producer, (short) 0, new EndTransactionMarker(type, 0));
  }
}
