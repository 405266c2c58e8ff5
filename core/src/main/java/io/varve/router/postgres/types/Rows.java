package io.varve.router.postgres.types;

import io.netty.buffer.ByteBuf;
import io.varve.base.Mappers;
import io.varve.base.VarveException;
import io.varve.query.plan.Rational;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import io.varve.segment.column.RowBatch;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A whole result. Each value is held as its type's {@link PgType.Kind} says. */
public interface Rows {
  int MAX_ROW_BYTES = 16 << 20;

  static VarveException rowTooLarge() {
    return SqlErrors.pastLimit("size of a row in bytes", MAX_ROW_BYTES);
  }

  List<Field> fields();

  int count();

  @Nullable Object value(int row, int column);

  /** Writes a value after its length, in either format. */
  default void write(int row, int column, boolean binary, ZoneId zone, ByteBuf out) {
    BinaryValues.writeCell(value(row, column), fields().get(column).type(), binary, zone, out);
  }

  /** About what it takes of the heap. */
  long bytes();

  /** One whose rows are arrays. */
  record Plain(List<Field> fields, List<@Nullable Object[]> rows, long bytes) implements Rows {
    @Override
    public int count() {
      return rows.size();
    }

    @Override
    public @Nullable Object value(int row, int column) {
      return rows.get(row)[column];
    }
  }

  /** One from Varve's engine. */
  record Batch(List<Field> fields, List<Column> columns, RowBatch batch) implements Rows {
    @Override
    public int count() {
      return batch.rows();
    }

    @Override
    public long bytes() {
      return batch.heapBytes();
    }

    /** Most of a dashboard's cells are numbers and times, whose bits need no object. */
    @Override
    public void write(int row, int column, boolean binary, ZoneId zone, ByteBuf out) {
      PgType type = fields.get(column).type();
      boolean time = type == PgType.TIMESTAMPTZ;
      if (binary
          && (time || type == PgType.INT8 || type == PgType.FLOAT8)
          && !batch.isNull(column, row)) {
        long bits = batch.get(column, row);
        out.writeInt(Long.BYTES)
            .writeLong(time ? BinaryValues.micros(Instant.ofEpochMilli(bits)) : bits);
      } else {
        Rows.super.write(row, column, binary, zone, out);
      }
    }

    @Override
    public @Nullable Object value(int row, int index) {
      Column column = columns.get(index);
      Decimal digits = column.decimal();
      Nested nested = column.nested();
      return switch (batch.value(index, row)) {
        case null -> null;
        case Long units when digits != null -> digits.valueOf(units);
        case String wide when digits != null -> Rational.ofText(wide).shown(digits.scale());
        case Long millis when column.type() == ColumnType.TIMESTAMP -> Instant.ofEpochMilli(millis);
        case String json when nested == Nested.STRINGS ->
            Arrays.asList(Mappers.JSON.readValue(json, String[].class));
        case String json when nested == Nested.LONGS ->
            Arrays.asList(Mappers.JSON.readValue(json, Long[].class));
        case Object plain -> plain;
      };
    }
  }
}
