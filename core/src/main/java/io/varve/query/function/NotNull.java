package io.varve.query.function;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.ScalarFunction.Arguments;
import io.varve.query.plan.ScalarFunction.Result;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.stream.Stream;

/** {@code $NOT_NULL(value, column)} hands on a value for a column that takes no null. */
public final class NotNull {
  public static final String NAME = "$NOT_NULL";

  private NotNull() {}

  static List<Overload> all() {
    return Stream.of(ColumnType.values())
        .map(type ->
            Overload.of(NAME, type, List.of(), (in, out) -> handOn(type, in, out)).acceptingNulls())
        .toList();
  }

  private static void handOn(ColumnType type, Arguments in, Result out) {
    if (in.isNull(0)) {
      throw new VarveException(
          ErrorCode.ARITHMETIC,
          "Column %s cannot store null: give each row a value".formatted(in.getString(1)));
    }
    switch (type) {
      case STRING -> out.setString(in.getString(0));
      case DOUBLE -> out.setDouble(in.getDouble(0));
      case BOOLEAN -> out.setBoolean(in.getLong(0) != 0);
      case LONG, TIMESTAMP -> out.setLong(in.getLong(0));
    }
  }
}
