package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A named, typed column.
 *
 * @param decimal set if the column's longs stand for decimals
 */
public record Column(
    String name,
    ColumnType type,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Decimal decimal) {
  /** The event time: column 0 of every table, and never null. */
  public static final Column TIME = new Column("__time", ColumnType.TIMESTAMP);

  public Column(String name, ColumnType type) {
    this(name, type, null);
  }
}
