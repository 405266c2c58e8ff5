package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.input.EventTimes;
import io.varve.schema.Column;
import io.varve.schema.Decimal;
import io.varve.schema.FieldPaths;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import io.varve.values.CsvText;
import io.varve.values.NestedText;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes rows as an append takes them: with the table's time field, in its time format. */
final class TextRows {
  private static final byte[] NULL = bytes("null");
  private static final int USUAL_CELL_BYTES = 12;

  /** A column, and the text that leads up to its value in every row. */
  private record Cell(byte[] before, int column) {}

  private final RowBatch rows;
  private final List<Column> columns;
  private final TimeSpec.Format timeFormat;
  private final boolean json;
  private final byte[][][] spelledStrings;
  private final ByteBuf out;

  private TextRows(TableSchema schema, RowBatch rows, boolean json) {
    this.rows = rows;
    this.columns = schema.columns();
    this.timeFormat = schema.time().format();
    this.json = json;
    this.out = Unpooled.buffer(rows.rows() * rows.width() * USUAL_CELL_BYTES);
    this.spelledStrings = new byte[rows.width()][][];
    Arrays.setAll(spelledStrings, column -> new byte[rows.column(column).dictionary().size()][]);
  }

  static byte[] csvHeader(TableSchema schema) {
    return bytes(
        schema.fieldNames().stream()
            .map(TextRows::csvCell)
            .collect(Collectors.joining(",", "", "\n")));
  }

  static byte[] csv(TableSchema schema, RowBatch rows) {
    List<Cell> cells =
        IntStream.range(0, rows.width())
            .mapToObj(column -> new Cell(bytes(column == 0 ? "" : ","), column))
            .toList();
    return new TextRows(schema, rows, false).write(cells, "\n");
  }

  static byte[] ndjson(TableSchema schema, RowBatch rows) {
    List<Cell> cells = new ArrayList<>();
    StringBuilder text = new StringBuilder();
    layOut(FieldPaths.of(schema), text, cells);
    return new TextRows(schema, rows, true).write(cells, text + "\n");
  }

  /** {@code text} holds what has been spelled since the last cell. */
  private static void layOut(FieldPaths place, StringBuilder text, List<Cell> cells) {
    if (place.isObject()) {
      char before = '{';
      for (Map.Entry<String, FieldPaths> member : place.members().entrySet()) {
        layOut(
            member.getValue(),
            text.append(before).append(NestedText.quoted(member.getKey())).append(':'),
            cells);
        before = ',';
      }
      text.append('}');
    } else if (place.isArray()) {
      for (int index = 0; index <= place.elements().lastKey(); index++) {
        FieldPaths element = place.element(index);
        text.append(index == 0 ? '[' : ',');
        if (element == null) {
          text.append("null");
        } else {
          layOut(element, text, cells);
        }
      }
      text.append(']');
    } else {
      cells.add(new Cell(bytes(text.toString()), place.column()));
      text.setLength(0);
    }
  }

  private byte[] write(List<Cell> cells, String rowEnd) {
    byte[] end = bytes(rowEnd);
    for (int row = 0; row < rows.rows(); row++) {
      for (Cell cell : cells) {
        int column = cell.column();
        out.writeBytes(cell.before());
        if (!rows.isNull(column, row)) {
          out.writeBytes(cell(column, rows.get(column, row)));
        } else if (json) {
          out.writeBytes(NULL);
        }
      }
      out.writeBytes(end);
    }
    return ByteBufUtil.getBytes(out);
  }

  private byte[] cell(int column, long value) {
    Decimal decimal = columns.get(column).decimal();
    return switch (rows.type(column)) {
      case LONG ->
          bytes(decimal == null ? Long.toString(value) : decimal.valueOf(value).toPlainString());
      case BOOLEAN -> bytes(Boolean.toString(value != 0));
      case DOUBLE -> bytes(real(Double.longBitsToDouble(value)));
      case TIMESTAMP -> bytes(time(value));
      case STRING -> string(column, (int) value);
    };
  }

  private String real(double value) {
    return Double.isFinite(value) ? Double.toString(value) : quotedInJson(Double.toString(value));
  }

  private String time(long millis) {
    boolean iso = EventTimes.needsIso(timeFormat, millis);
    return switch (iso ? TimeSpec.Format.ISO : timeFormat) {
      case SECONDS ->
          millis % 1_000 == 0
              ? Long.toString(millis / 1_000)
              : BigDecimal.valueOf(millis, 3).toPlainString();
      case MILLIS -> Long.toString(millis);
      case MICROS -> millis == 0 ? "0" : millis + "000";
      case NANOS -> millis == 0 ? "0" : millis + "000000";
      case ISO -> quotedInJson(Instant.ofEpochMilli(millis).toString());
    };
  }

  private String quotedInJson(String text) {
    return json ? '"' + text + '"' : text;
  }

  private byte[] string(int column, int code) {
    byte[][] spelled = spelledStrings[column];
    if (spelled[code] == null) {
      String text = rows.dictionary(column).get(code);
      spelled[code] =
          bytes(
              !json
                  ? csvCell(text)
                  : columns.get(column).nested() == null ? NestedText.quoted(text) : text);
    }
    return spelled[code];
  }

  /** A tab could pass for the separator, so a file also quotes control characters. */
  private static String csvCell(String text) {
    return text.chars().anyMatch(c -> c < ' ') ? CsvText.quoted(text) : CsvText.cell(text);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
