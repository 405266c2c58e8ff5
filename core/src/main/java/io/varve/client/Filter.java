package io.varve.client;

import io.varve.base.Interval;
import io.varve.schema.Column;
import io.varve.schema.Decimal;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;

/** A WHERE clause and its parameters. */
record Filter(String sql, List<Map<String, Object>> parameters) {
  static Filter of(Interval interval) {
    return new Filter(
        "__time >= MILLIS_TO_TIMESTAMP(%s) AND __time < MILLIS_TO_TIMESTAMP(%s)"
            .formatted(interval.start(), interval.end()),
        List.of());
  }

  Filter and(String condition) {
    return new Filter(sql + " AND " + condition, parameters);
  }

  /** The value is as a {@link io.varve.segment.column.RowBatch} gives it. */
  Filter andEquals(Column column, Object value) {
    String equals =
        (column.nested() == null
                ? TableQueries.quoted(column.name())
                : TableQueries.selected(column))
            + " =";
    Decimal decimal = column.decimal();
    return switch (value) {
      case Long units when decimal != null ->
          and(equals, BigDecimal.valueOf(units, decimal.scale()).toPlainString());
      case Double real -> and(equals + " CAST('" + real + "' AS DOUBLE)");
      case Boolean flag -> and(equals + " " + flag);
      default -> and(equals, value);
    };
  }

  /** The same, but for spaces around a text, which 0.4.0 kept in aligned CSV. */
  Filter andResembles(Column column, Object value) {
    return value instanceof String text && column.nested() == null
        ? and("TRIM(" + TableQueries.quoted(column.name()) + ") =", StringUtils.strip(text, " "))
        : andEquals(column, value);
  }

  Filter andNullOrEquals(Column column, Object value) {
    Filter equal = new Filter("TRUE", parameters).andEquals(column, value);
    String name = TableQueries.quoted(column.name());
    return new Filter(
        "%s AND (%s IS NULL OR %s)".formatted(sql, name, equal.sql), equal.parameters);
  }

  /** Adds a comparison, such as {@code "price <"}, with a long or a string. */
  Filter and(String comparison, Object value) {
    List<Map<String, Object>> all = new ArrayList<>(parameters);
    all.add(Map.of("type", value instanceof Long ? "BIGINT" : "VARCHAR", "value", value));
    return new Filter(sql + " AND " + comparison + " ?", all);
  }
}
