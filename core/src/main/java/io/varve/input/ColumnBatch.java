package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnPast;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.InputField;
import io.varve.schema.Nested;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import io.varve.values.BadValue;
import io.varve.values.NestedWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Rows that a client has already fitted to a table's columns, so that nobody spells or parses them.
 *
 * <pre>
 * batch = "VRVC" version:u8 count:i32 (length:i32 name:utf8 scale:u8)* rows:i32 count:i32 column*
 * column = type:u8 hasNulls:u8 [isNull:u8 * rows] [strings] least:i64 width:u8 offset * rows
 * strings = count:i32 (length:i32 utf8)*
 * </pre>
 *
 * <p>Integers are big-endian, but an offset is {@code width} bytes, from 0 to 8, little-endian. A
 * value is {@code least} plus its offset, modulo 2^64. The types are 0 for a long, or a decimal in
 * units of its last digit; 1 for a double's bits; 2 for an index into {@code strings}; 3 for a
 * boolean, 0 or 1; and 4 for epoch milliseconds.
 *
 * <p>The names are those of the table's first columns, beginning with {@code __time}, whose width
 * is at least 1. A name that has passed between columns is followed by a NUL and its generation in
 * decimal digits. A scale is 0 but for a decimal. Reading trusts none of it: it applies the rules
 * that text is held to. JSON and arrays are strings, as a {@link NestedWriter} spells them.
 */
public final class ColumnBatch {
  public static final String CONTENT_TYPE = "application/x-varve-columns";

  private static final int MAGIC = 0x56525643;
  private static final int VERSION = 1;

  /** A constant column takes no bytes, so a batch's size does not bound its rows' memory. */
  private static final long MAX_HEAP_BYTES = 256 << 20;

  private record Heading(String name, int scale) {}

  private ColumnBatch() {}

  /** The body of an append, or of a replace's part. Times are milliseconds in any table. */
  public static byte[] write(TableSchema schema, RowBatch rows) {
    ByteBuf out = Unpooled.buffer(rows.rows() * rows.width() * 3);
    out.writeInt(MAGIC).writeByte(VERSION).writeInt(rows.width());
    for (Column column : schema.columns().subList(0, rows.width())) {
      byte[] name = headingOf(column.names().getLast()).getBytes(UTF_8);
      out.writeInt(name.length).writeBytes(name).writeByte(scaleOf(column));
    }
    rows.write(out);
    return ByteBufUtil.getBytes(out);
  }

  /** {@code onGrowth} hears how much memory the rows will take, before they take it. */
  static RowBatch read(byte[] body, TableSchema schema, TimeWindow window, LongConsumer onGrowth) {
    ByteBuf in = Unpooled.wrappedBuffer(body);
    List<Heading> names = wellFormed(() -> readNames(in));
    long bytes = wellFormed(() -> RowBatch.checkedBytesOnceRead(in));
    if (bytes < 0 || bytes > MAX_HEAP_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "The batch has too many rows for their width: split it");
    }
    onGrowth.accept(bytes);
    RowBatch rows = wellFormed(() -> RowBatch.read(in));
    if (in.isReadable() || rows.width() != names.size() || names.isEmpty()) {
      throw malformed();
    }
    int[] ids = idsOf(names, schema);
    List<Vector> placed = new ArrayList<>();
    for (int column = 0; column < ids.length; column++) {
      int id = ids[column];
      requireType(schema.columns().get(id), column, names.get(column), rows.type(column));
      requireValues(schema, id, rows.column(column), window);
      while (placed.size() < id) {
        onGrowth.accept((Long.BYTES + 1L) * rows.rows());
        placed.add(Vector.ofNulls(schema.columns().get(placed.size()).type(), rows.rows()));
      }
      placed.add(rows.column(column));
    }
    RowBatch byId = RowBatch.of(rows.rows(), placed);
    requireRequired(schema, byId);
    return byId;
  }

  /**
   * A client may have fitted its rows to the table before columns were renamed or dropped. One of
   * release 0.5.0 gives no generation, so it may mean the column that has a dropped one's name.
   */
  private static int[] idsOf(List<Heading> names, TableSchema schema) {
    int[] ids = new int[names.size()];
    for (int at = 0, id = 0; at < ids.length; at++, id++) {
      String name = names.get(at).name();
      while (schema.isDropped(id) && !hasHad(schema.columns().get(id), name)) {
        id++;
      }
      if (id >= schema.columns().size()
          || !hasHad(schema.columns().get(id), name)
          || (schema.isDropped(id) && schema.indexOf(name) >= 0)) {
        throw differs(at, name);
      }
      ids[at] = id;
    }
    return ids;
  }

  private static boolean hasHad(Column column, String heading) {
    return column.names().stream().anyMatch(name -> headingOf(name).equals(heading));
  }

  private static String headingOf(ColumnPast.Name name) {
    return name.generation() == 0 ? name.text() : name.text() + "\0" + name.generation();
  }

  /** The rows of a batch that is known to be well formed. */
  static int count(byte[] body) {
    ByteBuf in = Unpooled.wrappedBuffer(body);
    var _ = readNames(in);
    return in.readInt();
  }

  private static int scaleOf(Column column) {
    return column.decimal() == null ? 0 : column.decimal().scale();
  }

  private static void requireRequired(TableSchema schema, RowBatch rows) {
    for (int column = 1; column < schema.columns().size(); column++) {
      boolean lacking = rows.hasNulls(column) && InputField.of(schema, column).required();
      for (int row = 0; lacking && row < rows.rows(); row++) {
        if (rows.isNull(column, row)) {
          throw BatchReader.badRow(
              row + 1L, BadValue.missing().inColumn(schema.fieldNames().get(column)).getMessage());
        }
      }
    }
  }

  private static List<Heading> readNames(ByteBuf in) {
    if (in.readInt() != MAGIC || in.readByte() != VERSION) {
      throw malformed();
    }
    List<Heading> names = new ArrayList<>();
    for (int left = in.readInt(); left > 0 && names.size() <= Short.MAX_VALUE; left--) {
      names.add(new Heading(in.readSlice(in.readInt()).toString(UTF_8), in.readByte()));
    }
    return names;
  }

  private static <T> T wellFormed(Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException _) {
      throw malformed();
    }
  }

  private static VarveException malformed() {
    return VarveException.badInput(
        "The body is not a whole batch of "
            + CONTENT_TYPE
            + ", version "
            + VERSION
            + ", with strings in UTF-8");
  }

  private static void requireType(Column column, int index, Heading heading, ColumnType type) {
    if (column.type() != type || scaleOf(column) != heading.scale()) {
      throw differs(index, heading.name());
    }
  }

  private static VarveException differs(int index, String name) {
    return VarveException.badInput(
        "Column %d of the batch, %s, differs from the table's in its name or type"
            .formatted(index, BadValue.quote(name.replace('\0', '#'))));
  }

  private static void requireValues(
      TableSchema schema, int column, Vector vector, TimeWindow window) {
    EventTimes times =
        column == 0
            ? new EventTimes(TimeSpec.Format.MILLIS, window.trustingUnit())
            : EventTimes.ofAnyYear(TimeSpec.Format.MILLIS, /* checksUnit= */ false);
    Decimal decimal = schema.columns().get(column).decimal();
    long tooLarge = decimal == null ? 0 : Math.powExact(10L, decimal.precision());
    long[] values = vector.values();
    int strings = requireDistinct(vector.dictionary());
    Nested nested = schema.columns().get(column).nested();
    BitSet checked = new BitSet();
    int row = 0;
    try {
      for (; row < values.length; row++) {
        if (vector.isNull(row)) {
          if (column == 0) {
            throw new BadValue("the time is missing");
          }
          continue;
        }
        long value = values[row];
        boolean valid =
            switch (vector.type()) {
              case LONG -> decimal == null || (value > -tooLarge && value < tooLarge);
              case TIMESTAMP -> times.fromNumber(value) == value;
              case DOUBLE -> Double.isFinite(Double.longBitsToDouble(value));
              case BOOLEAN -> value == 0 || value == 1;
              case STRING ->
                  value >= 0
                      && value < strings
                      && (nested == null
                          || isSpelledOut(nested, vector.dictionary(), (int) value, checked));
            };
        if (!valid) {
          throw new BadValue("the value is not one of the column's type");
        }
      }
    } catch (BadValue bad) {
      throw BatchReader.badRow(
          row + 1L, bad.inColumn(schema.fieldNames().get(column)).getMessage());
    }
  }

  private static boolean isSpelledOut(Nested type, Dictionary strings, int code, BitSet checked) {
    if (!checked.get(code)) {
      String text = strings.get(code);
      checked.set(code, text.equals(NestedWriter.parse(type, text)));
    }
    return checked.get(code);
  }

  /** Equal strings under two codes would be grouped apart. */
  private static int requireDistinct(Dictionary strings) {
    Set<String> seen = HashSet.newHashSet(strings.size());
    for (int code = 0; code < strings.size(); code++) {
      String text = strings.get(code);
      if (text.length() > BatchReader.MAX_ROW_CHARS || !seen.add(text)) {
        throw VarveException.badInput(
            "The string " + BadValue.quote(text) + " is too long, or in its dictionary twice");
      }
    }
    return strings.size();
  }
}
