package io.varve.router.sql;

import io.varve.base.VarveException;
import java.util.Locale;

/**
 * Druid's result formats. Those with a row to a line end in a blank line, to show they are whole.
 */
enum ResultFormat {
  OBJECT("application/json", "[", ",", "]\n", "{", "}"),
  ARRAY("application/json", "[", ",", "]\n", "[", "]"),
  OBJECT_LINES("text/plain; charset=utf-8", "", "", "\n", "{", "}\n"),
  ARRAY_LINES("text/plain; charset=utf-8", "", "", "\n", "[", "]\n"),
  CSV("text/csv; charset=utf-8", "", "", "\n", "", "\n");

  final String contentType;
  final String start;
  final String betweenRows;
  final String end;
  final String rowStart;
  final String rowEnd;

  ResultFormat(
      String contentType,
      String start,
      String betweenRows,
      String end,
      String rowStart,
      String rowEnd) {
    this.contentType = contentType;
    this.start = start;
    this.betweenRows = betweenRows;
    this.end = end;
    this.rowStart = rowStart;
    this.rowEnd = rowEnd;
  }

  boolean keyed() {
    return this == OBJECT || this == OBJECT_LINES;
  }

  static ResultFormat named(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "object" -> OBJECT;
      case "array" -> ARRAY;
      case "objectlines" -> OBJECT_LINES;
      case "arraylines" -> ARRAY_LINES;
      case "csv" -> CSV;
      default ->
          throw VarveException.badInput(
              "Unknown resultFormat '"
                  + name
                  + "': use object, array, objectLines, arrayLines or csv");
    };
  }
}
