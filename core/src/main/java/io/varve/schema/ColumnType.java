package io.varve.schema;

/** The type of a column or an expression. Every type admits null. */
public enum ColumnType {
  LONG,
  DOUBLE,
  STRING,
  BOOLEAN,
  /** Epoch milliseconds. */
  TIMESTAMP
}
