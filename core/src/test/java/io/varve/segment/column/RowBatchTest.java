package io.varve.segment.column;

import static io.varve.segment.SampleRows.cells;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.SampleRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowBatchTest {
  @Test
  void aRolledBackRowLeavesNoCellBehind() {
    RowBatchBuilder builder = new RowBatchBuilder(List.of(ColumnType.LONG, ColumnType.STRING));
    builder.putLong(0, 7);
    builder.putString(1, "lost");
    builder.rollbackRow();
    builder.putString(1, "-kept-".toCharArray(), 1, 4);
    builder.endRow();
    assertThat(cells(builder.build())).containsExactly(Arrays.asList(null, "kept"));
  }

  @Test
  void halfASurrogatePairBecomesTheStringThatAFileCanHold() {
    RowBatchBuilder builder = new RowBatchBuilder(List.of(ColumnType.STRING));
    for (String text : List.of("x\uD800", "x?")) {
      builder.putString(0, text);
      builder.endRow();
    }
    assertThat(builder.build().column(0).values()).containsExactly(0, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 9, 3000})
  void survivesTheWire(int rows) {
    RowBatch batch = SampleRows.random(new Random(rows), rows, 0);
    ByteBuf buffer = Unpooled.buffer();
    batch.write(buffer);
    assertThat(cells(RowBatch.read(buffer))).isEqualTo(cells(batch));
    assertThat(buffer.readableBytes()).isZero();
  }

  @Test
  void concatPadsNarrowRowsAndUnitesDictionaries() {
    RowBatch first = SampleRows.random(new Random(1), 50, 0);
    RowBatch second = SampleRows.random(new Random(2), 50, 0);
    RowBatch narrow = RowBatch.of(1, List.of(Vector.of(ColumnType.TIMESTAMP, new long[] {5})));
    List<List<Object>> expected = new ArrayList<>();
    expected.add(Arrays.asList(5L, null, null, null, null, null, null, null));
    expected.addAll(cells(first));
    expected.addAll(cells(second));
    assertThat(cells(RowBatch.concat(List.of(narrow, first, second)))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", "text", "real", "flag", "wide", "unset", "text,wide,real,key"})
  @SuppressWarnings("unchecked")
  void sortsStablyAsAComparatorWould(String clusterBy) {
    TableSchema schema = SampleRows.schema(Arrays.asList(clusterBy.split(",", -1)));
    Comparator<List<Object>> order = (_, _) -> 0;
    for (int column : RowBatch.sortColumnsOf(schema)) {
      order =
          order.thenComparing(
              row -> (Comparable<Object>) row.get(column),
              Comparator.nullsFirst(Comparator.naturalOrder()));
    }
    for (int rows : new int[] {0, 1, 2, 3, 70, 5000}) {
      RowBatch batch = SampleRows.random(new Random(rows), rows, 0);
      assertThat(cells(batch.sorted(schema)))
          .isEqualTo(cells(batch).stream().sorted(order).toList());
    }
  }
}
