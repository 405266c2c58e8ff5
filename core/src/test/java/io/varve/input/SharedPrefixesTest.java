package io.varve.input;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet pages of 100 KB that spell up to 30 MB. {@code prefixes.py} wrote the files. */
final class SharedPrefixesTest {
  private record Limited(long limit) implements RowFile.Memory {
    @Override
    public VarveException refusal() {
      return VarveException.badInput("past the limit");
    }
  }

  @ParameterizedTest
  @CsvSource({"1, dense", "1, sparse", "1, listed", "2, dense", "2, sparse", "2, listed"})
  void aPageIsChargedForTheStringsThatItSpells(int version, String column) {
    assertThatThrownBy(() -> read(version, column, 20 << 20).size())
        .hasMessageContaining("past the limit");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aPageThatFitsIsRead(int version) throws Exception {
    List<@Nullable Object> dense = read(version, "dense", 32 << 20);
    List<@Nullable Object> sparse = read(version, "sparse", 32 << 20);

    for (int row = 0; row < 300; row++) {
      String text = "x".repeat(100_000) + row;
      assertThat(dense.get(row)).isEqualTo(text);
      assertThat(sparse.get(row)).isEqualTo(row % 7 > 0 ? text : null);
    }
    assertThat(read(version, "listed", 48 << 20)).hasSize(300);
    assertThat(read(version, "absent", 1 << 20)).hasSize(300).containsOnlyNulls();
  }

  private List<@Nullable Object> read(int version, String name, long limit) throws Exception {
    Column column =
        name.equals("listed") ? Column.of(name, Nested.JSON) : new Column(name, ColumnType.STRING);
    var table =
        new TableSchema(
            Inputs.SCHEMA.time(),
            List.of(Column.TIME, column),
            Granularity.HOUR,
            List.of(),
            List.of(),
            null);
    var resource = requireNonNull(getClass().getResource("prefixes-v" + version + ".parquet"));
    List<@Nullable Object> values = new ArrayList<>();
    try (LocalFile file = LocalFile.open(Path.of(resource.toURI()))) {
      RowFile.slice(
          new RowFile.Part(file, Partitions.NONE),
          table,
          Provenance.UNSAID,
          TimeWindow.ANY,
          new Limited(limit),
          (slice, _) -> {
            RowBatch rows = slice.get().batch();
            for (int row = 0; row < rows.rows(); row++) {
              values.add(rows.value(1, row));
            }
          });
    }
    return values;
  }
}
