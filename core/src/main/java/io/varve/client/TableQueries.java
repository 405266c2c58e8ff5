package io.varve.client;

import io.varve.base.Interval;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Queries on one table, all in one context. {@code commits} hears of each answer's commit. */
record TableQueries(Api api, String table, Map<String, Object> context, LongConsumer commits) {
  /** Bounds the memory that a page of long strings takes here. */
  private static final int MAX_ANSWER_BYTES = 32 << 20;

  TableQueries(Api api, String table, Map<String, Object> context) {
    this(api, table, context, _ -> {});
  }

  static String quoted(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** The column, with a time as its milliseconds, and JSON or an array as its text. */
  static String selected(Column column) {
    String name = quoted(column.name());
    if (column.nested() != null) {
      return "CAST(" + name + " AS VARCHAR)";
    }
    return column.type() == ColumnType.TIMESTAMP ? "TIMESTAMP_TO_MILLIS(" + name + ")" : name;
  }

  long count(Filter filter) {
    return select("COUNT(*)", filter, "").at(0).at(0).number();
  }

  long countValues(String column, Filter filter) {
    return select("COUNT(" + quoted(column) + ")", filter, "").at(0).at(0).number();
  }

  /** The columns that this context knows. No time is asked for, so no file is read. */
  List<String> columnNames() {
    Json header = run("*", Filter.of(new Interval(0, 0)), "", true).json().at(0);
    return header.list().stream().map(Json::text).toList();
  }

  Json select(String items, Filter filter, String tail) {
    return run(items, filter, tail).json();
  }

  RowBatch rows(TableSchema schema, Filter filter, String tail) {
    String items =
        schema.columns().stream().map(TableQueries::selected).collect(Collectors.joining(", "));
    List<ColumnType> types = schema.types();
    RowBatchBuilder rows = new RowBatchBuilder(types);
    try (JsonParser cells = Json.parser(run(items, filter, tail).body())) {
      cells.nextToken();
      while (cells.nextToken() == JsonToken.START_ARRAY) {
        for (int column = 0; cells.nextToken() != JsonToken.END_ARRAY; column++) {
          if (!cells.hasToken(JsonToken.VALUE_NULL)) {
            put(rows, column, schema.columns().get(column), cells);
          }
        }
        rows.endRow();
      }
    }
    return rows.build();
  }

  private static void put(RowBatchBuilder rows, int column, Column of, JsonParser cell) {
    Decimal decimal = of.decimal();
    switch (of.type()) {
      case LONG, TIMESTAMP ->
          rows.putLong(
              column,
              decimal == null
                  ? cell.getLongValue()
                  : cell.getDecimalValue().movePointRight(decimal.scale()).longValueExact());
      case DOUBLE -> rows.putDouble(column, Double.parseDouble(cell.getString()));
      case BOOLEAN -> rows.putBoolean(column, cell.getBooleanValue());
      case STRING ->
          rows.putString(
              column, cell.getStringCharacters(), cell.getStringOffset(), cell.getStringLength());
    }
  }

  private Api.Reply run(String items, Filter filter, String tail) {
    return run(items, filter, tail, false);
  }

  private Api.Reply run(String items, Filter filter, String tail, boolean header) {
    String sql =
        "SELECT " + items + " FROM " + quoted(table) + " WHERE " + filter.sql() + " " + tail;
    Map<String, ?> request =
        Map.of(
            "query",
            sql,
            "parameters",
            filter.parameters(),
            "resultFormat",
            "array",
            "header",
            header,
            "context",
            context);
    Api.Reply reply = api.patiently(() -> api.sql(request, MAX_ANSWER_BYTES));
    commits.accept(reply.commit());
    return reply;
  }
}
