package io.varve.bench.month;

import static io.varve.bench.workload.Layout.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.EncodedSegment;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.RowBatchBuilder;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentShifterTest {
  private static final int HOURS = 719;
  private static final TableSchema SCHEMA =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.MILLIS),
          List.of(
              Column.TIME,
              new Column("id", ColumnType.LONG),
              new Column("key", ColumnType.LONG),
              new Column("spend", ColumnType.LONG)),
          Granularity.HOUR,
          List.of("key"),
          List.of(
              new Projection(Granularity.MINUTE, List.of("key"), List.of("spend")),
              new Projection(Granularity.HOUR, List.of("key"), List.of("spend"))),
          null);

  @ParameterizedTest
  @ValueSource(ints = {1, 500, 600_000})
  void aCopyIsByteForByteWhatTheWriterMakesOfTheShiftedRows(int rows) {
    EncodedSegment original = written(rows, 0);
    EncodedSegment later = written(rows, HOURS);
    var shifter =
        new SegmentShifter(MemorySegment.ofArray(original.bytes()), original.summary(), 0);

    var copy = new ByteArrayOutputStream();
    shifter
        .object(HOURS)
        .pieces()
        .forEach(piece -> copy.writeBytes(piece.toArray(ValueLayout.JAVA_BYTE)));

    assertThat(copy.toByteArray()).isEqualTo(later.bytes());
    assertThat(shifter.summary(HOURS)).isEqualTo(later.summary());
    assertThat(shifter.checksum(HOURS))
        .isEqualTo(Segment.open(MemorySegment.ofArray(later.bytes())).checksum());
  }

  private static EncodedSegment written(int rows, int hours) {
    var random = new SplittableRandom(1);
    var batch = new RowBatchBuilder(SCHEMA.columns().stream().map(Column::type).toList());
    for (int row = 0; row < rows; row++) {
      batch.putLong(0, (500_000 + hours) * HOUR + random.nextLong(HOUR));
      batch.putLong(1, row + hours);
      batch.putLong(2, random.nextInt(100));
      batch.putLong(3, random.nextInt(1_000_000));
      batch.endRow();
    }
    return SegmentWriter.write(SCHEMA, batch.build());
  }
}
