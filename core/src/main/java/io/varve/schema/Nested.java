package io.varve.schema;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Makes a column of strings hold JSON values or arrays: each string is a value's compact JSON text.
 * Storage, projections and kernels see only the strings.
 */
public enum Nested {
  JSON("json"),
  STRINGS("string[]"),
  LONGS("long[]");

  private final String spelling;

  Nested(String spelling) {
    this.spelling = spelling;
  }

  /** Null if the text names another type. */
  public static @Nullable Nested parse(String type) {
    return Arrays.stream(values())
        .filter(each -> each.spelling.equalsIgnoreCase(type))
        .findFirst()
        .orElse(null);
  }

  /** As a table's definition has it. */
  public String spelling() {
    return spelling;
  }

  public boolean isArray() {
    return this != JSON;
  }

  public ColumnType elementType() {
    return this == LONGS ? ColumnType.LONG : ColumnType.STRING;
  }
}
