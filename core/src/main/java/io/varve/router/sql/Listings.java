package io.varve.router.sql;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.http.Grant;
import io.varve.query.sql.expr.SqlTypes;
import io.varve.query.sql.parse.Ddl;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.router.freshness.Age;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.timeline.TableView;
import io.varve.timeline.Timeline;
import io.varve.timeline.View;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers SHOW and DESCRIBE. To a tenant, what it was not granted does not exist. */
record Listings(Timeline timeline, Grant grant) {

  static List<Column> columnsOf(Ddl.Show statement) {
    List<String> names =
        switch (statement) {
          case Ddl.ShowTables _ -> List.of("name", "type");
          case Ddl.ShowView _ -> List.of("name", "query", "renamed");
          case Ddl.Describe _ -> List.of("name", "type", "nullable");
        };
    return names.stream().map(name -> new Column(name, ColumnType.STRING)).toList();
  }

  SqlResult of(Ddl.Show statement, boolean stale, Age age) {
    List<Column> columns = columnsOf(statement);
    var rows = new RowBatchBuilder(columns.stream().map(Column::type).toList());
    rowsOf(statement)
        .forEach(row -> {
          IntStream.range(0, row.size()).forEach(cell -> rows.putString(cell, row.get(cell)));
          rows.endRow();
        });
    return new SqlResult(columns, List.of(), rows.build(), timeline.commit(), stale, age);
  }

  private Stream<List<String>> rowsOf(Ddl.Show statement) {
    return switch (statement) {
      case Ddl.ShowTables(boolean onlyViews) ->
          Stream.concat(
                  timeline.tables().stream()
                      .filter(_ -> !onlyViews)
                      .map(table -> List.of(table.name(), "TABLE")),
                  timeline.views().stream().map(view -> List.of(view.name(), "VIEW")))
              .filter(row -> isShown(row.getFirst()))
              .sorted(Comparator.comparing(List::getFirst));
      case Ddl.ShowView(String name) -> Stream.of(definitionOf(name));
      case Ddl.Describe(String name) -> describe(name);
    };
  }

  private boolean isShown(String name) {
    return grant.tenant() == null || grant.tenant().tables().containsKey(name);
  }

  private Stream<List<String>> describe(String name) {
    View view = timeline.views().find(name);
    TableView table = timeline.table(name);
    List<Column> columns =
        view != null ? view.columns() : table != null ? table.schema().listedColumns() : null;
    if (columns == null || !isShown(name)) {
      throw SqlErrors.invalid("Table " + name + " not found");
    }
    return columns.stream()
        .map(column ->
            List.of(
                column.name(),
                typeOf(column),
                view == null && column.equals(Column.TIME) ? "NO" : "YES"));
  }

  /** As CREATE TABLE takes it. */
  private static String typeOf(Column column) {
    return column.decimal() == null && column.nested() == null
        ? SqlTypes.name(column)
        : column
            .spelledType()
            .toUpperCase(Locale.ROOT)
            .replace("STRING", "VARCHAR")
            .replace("LONG", "BIGINT");
  }

  private List<String> definitionOf(String name) {
    if (grant.tenant() != null) {
      throw new VarveException(ErrorCode.FORBIDDEN, "A tenant is not shown the query of a view");
    }
    View view = timeline.views().find(name);
    if (view == null) {
      throw SqlErrors.invalid("View " + name + " not found");
    }
    return List.of(
        name,
        view.sql(),
        view.inputs().stream().flatMap(this::renamed).collect(Collectors.joining(", ")));
  }

  /** Today's names of a table and its columns, where a view's text has others. */
  private Stream<String> renamed(View.Input input) {
    TableView table = input.isView() ? null : timeline.tableWithId(input.table());
    if (table == null) {
      return Stream.empty();
    }
    List<Column> columns = table.schema().columns();
    return Stream.concat(
            Stream.of(List.of(input.name(), table.name())),
            input.fields().stream()
                .filter(field -> field.needed() && field.id() < columns.size())
                .map(field -> List.of(field.name(), columns.get(field.id()).name())))
        .filter(names -> !names.getFirst().equals(names.getLast()))
        .map(names -> String.join(" is now ", names));
  }
}
