package io.varve.segment.column;

import io.varve.schema.ColumnType;
import java.util.List;

/** The numbers of column types in files and messages, which must outlive changes to the enum. */
public final class TypeCodes {
  private static final List<ColumnType> BY_CODE =
      List.of(
          ColumnType.LONG,
          ColumnType.DOUBLE,
          ColumnType.STRING,
          ColumnType.BOOLEAN,
          ColumnType.TIMESTAMP);

  private TypeCodes() {}

  public static int codeOf(ColumnType type) {
    return BY_CODE.indexOf(type);
  }

  public static ColumnType typeOf(int code) {
    return BY_CODE.get(code);
  }
}
