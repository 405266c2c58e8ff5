package io.varve.schema;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class WideIdentityTest {
  /** Only a cost that is cubic in the number of columns comes near the limit. */
  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void everyColumnOfTheWidestTableMayBeInItsIdentity() {
    List<String> names = IntStream.range(0, 999).mapToObj(i -> "column" + i).toList();
    List<Column> columns = new ArrayList<>(List.of(Column.TIME));
    names.forEach(name -> columns.add(new Column(name, ColumnType.LONG)));
    TableSchema schema =
        new TableSchema(
                new TimeSpec("ts", TimeSpec.Format.MILLIS),
                columns,
                Granularity.HOUR,
                names.subList(0, 1),
                List.of(),
                null)
            .uniqueBy(names.subList(2, names.size()));

    for (int batch = 0; batch < 30; batch++) {
      assertThat(IntStream.range(0, columns.size()).filter(i -> !schema.isInIdentity(i)))
          .containsExactly(2);
    }
  }
}
