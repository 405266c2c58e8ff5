package io.varve.router.sql;

import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.segment.column.RowBatch;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.avatica.Meta.Frame;

/** A whole result, which a JDBC client reads a frame at a time. */
record JdbcResult(SqlResult result, int rows, ZoneId zone) {
  private static final int MAX_FRAME_ROWS = 5000;

  long heapBytes() {
    return result.rows().heapBytes();
  }

  /** The driver asks for 100 rows unless told otherwise, and takes more if it is given more. */
  Frame frame(long offset) {
    int from = Math.clamp(offset, 0, rows);
    int to = Math.min(rows, from + MAX_FRAME_ROWS);
    List<Object> frame = new ArrayList<>();
    for (int row = from; row < to; row++) {
      frame.add(row(result.rows(), row));
    }
    return Frame.create(from, to == rows, frame);
  }

  private List<Object> row(RowBatch batch, int row) {
    List<Object> cells = new ArrayList<>();
    for (int column = 0; column < result.columns().size(); column++) {
      Object cell = batch.value(column, row);
      boolean time = result.columns().get(column).type() == ColumnType.TIMESTAMP;
      Decimal decimal = result.columns().get(column).decimal();
      cells.add(
          switch (cell) {
            case Long millis when time -> JdbcTypes.toWallClock(millis, zone);
            case Long units when decimal != null -> decimal.valueOf(units);
            case null, default -> cell;
          });
    }
    return cells;
  }
}
