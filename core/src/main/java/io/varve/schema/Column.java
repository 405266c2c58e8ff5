package io.varve.schema;

/** A named, typed column. */
public record Column(String name, ColumnType type) {
  /** The event time: column 0 of every table, and never null. */
  public static final Column TIME = new Column("__time", ColumnType.TIMESTAMP);
}
