package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jline.utils.WCWidth;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Prints a result in aligned columns. It reads the answer twice, so as to hold no rows. */
final class TablePrinter {
  /** A longer value is printed whole, but does not widen its column. */
  private static final int MAX_WIDTH = 80;

  private static final int HEADER_ROWS = 2;

  private final PrintStream out;
  private int[] widths = new int[0];
  private List<String> types = List.of();
  private long rows;

  private TablePrinter(PrintStream out) {
    this.out = out;
  }

  /** Prints an array of rows that starts with the names and the SQL types, and counts the rest. */
  static long print(byte[] answer, PrintStream out) {
    TablePrinter table = new TablePrinter(out);
    eachRow(answer, table::measure);
    eachRow(answer, table::printRow);
    return table.rows;
  }

  private static void eachRow(byte[] answer, ObjIntConsumer<List<String>> action) {
    try (JsonParser parser = Json.parser(answer)) {
      parser.nextToken();
      for (int index = 0; parser.nextToken() == JsonToken.START_ARRAY; index++) {
        List<String> cells = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          cells.add(parser.hasToken(JsonToken.VALUE_NULL) ? "NULL" : visible(parser.getString()));
        }
        action.accept(cells, index);
      }
    }
  }

  /** A stored control character must not command the terminal. */
  private static String visible(String text) {
    StringBuilder shown = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (Character.isISOControl(next)) {
        shown.append(
            next == '\n'
                ? "\\n"
                : next == '\t' ? "\\t" : "\\x" + HexFormat.of().toHexDigits((byte) next));
      } else {
        shown.append(next);
      }
    }
    return shown.toString();
  }

  private static int width(String text) {
    int width = 0;
    for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
      width += text.charAt(i) < 0x80 ? 1 : Math.max(0, WCWidth.wcwidth(text.codePointAt(i)));
    }
    return width;
  }

  private void measure(List<String> cells, int index) {
    if (index == 1) {
      types = cells;
      return;
    }
    if (index == 0) {
      widths = new int[cells.size()];
    }
    for (int column = 0; column < widths.length; column++) {
      widths[column] = Math.clamp(width(cells.get(column)), widths[column], MAX_WIDTH);
    }
    rows = Math.max(0, index + 1 - HEADER_ROWS);
  }

  private void printRow(List<String> cells, int index) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      String cell = index == 1 ? "-".repeat(widths[column]) : cells.get(column);
      int gap = Math.max(0, widths[column] - width(cell));
      boolean number = Set.of("BIGINT", "DOUBLE", "DECIMAL").contains(types.get(column));
      line.append(column == 0 ? "" : "  ").repeat(' ', number ? gap : 0).append(cell);
      line.repeat(' ', number || column == widths.length - 1 ? 0 : gap);
    }
    out.writeBytes(line.append('\n').toString().getBytes(UTF_8));
  }
}
