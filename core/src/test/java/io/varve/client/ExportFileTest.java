package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.input.Partitions;
import io.varve.input.Provenance;
import io.varve.input.RowFile;
import io.varve.input.TimeWindow;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@code export} writes, {@code load} reads back unchanged. */
class ExportFileTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({", $.sent.ts", "$.at, ", "$.at, $.ts", "$.ts, $.n"})
  void aColumnThatIsNamedLikeTheTimeField(@Nullable String timePath, @Nullable String path) {
    assertReadBack(
        new TimeSpec("ts", TimeSpec.Format.MILLIS, timePath),
        new Column("ts", ColumnType.LONG).readFrom(new InputField(path, false)),
        1_799_000_000_000L);
  }

  @ParameterizedTest
  @EnumSource(TimeSpec.Format.class)
  void timesThatLookLikeAnotherUnit(TimeSpec.Format format) {
    assertReadBack(
        new TimeSpec("ts", format),
        new Column("n", ColumnType.LONG),
        5,
        1_799,
        1_799_001,
        1_799_000_001,
        1_800_000_000);
  }

  private void assertReadBack(TimeSpec time, Column column, long... times) {
    var table =
        new TableSchema(
            time, List.of(Column.TIME, column), Granularity.HOUR, List.of(), List.of(), null);
    RowBatchBuilder builder = new RowBatchBuilder(table.types());
    for (long millis : times) {
      builder.putLong(0, millis);
      builder.putLong(1, -millis);
      builder.endRow();
    }
    RowBatch rows = builder.build();
    for (String name : List.of("rows.csv", "rows.ndjson", "rows.parquet")) {
      try (ExportFile file = new ExportFile(dir.resolve(name), "t", table)) {
        file.add(file.encode(rows));
        file.publish();
      }
      List<RowBatch> read = new ArrayList<>();
      RowFile.slice(
          dir.resolve(name),
          Partitions.NONE,
          table,
          new Provenance("t", null),
          TimeWindow.ANY.checkingUnit(),
          table.columns().size(),
          _ -> {},
          (slice, _) -> read.add(slice.get().batch()));

      RowBatch back = RowBatch.concat(read);
      assertThat(back.column(0).values()).as(name).containsExactly(times);
      assertThat(back.column(1).values())
          .as(name)
          .containsExactly(LongStream.of(times).map(millis -> -millis).toArray());
    }
  }
}
