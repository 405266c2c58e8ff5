package io.varve.input;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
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
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A page of one Parquet column, with what its type means.
 *
 * @param column the table's column that it fills
 * @param nullBytes what a null counts for towards the end of a slice
 * @param words what the page holds indexes of, if it does. {@code cells} then takes those.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ParquetValues(
    int column,
    Page page,
    int nullBytes,
    byte @Nullable [][] words,
    boolean plainLongs,
    Cells cells) {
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

  static ParquetValues of(int column, ColumnSchema leaf, ParquetPages pages) throws IOException {
    Page page = pages.next();
    byte[][] words = page instanceof Page.IntPage ? pages.words() : null;
    LogicalType type = leaf.logicalType();
    Cells cells =
        switch (leaf.type()) {
          case BOOLEAN -> {
            boolean[] values = ((Page.BooleanPage) page).values();
            yield (index, row) -> row.setLiteral(column, Boolean.toString(values[index]));
          }
          case INT32 -> {
            long mask =
                type instanceof LogicalType.IntType integer && !integer.isSigned()
                    ? 0xffff_ffffL
                    : -1;
            int[] narrow = ((Page.IntPage) page).values();
            long[] values = new long[narrow.length];
            Arrays.setAll(values, index -> narrow[index] & mask);
            yield type == null || type instanceof LogicalType.IntType
                ? narrowIntegers(column, values)
                : integers(column, values, type);
          }
          case INT64 -> integers(column, ((Page.LongPage) page).values(), type);
          case FLOAT -> {
            float[] values = ((Page.FloatPage) page).values();
            yield (index, row) -> row.setFloat(column, values[index]);
          }
          case DOUBLE -> {
            double[] values = ((Page.DoublePage) page).values();
            yield (index, row) -> row.setDouble(column, values[index]);
          }
          case INT96 -> {
            Binary values =
                new Binary(words != null ? words : ((Page.ByteArrayPage) page).values());
            yield (index, row) -> row.setInstant(column, julian(values.get(index)));
          }
          case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> {
            Binary values =
                new Binary(words != null ? words : ((Page.ByteArrayPage) page).values());

            yield binaries(column, values, type);
          }
        };
    boolean fixed = leaf.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
    return new ParquetValues(
        column,
        page,
        fixed ? leaf.typeLength() : 0,
        words,
        leaf.type() == PhysicalType.INT64
            && (type == null
                || (type instanceof LogicalType.IntType integer && integer.isSigned())),
        cells);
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
        new Page.ByteArrayPage(bytes, levels, null, 1, bytes.length),
        0,
        null,
        false,
        (index, row) -> row.setNested(column, new String(bytes[index], StandardCharsets.UTF_8)));
  }

  /** Puts one value that is not null. */
  void putOne(int index, RowAssembler row) {
    try {
      cells.put(words == null ? index : ((Page.IntPage) page).get(index), row);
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
    if (page instanceof Page.ByteArrayPage texts) {
      for (int index = from; index < from + count; index++) {
        byte[] text = texts.get(index);
        bytes += text == null ? nullBytes : text.length;
      }
    } else if (words != null) {
      int[] indexes = ((Page.IntPage) page).values();
      int[] levels = page.definitionLevels();
      int defined = page.maxDefinitionLevel();
      for (int index = from; index < from + count; index++) {
        bytes +=
            levels != null && levels[index] < defined ? nullBytes : words[indexes[index]].length;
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
    int[] levels = page.definitionLevels();
    int defined = page.maxDefinitionLevel();
    boolean copied = plainLongs && row.takesAnyLong(column);
    Fitted known =
        words == null ? null : fitted.computeIfAbsent(words, all -> new Fitted(all.length));
    try {
      row.name(column);
      if (copied) {
        rows.putLongs(column, ((Page.LongPage) page).values(), from, count);
      }
      for (int index = from; index < from + count; index++) {
        if (levels != null && levels[index] < defined) {
          rows.moveTo(first + index - from);
          rows.putNull(column);
        } else if (!copied) {
          rows.moveTo(first + index - from);
          if (known == null) {
            cells.put(index, row);
          } else {
            putWord(((Page.IntPage) page).get(index), known, row);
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

  private static Cells narrowIntegers(int column, long[] values) {
    return (index, row) -> row.setNarrowInteger(column, values[index]);
  }

  private static Cells integers(int column, long[] values, @Nullable LogicalType type) {
    return switch (type) {
      case LogicalType.DecimalType decimal ->
          (index, row) -> row.setExact(column, BigDecimal.valueOf(values[index], decimal.scale()));
      case LogicalType.DateType _ ->
          (index, row) -> row.setDate(column, LocalDate.ofEpochDay(values[index]));
      case LogicalType.TimeType time ->
          (index, row) ->
              row.setTimeOfDay(column, LocalTime.ofNanoOfDay(values[index] * nanosOf(time.unit())));
      case LogicalType.TimestampType time when time.isAdjustedToUTC() ->
          (index, row) -> row.setInstant(column, instant(values[index], time.unit()));
      case LogicalType.TimestampType time ->
          (index, row) -> row.setLocalTime(column, instant(values[index], time.unit()));
      case LogicalType.IntType integer when !integer.isSigned() ->
          (index, row) -> {
            if (values[index] < 0) {
              row.setLiteral(column, Long.toUnsignedString(values[index]));
            } else {
              row.setInteger(column, values[index]);
            }
          };
      case null, default -> (index, row) -> row.setInteger(column, values[index]);
    };
  }

  private static Cells binaries(int column, Binary values, @Nullable LogicalType type) {
    byte[][] bytes = values.bytes();
    return switch (type) {
      case LogicalType.DecimalType decimal ->
          (index, row) ->
              row.setExact(
                  column, Numbers.unscaled(bytes[index], 0, bytes[index].length, decimal.scale()));
      case LogicalType.UuidType _ ->
          (index, row) -> {
            ByteBuffer uuid = values.get(index);
            row.setText(column, new UUID(uuid.getLong(), uuid.getLong()).toString());
          };
      case LogicalType.Float16Type _ ->
          (index, row) ->
              row.setFloat(
                  column,
                  Float.float16ToFloat(values.get(index).order(ByteOrder.LITTLE_ENDIAN).getShort()),
                  FIRST_ROUNDED_FLOAT16);
      case LogicalType.IntervalType _,
          LogicalType.BsonType _,
          LogicalType.GeometryType _,
          LogicalType.GeographyType _ ->
          (_, _) -> {
            throw new BadValue("an interval, a shape or a BSON document does not fit in a column");
          };
      case LogicalType.JsonType _ -> (index, row) -> row.setJsonUtf8(column, bytes[index]);
      case null -> (index, row) -> row.setBytes(column, bytes[index], 0, bytes[index].length);
      default -> (index, row) -> row.setRareUtf8(column, bytes[index]);
    };
  }

  private static long nanosOf(LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> 1_000_000;
      case MICROS -> 1_000;
      case NANOS -> 1;
    };
  }

  private static Instant instant(long count, LogicalType.TimeUnit unit) {
    long perSecond = 1_000_000_000 / nanosOf(unit);
    return Instant.ofEpochSecond(
        Math.floorDiv(count, perSecond), Math.floorMod(count, perSecond) * nanosOf(unit));
  }

  private static Instant julian(ByteBuffer value) {
    long nanos = value.order(ByteOrder.LITTLE_ENDIAN).getLong();
    return Instant.ofEpochSecond(TimeUnit.DAYS.toSeconds(value.getInt() - JULIAN_EPOCH), nanos);
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Binary(byte[][] bytes) {
    ByteBuffer get(int index) {
      return ByteBuffer.wrap(bytes[index]);
    }
  }
}
