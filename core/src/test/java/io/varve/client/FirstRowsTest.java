package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatchBuilder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstRowsTest {
  /** Rows 0, 1 and so on, of which those from {@code shared} on are changed by {@code other}. */
  private static FirstRows file(int rows, int shared, long other) {
    RowBatchBuilder batch = new RowBatchBuilder(List.of(ColumnType.LONG));
    for (long row = 0; row < rows; row++) {
      batch.putLong(0, row < shared ? row : row + other);
      batch.endRow();
    }
    return FirstRows.of(batch.build());
  }

  @ParameterizedTest
  @CsvSource({
    "100, 40, 40, true",
    "40, 100, 40, true",
    "100, 70, 64, true",
    "3, 3, 3, true",
    "3, 32, 2, false",
    "32, 3, 2, false",
    "100, 40, 39, false",
    "100, 100, 63, false"
  })
  void filesOverlapIfOneBeginsWithTheOther(int loaded, int next, int shared, boolean overlap) {
    FirstRows first = file(loaded, shared, 0);
    FirstRows second = file(next, shared, 1000);

    assertThat(first.overlaps(second.digests())).isEqualTo(overlap);
    assertThat(second.repeatsRowsOf(new Table(first.marks(), loaded))).isEqualTo(overlap);
  }

  @Test
  void aTableThatWasEmptiedTakesTheRowsAgain() {
    Table emptied = new Table(file(100, 100, 0).marks(), 0);

    assertThat(file(99, 99, 0).repeatsRowsOf(emptied)).isFalse();
    assertThat(file(40, 40, 0).repeatsRowsOf(emptied)).isFalse();
  }

  @Test
  void marksOfRowsOutlastAnAddedColumnThatTheFileFills() {
    Table table = new Table(file(2, 2, 0).marks(), 2);
    List<Map<Integer, Object>> grown = List.of(Map.of(0, 0L), Map.of(0, 1L, 1, "x"), Map.of(0, 2L));
    List<Map<Integer, Object>> other = List.of(Map.of(0, 0L), Map.of(0, 7L, 1, "x"));

    assertThat(FirstRows.of(grown).repeatsNarrowerRowsOf(table)).isTrue();
    assertThat(FirstRows.of(other).repeatsNarrowerRowsOf(table)).isFalse();
  }

  private record Table(List<String> marks, long rows) implements FirstRows.Table {
    @Override
    public boolean isMarked(String mark) {
      return marks.contains(mark);
    }

    @Override
    public boolean hasRowWith(Map<Integer, Object> values) {
      return (Long) values.getOrDefault(0, 0L) < rows;
    }

    @Override
    public boolean hasRowWithNullsOr(Map<Integer, Object> values) {
      return hasRowWith(values);
    }
  }
}
