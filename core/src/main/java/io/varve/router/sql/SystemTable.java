package io.varve.router.sql;

import io.varve.base.Tenant;
import io.varve.query.sql.relation.Source;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table made from a snapshot: a row for each {@code T}, and a function for each column. */
final class SystemTable<T> {
  interface Cell<T> {
    @Nullable Object of(T item);
  }

  private final Source.SystemTable name;
  private final Function<Timeline, Stream<T>> items;
  private final List<Column> columns = new ArrayList<>();
  private final List<Cell<T>> cells = new ArrayList<>();
  private @Nullable BiPredicate<T, Tenant> shownToTenant;

  SystemTable(String schema, String name, Function<Timeline, Stream<T>> items) {
    this.name = new Source.SystemTable(schema, name);
    this.items = items;
  }

  /** Without this, a tenant finds no such table. */
  SystemTable<T> showingTenants(BiPredicate<T, Tenant> rows) {
    shownToTenant = rows;
    return this;
  }

  boolean isShownTo(@Nullable Tenant tenant) {
    return tenant == null || shownToTenant != null;
  }

  SystemTable<T> text(String column, Cell<T> cell) {
    return with(column, ColumnType.STRING, cell);
  }

  /** As in Druid, a flag is the number 0 or 1. */
  SystemTable<T> number(String column, Cell<T> cell) {
    return with(column, ColumnType.LONG, cell);
  }

  SystemTable<T> with(String column, ColumnType type, Cell<T> cell) {
    columns.add(new Column(column, type));
    cells.add(cell);
    return this;
  }

  Source.SystemTable name() {
    return name;
  }

  List<Column> columns() {
    return columns;
  }

  RowBatch rows(Timeline timeline, @Nullable Tenant tenant) {
    return rowsOf(
        items
            .apply(timeline)
            .filter(item ->
                tenant == null || (shownToTenant != null && shownToTenant.test(item, tenant))));
  }

  RowBatch rowsOf(Stream<T> given) {
    RowBatchBuilder rows = new RowBatchBuilder(columns.stream().map(Column::type).toList());
    given.forEach(item -> add(item, rows));
    return rows.build();
  }

  private void add(T item, RowBatchBuilder rows) {
    for (int column = 0; column < cells.size(); column++) {
      boolean text = columns.get(column).type() == ColumnType.STRING;
      switch (cells.get(column).of(item)) {
        case null -> rows.putNull(column);
        case Object value when text -> rows.putString(column, value.toString());
        case Double value -> rows.putDouble(column, value);
        case Number value -> rows.putLong(column, value.longValue());
        case Boolean value -> rows.putBoolean(column, value);
        case Object value -> rows.putString(column, value.toString());
      }
    }
    rows.endRow();
  }
}
