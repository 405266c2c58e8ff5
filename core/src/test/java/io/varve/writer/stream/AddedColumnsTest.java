package io.varve.writer.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

/** Columns are added while live rows are not committed, and their writers die. */
final class AddedColumnsTest {
  private static final int FIRST_ADDED = 2;

  private final WriterRig rig = new WriterRig(3);
  private int added;

  AddedColumnsTest() {
    rig.topic.epoch = 1;
    rig.withStream();
  }

  @Test
  void theyAreNotRefusedAndRejectNoRowThatWasShown() {
    rig.topic.add(0, "{\"ts\":0,\"id\":7,\"c0\":\"n/a\",\"C1\":5}");
    rig.loop.run(300);
    assertThat(rig.visible()).containsExactly(7L);
    assertThat(rig.committed()).isEmpty();

    rig.restartWriter();
    addColumn();
    addColumn();
    rig.loop.run(5_000);
    assertThat(rig.committed()).containsExactly(7L);
  }

  /** Each record fills the columns that its table has, and some have text for the next one. */
  @RepeatedTest(30)
  void shownRowsStayAndLaterRecordsFillEveryColumn(RepetitionInfo round) {
    var random = new SplittableRandom(round.getCurrentRepetition());
    List<Integer> filled = new ArrayList<>();
    Set<Long> due = new HashSet<>();
    for (int step = 0; step < 100; step++) {
      StringBuilder fields = new StringBuilder();
      IntStream.range(0, added).forEach(column -> fields.append(",\"c" + column + "\":7"));
      if (random.nextBoolean()) {
        fields.append(",\"c" + added + "\":\"n/a\"");
      } else {
        due.add((long) step);
      }
      rig.topic.add(random.nextInt(3), WriterRig.row(0, step).replace("}", fields + "}"));
      filled.add(added);
      rig.loop.run(random.nextInt(200));
      due.addAll(rig.visible());
      boolean dies = random.nextInt(6) == 0;
      if (dies) {
        rig.restartWriter();
      }
      try {
        if (random.nextInt(dies ? 2 : 8) == 0) {
          addColumn();
        }
      } catch (VarveException refusal) {
        assertThat(refusal).hasMessageContaining("once they are committed");
      }
    }
    rig.loop.run(5_000);

    assertThat(added).isPositive();
    assertThat(rig.committed()).containsAll(due).doesNotHaveDuplicates();
    valuesById()
        .forEach((id, values) -> assertThat(values).as("row " + id).isEqualTo(filled.get(id)));
  }

  private Map<Integer, Integer> valuesById() {
    Map<Integer, Integer> counts = new HashMap<>();
    for (var entry : rig.table().buckets().getFirst().committed()) {
      RowBatch rows = rig.rowsOf(entry);
      for (int row = 0; row < rows.rows(); row++) {
        int values = 0;
        for (int column = FIRST_ADDED; column < rows.width(); column++) {
          values += rows.isNull(column, row) ? 0 : 1;
        }
        counts.put((int) rows.get(WriterRig.ID, row), values);
      }
    }
    return counts;
  }

  private void addColumn() {
    rig.putTable(
        IntStream.rangeClosed(0, added)
            .mapToObj(number -> new Column("c" + number, ColumnType.LONG))
            .toArray(Column[]::new));
    added++;
  }
}
