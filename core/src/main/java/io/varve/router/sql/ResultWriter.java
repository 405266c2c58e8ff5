package io.varve.router.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.varve.query.exec.QueryMemory;
import io.varve.query.plan.Rational;
import io.varve.query.sql.expr.SqlTypes;
import io.varve.schema.Column;
import io.varve.schema.Decimal;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import io.varve.values.CsvText;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Writes one result in one of Druid's formats. */
final class ResultWriter {
  private static final int USUAL_CELL_BYTES = 28;

  /** A format, and which of the three header rows come first. */
  record Layout(ResultFormat format, boolean names, boolean types, boolean sqlTypes) {}

  private final List<Column> columns;
  private final ResultFormat format;
  private final boolean json;
  private final ZoneId zone;
  private final TextBuffer out;

  /** What precedes each cell: a bracket or a comma, and the key if there is one. */
  private final byte[][] beforeCell;

  private final byte[] rowEnd;
  private final byte[] betweenRows;
  private boolean empty = true;

  private ResultWriter(
      List<Column> columns, int rows, ResultFormat format, ZoneId zone, QueryMemory memory) {
    this.columns = columns;
    this.format = format;
    this.json = format != ResultFormat.CSV;
    this.zone = zone;
    this.out = new TextBuffer((rows + 1L) * columns.size() * USUAL_CELL_BYTES, memory);
    this.rowEnd = format.rowEnd.getBytes(UTF_8);
    this.betweenRows = format.betweenRows.getBytes(UTF_8);
    this.beforeCell = new byte[columns.size()][];
    List<String> names = columns.stream().map(Column::name).toList();
    List<String> keys = format.keyed() ? distinct(names) : names;
    for (int i = 0; i < beforeCell.length; i++) {
      beforeCell[i] = beforeCell(keys.get(i), i == 0, format);
    }
  }

  /** Readers of JSON keep one value of a key, so a repeated name gets the first free number. */
  private static List<String> distinct(List<String> names) {
    Set<String> taken = new HashSet<>(names);
    if (taken.size() == names.size()) {
      return names;
    }
    Map<String, Integer> nextNumbers = new HashMap<>();
    List<String> keys = new ArrayList<>();
    for (String name : names) {
      String key = name;
      if (nextNumbers.putIfAbsent(name, 0) != null) {
        do {
          key = name + (nextNumbers.merge(name, 1, Integer::sum) - 1);
        } while (!taken.add(key));
      }
      keys.add(key);
    }
    return keys;
  }

  static ByteBuf write(
      List<Column> columns, RowBatch rows, Layout layout, ZoneId zone, QueryMemory memory) {
    ResultWriter writer = new ResultWriter(columns, rows.rows(), layout.format(), zone, memory);
    writer.out.put(layout.format().start);
    writer.header(layout);
    for (int i = 0; i < rows.rows(); i++) {
      int row = i;
      writer.row(column -> writer.cell(rows.column(column), columns.get(column), row));
    }
    writer.out.put(layout.format().end);
    return writer.out.finish();
  }

  private static byte[] beforeCell(String name, boolean first, ResultFormat format) {
    TextBuffer text = new TextBuffer(name.length() + 4L, QueryMemory.UNCOUNTED);
    text.put(first ? format.rowStart : ",");
    if (format.keyed()) {
      text.putJson(name);
      text.put(':');
    }
    return ByteBufUtil.getBytes(text.finish());
  }

  private void header(Layout layout) {
    if (layout.names() && format.keyed()) {
      row(column -> out.put(description(columns.get(column), layout)));
    } else if (layout.names()) {
      textRow(Column::name);
      if (layout.types()) {
        textRow(ResultWriter::druidType);
      }
      if (layout.sqlTypes()) {
        textRow(SqlTypes::name);
      }
    }
  }

  private static String description(Column column, Layout layout) {
    String type = layout.types() ? "\"type\":\"" + druidType(column) + "\"" : "";
    String sqlType = layout.sqlTypes() ? "\"sqlType\":\"" + SqlTypes.name(column) + "\"" : "";
    String comma = layout.types() && layout.sqlTypes() ? "," : "";
    return layout.types() || layout.sqlTypes() ? "{" + type + comma + sqlType + "}" : "null";
  }

  private static String druidType(Column column) {
    return switch (column.type()) {
      case LONG, BOOLEAN, TIMESTAMP -> column.decimal() == null ? "LONG" : "DOUBLE";
      case DOUBLE -> "DOUBLE";
      case STRING -> column.decimal() == null ? "STRING" : "DOUBLE";
    };
  }

  private void textRow(Function<Column, String> cell) {
    row(column -> text(cell.apply(columns.get(column))));
  }

  private void row(IntConsumer cell) {
    if (!empty) {
      out.put(betweenRows);
    }
    empty = false;
    for (int column = 0; column < beforeCell.length; column++) {
      out.put(beforeCell[column]);
      cell.accept(column);
    }
    out.put(rowEnd);
  }

  private void cell(Vector vector, Column column, int row) {
    if (vector.isNull(row)) {
      out.put(json ? "null" : "");
      return;
    }
    long value = vector.values()[row];
    switch (column.type()) {
      case LONG -> exact(value, column.decimal());
      case BOOLEAN -> out.put(value != 0 ? "true" : "false");
      case STRING -> string(vector.dictionary().get((int) value), column.decimal());
      case DOUBLE -> real(Double.longBitsToDouble(value));
      case TIMESTAMP -> {
        quote();
        TimestampWriter.write(value, zone, out);
        quote();
      }
    }
  }

  private void exact(long value, @Nullable Decimal decimal) {
    if (decimal == null) {
      out.putLong(value);
    } else {
      out.put(decimal.valueOf(value).toPlainString());
    }
  }

  private void string(String value, @Nullable Decimal decimal) {
    switch (decimal == null ? null : Rational.ofText(value).shown(decimal.scale())) {
      case null -> text(value);
      case BigDecimal digits -> out.put(digits.toPlainString());
      case Number infinite -> real(infinite.doubleValue());
    }
  }

  /** JSON has no NaN or infinity, so those are strings. */
  private void real(double value) {
    if (Double.isFinite(value)) {
      out.put(Double.toString(value));
    } else {
      text(Double.toString(value));
    }
  }

  private void quote() {
    if (json) {
      out.put('"');
    }
  }

  private void text(String value) {
    if (json) {
      out.putJson(value);
    } else {
      out.put(CsvText.cell(value));
    }
  }
}
