package io.varve.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.schema.Column;
import io.varve.schema.Decimal;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.RowBatch;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import tools.jackson.core.io.JsonStringEncoder;

/** Writes rows as an append takes them: with the table's time field, in its time format. */
final class TextRows {
  private static final byte[] NULL = bytes("null");
  private static final int USUAL_CELL_BYTES = 12;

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

  static byte[] csv(TableSchema schema, RowBatch rows, boolean header) {
    TextRows text = new TextRows(schema, rows, false);
    if (header) {
      text.out.writeBytes(csvHeader(schema));
    }
    return text.write(column -> column == 0 ? "" : ",", "\n");
  }

  static byte[] ndjson(TableSchema schema, RowBatch rows) {
    List<String> names = schema.fieldNames();
    return new TextRows(schema, rows, true)
        .write(column -> (column == 0 ? "{" : ",") + jsonString(names.get(column)) + ":", "}\n");
  }

  private byte[] write(IntFunction<String> beforeCell, String rowEnd) {
    byte[][] before = new byte[rows.width()][];
    Arrays.setAll(before, column -> bytes(beforeCell.apply(column)));
    byte[] end = bytes(rowEnd);
    for (int row = 0; row < rows.rows(); row++) {
      for (int column = 0; column < before.length; column++) {
        out.writeBytes(before[column]);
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
    return switch (timeFormat) {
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
      spelled[code] = bytes(json ? jsonString(text) : csvCell(text));
    }
    return spelled[code];
  }

  private static String jsonString(String text) {
    StringBuilder quoted = new StringBuilder().append('"');
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    return quoted.append('"').toString();
  }

  /** The empty string is quoted, since an empty cell is null. */
  static String csvCell(String text) {
    boolean plain = !text.isEmpty();
    for (int i = 0; plain && i < text.length(); i++) {
      plain = text.charAt(i) >= ' ' && text.charAt(i) != '"' && text.charAt(i) != ',';
    }
    return plain ? text : '"' + text.replace("\"", "\"\"") + '"';
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
