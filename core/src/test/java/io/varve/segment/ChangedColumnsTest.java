package io.varve.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.Alteration;
import io.varve.schema.Column;
import io.varve.schema.ColumnChange;
import io.varve.schema.ColumnChange.Rename;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.RowBatchBuilder;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ChangedColumnsTest {
  private static final List<Column> COLUMNS =
      List.of(
          Column.TIME,
          new Column("a", ColumnType.LONG),
          new Column("email", ColumnType.STRING),
          new Column("b", ColumnType.LONG),
          new Column("c", ColumnType.LONG));

  @Test
  void aRewriteLeavesOutDroppedValuesAndKeepsTheOthersInPlace() {
    RowBatchBuilder rows = new RowBatchBuilder(clusteredBy("a").types());
    for (int row = 0; row < 20_000; row++) {
      rows.putLong(0, row);
      rows.putLong(1, row % 3);
      rows.putString(2, "secret");
      rows.putLong(3, 1);
      rows.putLong(4, 2);
      rows.endRow();
    }
    EncodedSegment first = SegmentWriter.write(clusteredBy("a"), rows.build());
    TableSchema dropped = after(new ColumnChange.Drop("email"), new ColumnChange.Drop("b"));

    EncodedSegment second =
        SegmentWriter.write(
            dropped,
            List.of(Segment.open(MemorySegment.ofArray(first.bytes())).raw()),
            true,
            HeapBudget.unlimited());

    assertThat(new String(first.bytes(), ISO_8859_1)).contains("secret");
    assertThat(new String(second.bytes(), ISO_8859_1)).doesNotContain("secret");
    assertThat(second.summary().totals()).endsWith(0, 0, 0, 0, 20_000, 40_000);
  }

  @Test
  void aLayoutGoesByColumnsAndNotByNames() {
    TableSchema swapped = after(new Rename("a", "z"), new Rename("b", "a"), new Rename("z", "b"));
    int layout = SegmentSummary.layoutOf(clusteredBy("a"));

    assertThat(swapped.clusterBy()).containsExactly("b");
    assertThat(SegmentSummary.layoutOf(swapped)).isEqualTo(layout);
    assertThat(SegmentSummary.layoutOf(schemaOf(swapped.columns(), "a"))).isNotEqualTo(layout);
  }

  private static TableSchema after(ColumnChange... changes) {
    return Alteration.apply(clusteredBy("a"), List.of(changes), 1);
  }

  private static TableSchema clusteredBy(String key) {
    return schemaOf(COLUMNS, key);
  }

  private static TableSchema schemaOf(List<Column> columns, String key) {
    return new TableSchema(
        new TimeSpec("ts", TimeSpec.Format.MILLIS),
        columns,
        Granularity.HOUR,
        List.of(key),
        List.of(new Projection(Granularity.HOUR, List.of(key), List.of("c"))),
        null);
  }
}
