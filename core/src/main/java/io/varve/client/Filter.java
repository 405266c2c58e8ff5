package io.varve.client;

import io.varve.base.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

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

  /** Adds a comparison, such as {@code "price <"}, with a long or a string. */
  Filter and(String comparison, Object value) {
    List<Map<String, Object>> all = new ArrayList<>(parameters);
    all.add(Map.of("type", value instanceof Long ? "BIGINT" : "VARCHAR", "value", value));
    return new Filter(sql + " AND " + comparison + " ?", all);
  }
}
