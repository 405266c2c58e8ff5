package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.varve.base.Since;

/** One step that alters a table's column, and no stored row. See {@link Alteration}. */
@Since(6)
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ColumnChange {
  /** The column's name once the earlier steps are done. */
  String column();

  /** The column goes on reading the same field of the input. */
  record Rename(String column, String to) implements ColumnChange {}

  record Drop(String column) implements ColumnChange {}

  /** Only the type of {@code to} counts. */
  record Widen(String column, Column to) implements ColumnChange {}
}
