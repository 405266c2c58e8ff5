package io.varve.query.sql.relation;

import io.varve.schema.Column;
import io.varve.timeline.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables that a query may name. */
public interface Schemas {
  /** A table's columns, or null if there is no such table. */
  @Nullable List<Column> columns(Source table);

  default @Nullable View view(String name) {
    return null;
  }

  /** A table's id, or 0. */
  default long idOf(String table) {
    return 0;
  }

  /** The name of the table with an id, now or {@code AT SNAPSHOT}, if there is one. */
  default @Nullable String nameOf(long table, @Nullable String snapshot) {
    return null;
  }

  /** Whether a table is clustered or projected by a column, so that grouping by it is cheap. */
  default boolean isDimension(Source table, int column) {
    return false;
  }

  /** Enough to tell the smaller side of a join from the larger. */
  default long approximateRows(Source table) {
    return 0;
  }
}
