package io.varve.input;

import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.values.BadValue;
import java.util.ArrayList;
import java.util.List;

/**
 * The earlier values of the columns that one record gives under several names, as a producer may
 * while it changes over to a column's new name.
 */
final class RepeatedCells {
  private record Cell(int column, Object value, long code) {}

  private final RowBatchBuilder row;
  private final List<Cell> earlier = new ArrayList<>();

  RepeatedCells(RowBatchBuilder row) {
    this.row = row;
  }

  /** Empties a cell for its next value. */
  void setAside(int column) {
    if (row.isPut(column)) {
      earlier.add(new Cell(column, valueOf(column), row.valuePut(column)));
      row.putNull(column);
    }
  }

  /** A value wins over null, and two values must be the same. */
  void settle(List<String> names) {
    for (int i = 0; i < earlier.size(); i++) {
      Cell cell = earlier.get(i);
      if (!row.isPut(cell.column)) {
        row.putLong(cell.column, cell.code);
      } else if (!cell.value.equals(valueOf(cell.column))) {
        throw new BadValue(
                "its name and a former one have different values. If that is another field now, add an unstored column for it")
            .inColumn(names.get(cell.column));
      }
    }
  }

  void clear() {
    earlier.clear();
  }

  private Object valueOf(int column) {
    return row.types().get(column) == ColumnType.STRING
        ? row.stringPut(column)
        : row.valuePut(column);
  }
}
