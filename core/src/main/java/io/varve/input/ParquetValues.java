package io.varve.input;

import io.varve.input.ParquetMeaning.Simple;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.values.BadValue;
import io.varve.values.NestedWriter;
import io.varve.values.Numbers;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A page of one Parquet column, with what its type means.
 *
 * @param column the table's column that it fills
 * @param nullBytes what a null counts for towards the end of a slice
 * @param cells takes the places that {@link ParquetPage#valueAt} gives
 */
record ParquetValues(int column, ParquetPage page, int nullBytes, boolean plainLongs, Cells cells) {
  /** The Julian day of 1970-01-01, which Impala's and old Spark's timestamps count in. */
  private static final long JULIAN_EPOCH = 2_440_588;

  private static final float FIRST_ROUNDED_FLOAT16 = 0x1p11f;

  /** Puts the value at an index, which is not null. */
  interface Cells {
    void put(int index, RowAssembler row);
  }

  /** The table's value for each word of a dictionary that has been met. */
  static final class Fitted {
    private final long[] values;
    private final boolean[] present;

    private Fitted(int words) {
      values = new long[words];
      present = new boolean[words];
    }
  }

  static ParquetValues of(int column, ParquetNode leaf, ParquetPages pages) throws IOException {
    ParquetPage page = pages.next();
    ParquetMeaning meaning = ParquetMeaning.of(leaf.element());
    ConnectType declared = leaf.declared();
    boolean plain = meaning == Simple.ITSELF;
    return declared != null && (plain || meaning == Simple.TEXT)
        ? new ParquetValues(
            column, page, leaf.fixedBytes(), false, declared(column, leaf, page, declared, meaning))
        : new ParquetValues(
            column,
            page,
            leaf.fixedBytes(),
            plain && leaf.type() == Type.INT64,
            cells(column, leaf, page, meaning));
  }

  private static Cells declared(
      int column, ParquetNode leaf, ParquetPage page, ConnectType type, ParquetMeaning meaning) {
    byte[][] bytes = page.binaries();
    return switch (leaf.type()) {
      case INT32, INT64 -> (index, row) -> type.setInteger(row, column, page.numbers()[index]);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          meaning == Simple.TEXT
              ? (index, row) -> type.setUtf8(row, column, bytes[index], 0, bytes[index].length)
              : (index, row) -> type.setDecimal(row, column, bytes[index], 0, bytes[index].length);
      case INT96 -> cells(column, leaf, page, meaning);
      case BOOLEAN, FLOAT, DOUBLE -> {
        Cells plain = cells(column, leaf, page, meaning);
        yield (index, row) -> {
          type.requireNoTimestamp(row, column);
          plain.put(index, row);
        };
      }
    };
  }

  private static Cells cells(
      int column, ParquetNode leaf, ParquetPage page, ParquetMeaning meaning) {
    long[] numbers = page.numbers();
    return switch (leaf.type()) {
      case BOOLEAN -> (index, row) -> row.setLiteral(column, Boolean.toString(numbers[index] != 0));
      case INT32 ->
          switch (meaning) {
            case Simple.ITSELF -> (index, row) -> row.setNarrowInteger(column, numbers[index]);
            case Simple.UNSIGNED ->
                (index, row) ->
                    row.setNarrowInteger(column, Integer.toUnsignedLong((int) numbers[index]));
            default -> integers(column, numbers, meaning);
          };
      case INT64 -> integers(column, numbers, meaning);
      case FLOAT ->
          (index, row) -> row.setFloat(column, Float.intBitsToFloat((int) numbers[index]));
      case DOUBLE -> (index, row) -> row.setDouble(column, Double.longBitsToDouble(numbers[index]));
      case INT96 ->
          (index, row) -> row.setInstant(column, julian(ByteBuffer.wrap(page.binaries()[index])));
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> binaries(column, page.binaries(), meaning);
    };
  }

  /** A page of what a {@link NestedWriter} wrote. */
  static ParquetValues ofNested(int column, List<@Nullable String> texts) {
    byte[][] bytes =
        texts.stream()
            .map(text -> text == null ? null : text.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    int[] levels = texts.stream().mapToInt(text -> text == null ? 0 : 1).toArray();
    return new ParquetValues(
        column,
        new ParquetPage(
            bytes.length, ParquetPage.NO_LEVELS, levels, 1, ParquetPage.NO_NUMBERS, bytes, false),
        0,
        false,
        (index, row) -> row.setNested(column, new String(bytes[index], StandardCharsets.UTF_8)));
  }

  /** Puts one value that is not null. */
  void putOne(int index, RowAssembler row) {
    try {
      cells.put(page.valueAt(index), row);
    } catch (DateTimeException | NumberFormatException | BufferUnderflowException _) {
      throw notOfItsType();
    }
  }

  private static BadValue notOfItsType() {
    return new BadValue("the value is not one of its Parquet type");
  }

  int size() {
    return page.size();
  }

  /** The size of some values, if they vary in size. */
  long textBytes(int from, int count) {
    long bytes = 0;
    if (page.binaries().length > 0) {
      for (int index = from; index < from + count; index++) {
        bytes += page.isNull(index) ? nullBytes : page.binaries()[page.valueAt(index)].length;
      }
    }
    return bytes;
  }

  /**
   * Puts some values in the current row and those after it.
   *
   * @param fitted what each word of a dictionary has become in this assembler, so that it is fitted
   *     once
   */
  void put(int from, int count, RowAssembler row, IdentityHashMap<byte[][], Fitted> fitted) {
    RowBatchBuilder rows = row.builder();
    int first = rows.rows();
    boolean copied = plainLongs && row.takesAnyLong(column);
    Fitted known =
        page.indexed()
            ? fitted.computeIfAbsent(page.binaries(), all -> new Fitted(all.length))
            : null;
    try {
      row.name(column);
      if (copied) {
        rows.putLongs(column, page.numbers(), from, count);
      }
      for (int index = from; index < from + count; index++) {
        if (page.isNull(index)) {
          rows.moveTo(first + index - from);
          rows.putNull(column);
        } else if (!copied) {
          rows.moveTo(first + index - from);
          if (known == null) {
            cells.put(index, row);
          } else {
            putWord(page.valueAt(index), known, row);
          }
        }
      }
      rows.moveTo(first);
    } catch (BadValue bad) {
      throw bad.inColumn(row.fieldNames().get(column));
    } catch (DateTimeException | NumberFormatException | BufferUnderflowException _) {
      throw notOfItsType().inColumn(row.fieldNames().get(column));
    }
  }

  private void putWord(int word, Fitted known, RowAssembler row) {
    if (known.present[word]) {
      row.builder().putLong(column, known.values[word]);
    } else {
      cells.put(word, row);
      known.present[word] = row.builder().isPut(column);
      known.values[word] = row.builder().valuePut(column);
    }
  }

  private static Cells integers(int column, long[] values, ParquetMeaning meaning) {
    return switch (meaning) {
      case Simple.ITSELF -> (index, row) -> row.setInteger(column, values[index]);
      case Simple.UNSIGNED ->
          (index, row) -> {
            if (values[index] < 0) {
              row.setLiteral(column, Long.toUnsignedString(values[index]));
            } else {
              row.setInteger(column, values[index]);
            }
          };
      case Simple.DATE -> (index, row) -> row.setDate(column, LocalDate.ofEpochDay(values[index]));
      case ParquetMeaning.Decimal(int scale) ->
          (index, row) -> row.setExact(column, BigDecimal.valueOf(values[index], scale));
      case ParquetMeaning.TimeOfDay(TimeUnit unit) ->
          (index, row) ->
              row.setTimeOfDay(column, LocalTime.ofNanoOfDay(unit.toNanos(values[index])));
      case ParquetMeaning.Timestamp(TimeUnit unit, boolean inUtc) when inUtc ->
          (index, row) -> row.setInstant(column, instant(values[index], unit));
      case ParquetMeaning.Timestamp(TimeUnit unit, _) ->
          (index, row) -> row.setLocalTime(column, instant(values[index], unit));
      case Simple _ -> (_, _) -> unsupported();
    };
  }

  private static Cells binaries(int column, byte[][] bytes, ParquetMeaning meaning) {
    return switch (meaning) {
      case Simple.ITSELF ->
          (index, row) -> row.setBytes(column, bytes[index], 0, bytes[index].length);
      case Simple.TEXT -> (index, row) -> row.setRareUtf8(column, bytes[index]);
      case Simple.JSON -> (index, row) -> row.setJsonUtf8(column, bytes[index]);
      case Simple.UUID ->
          (index, row) -> {
            ByteBuffer uuid = ByteBuffer.wrap(bytes[index]);
            row.setText(column, new UUID(uuid.getLong(), uuid.getLong()).toString());
          };
      case Simple.FLOAT16 ->
          (index, row) -> {
            short bits = ByteBuffer.wrap(bytes[index]).order(ByteOrder.LITTLE_ENDIAN).getShort();
            row.setFloat(column, Float.float16ToFloat(bits), FIRST_ROUNDED_FLOAT16);
          };
      case ParquetMeaning.Decimal(int scale) ->
          (index, row) ->
              row.setExact(column, Numbers.unscaled(bytes[index], 0, bytes[index].length, scale));
      default -> (_, _) -> unsupported();
    };
  }

  private static void unsupported() {
    throw new BadValue(
        "an interval, a shape, a BSON document or a value of an unknown Parquet type does not fit in a column");
  }

  private static Instant instant(long count, TimeUnit unit) {
    return Instant.EPOCH.plus(count, unit.toChronoUnit());
  }

  private static Instant julian(ByteBuffer value) {
    long nanos = value.order(ByteOrder.LITTLE_ENDIAN).getLong();
    return Instant.ofEpochSecond(TimeUnit.DAYS.toSeconds(value.getInt() - JULIAN_EPOCH), nanos);
  }
}
