package io.varve.schema;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition.
 *
 * <p>Column 0 is {@link Column#TIME}. Columns are only ever appended, so an index names the same
 * column for the table's whole life, and rows with fewer columns hold null in the rest.
 */
public record TableSchema(
    TimeSpec time,
    List<Column> columns,
    Granularity segmentGranularity,
    List<String> clusterBy,
    List<Projection> projections,
    @Nullable Duration retention) {

  /** The column's index, or -1. */
  public int indexOf(String name) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).name().equals(name)) {
        return i;
      }
    }
    return -1;
  }

  /** The index of the first {@code clusterBy} column, which places rows on stores, or -1. */
  public int keyColumn() {
    return clusterBy.isEmpty() ? -1 : indexOf(clusterBy.getFirst());
  }

  /** What input calls each column: its name, except for the time field. */
  public List<String> fieldNames() {
    return Stream.concat(Stream.of(time.field()), columns.stream().skip(1).map(Column::name))
        .toList();
  }

  public List<ColumnType> types() {
    return columns.stream().map(Column::type).toList();
  }
}
