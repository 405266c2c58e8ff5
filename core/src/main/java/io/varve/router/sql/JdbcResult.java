package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.Tenant;
import io.varve.base.VarveException;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Rational;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.segment.column.Vector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.avatica.Meta.Frame;
import org.jspecify.annotations.Nullable;

/**
 * A whole result, which a JDBC client reads a frame at a time.
 *
 * @param tenant the filters under which it was made
 */
record JdbcResult(SqlResult result, int rows, WallClock clock, @Nullable Tenant tenant) {
  private static final int MAX_FRAME_ROWS = 5000;

  /** A frame ends with the row that passes this. */
  private static final int FRAME_BYTES = 1 << 20;

  /** About what a boxed value takes. */
  private static final int CELL_BYTES = 24;

  /** The driver reads only JSON's numbers as doubles, and this one overflows to an infinity. */
  private static final BigDecimal INFINITY = new BigDecimal("1E+999");

  JdbcResult {
    for (int column = 0; column < result.columns().size(); column++) {
      Column of = result.columns().get(column);
      if (of.type() == ColumnType.DOUBLE || of.decimal() != null) {
        requireNumbers(result.rows().column(column), rows, of.name());
      }
    }
  }

  private static boolean isNaN(Vector numbers, int row) {
    long value = numbers.values()[row];
    return switch (numbers.type()) {
      case DOUBLE -> Double.isNaN(Double.longBitsToDouble(value));
      case STRING -> Rational.ofText(numbers.dictionary().get((int) value)).isNaN();
      default -> false;
    };
  }

  private static void requireNumbers(Vector numbers, int rows, String name) {
    for (int row = 0; row < rows; row++) {
      if (!numbers.isNull(row) && isNaN(numbers, row)) {
        throw new VarveException(
            ErrorCode.SQL_UNSUPPORTED,
            "The column "
                + name
                + " holds a NaN, which the JDBC driver cannot read. Divide by"
                + " NULLIF(divisor, 0), or cast the column to VARCHAR");
      }
    }
  }

  long heapBytes() {
    return result.rows().heapBytes();
  }

  /** The driver asks for 100 rows unless told otherwise, and takes as many as it is given. */
  Frame frame(long offset, QueryMemory memory) {
    int from = Math.clamp(offset, 0, rows);
    int most = Math.min(rows - from, MAX_FRAME_ROWS);
    QueryMemory.Charge charge = memory.charge();
    List<Object> frame = new ArrayList<>();
    for (long bytes = 0; frame.size() < most && bytes < FRAME_BYTES; ) {
      List<Object> cells = new ArrayList<>();
      for (int column = 0; column < result.columns().size(); column++) {
        Object cell = cell(column, from + frame.size());
        bytes += CELL_BYTES + (cell instanceof String text ? 2L * text.length() : 0);
        charge.growTo(bytes);
        cells.add(cell);
      }
      frame.add(cells);
    }
    return Frame.create(from, from + frame.size() == rows, frame);
  }

  private @Nullable Object cell(int column, int row) {
    boolean time = result.columns().get(column).type() == ColumnType.TIMESTAMP;
    Decimal decimal = result.columns().get(column).decimal();
    Object value = result.rows().value(column, row);
    if (value instanceof String wide && decimal != null) {
      value = Rational.ofText(wide).shown(decimal.scale());
    }
    return switch (value) {
      case Long millis when time -> clock.reading(millis);
      case Long units when decimal != null -> decimal.valueOf(units);
      case Double real when real.isInfinite() -> real > 0 ? INFINITY : INFINITY.negate();
      case null, default -> value;
    };
  }
}
