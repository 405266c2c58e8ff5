package io.varve.output;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.Rational;
import io.varve.rpc.Wire;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import io.varve.segment.bytes.Bits;
import io.varve.segment.column.Block;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.Recoder;
import io.varve.segment.column.Utf8List;
import io.varve.segment.column.Vector;
import io.varve.values.NestedText;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * One column of a row group: a page of values under Zstandard. They are plain, or for strings that
 * repeat, indexes into a page before it. Every reader knows those two encodings.
 */
final class ParquetChunk {
  static final int WIDE_BYTES = 16;

  private static final int PLAIN = 0;
  private static final int PLAIN_DICTIONARY = 2;
  private static final int RLE = 3;
  private static final int DATA_PAGE = 0;
  private static final int DICTIONARY_PAGE = 2;
  private static final int ZSTD = 6;
  private static final int ZSTD_LEVEL = 1;

  private final Column column;
  private final int rows;

  /** One for each row, and for each element of a list after its first. */
  private int places;

  private int nulls;
  private Vector.@Nullable Bounds bounds;
  private long dictionaryBytes;
  private long plainBytes;
  private long storedBytes;

  private ParquetChunk(Column column, int rows) {
    this.column = column;
    this.rows = rows;
    places = rows;
  }

  /** Whether it is a decimal that a long may not hold. */
  static boolean isWide(Column column) {
    return column.decimal() != null
        && (column.type() == ColumnType.STRING
            || column.decimal().precision() > Decimal.MAX_PRECISION);
  }

  static boolean isList(Column column) {
    return column.nested() != null && column.nested().isArray();
  }

  static int physicalType(Column column) {
    return isWide(column)
        ? 7
        : switch (column.nested() == null ? column.type() : column.nested().elementType()) {
          case BOOLEAN -> 0;
          case LONG, TIMESTAMP -> 2;
          case DOUBLE -> 5;
          case STRING -> 6;
        };
  }

  static ParquetChunk write(Block block, int index, Column column, ByteArrayOutputStream file) {
    ParquetChunk chunk = new ParquetChunk(column, block.rows());
    ByteBuf page =
        Unpooled.buffer(
            block.rows() * (column.type() == ColumnType.STRING ? 3 : Long.BYTES + 1) + WIDE_BYTES);
    if (isList(column)) {
      chunk.writeLists(block, index, page);
    } else if (isWide(column)) {
      chunk.writeWide(chunk.writePresence(block, index, page), block.dictionary(index), page);
    } else {
      long[] values = chunk.writePresence(block, index, page);
      switch (column.type()) {
        case BOOLEAN -> writeBits(values.length, 1, i -> (int) values[i], page);
        case STRING -> chunk.writeStrings(values, block.dictionary(index), page, file);
        case LONG, TIMESTAMP, DOUBLE -> chunk.writeNumbers(values, page);
      }
    }
    int encoding = chunk.dictionaryBytes == 0 ? PLAIN : PLAIN_DICTIONARY;
    chunk.addPage(
        DATA_PAGE,
        page,
        header ->
            header.struct(
                5, data -> data.i32(1, chunk.places).i32(2, encoding).i32(3, RLE).i32(4, RLE)),
        file);
    return chunk;
  }

  /** Writes which rows have a value, and gives those values. */
  private long[] writePresence(Block block, int index, ByteBuf page) {
    long[] values = new long[rows];
    block.read(index, 0, rows, values);
    page.writeIntLE(0);
    if (block.hasNulls(index)) {
      boolean[] missing = new boolean[rows];
      block.readNulls(index, 0, rows, missing);
      writeRun(rows, 1, row -> missing[row] ? 0 : 1, page);
      for (int row = 0; row < rows; row++) {
        values[row - nulls] = values[row];
        nulls += missing[row] ? 1 : 0;
      }
    } else {
      Wire.writeVarInt(page, rows << 1);
      page.writeByte(1);
    }
    page.setIntLE(0, page.readableBytes() - Integer.BYTES);
    return nulls == 0 ? values : Arrays.copyOf(values, rows - nulls);
  }

  /** Levels 0 to 3 are a null list, an empty one, a null element and a value. */
  private void writeLists(Block block, int index, ByteBuf page) {
    IntArrayList repeats = new IntArrayList();
    IntArrayList levels = new IntArrayList();
    ByteBuf values = Unpooled.buffer();
    for (int row = 0; row < block.rows(); row++) {
      boolean missing = block.isNull(index, row);
      List<@Nullable String> elements =
          missing
              ? List.of()
              : NestedText.elements(block.dictionary(index).get((int) block.get(index, row)));
      if (elements.isEmpty()) {
        repeats.add(0);
        levels.add(missing ? 0 : 1);
      }
      for (int i = 0; i < elements.size(); i++) {
        String element = elements.get(i);
        repeats.add(Math.min(i, 1));
        levels.add(element == null ? 2 : 3);
        if (element != null && column.nested() == Nested.LONGS) {
          values.writeLongLE(Long.parseLong(element));
        } else if (element != null) {
          byte[] text = element.getBytes(StandardCharsets.UTF_8);
          values.writeIntLE(text.length).writeBytes(text);
        }
      }
    }
    places = levels.size();
    nulls = (int) levels.intStream().filter(level -> level < 3).count();
    writeLevels(repeats, 1, page);
    writeLevels(levels, 2, page);
    page.writeBytes(values);
  }

  private static void writeLevels(IntArrayList levels, int width, ByteBuf page) {
    int start = page.writeIntLE(0).writerIndex();
    writeRun(levels.size(), width, levels::getInt, page);
    page.setIntLE(start - Integer.BYTES, page.writerIndex() - start);
  }

  private void writeNumbers(long[] values, ByteBuf page) {
    int length = values.length * Long.BYTES;
    page.ensureWritable(length)
        .nioBuffer(page.writerIndex(), length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(values);
    page.writerIndex(page.writerIndex() + length);
    if (column.type() != ColumnType.DOUBLE && values.length > 0) {
      bounds = Vector.Bounds.of(values, 0, values.length);
    }
  }

  private void writeWide(long[] values, Dictionary fractions, ByteBuf page) {
    Decimal type = Objects.requireNonNull(column.decimal());
    for (long value : values) {
      Number number =
          column.type() == ColumnType.STRING
              ? Rational.ofText(fractions.get((int) value)).shown(type.scale())
              : type.valueOf(value);
      if (!(number instanceof BigDecimal exact)
          || exact.precision() > Math.min(type.precision(), Decimal.MAX_DECLARED_PRECISION)) {
        throw new VarveException(
            ErrorCode.ARITHMETIC,
            "Column %s has the value %s, which Parquet's %s cannot hold: cast it to DOUBLE"
                .formatted(column.name(), number, type));
      }
      BigInteger units = exact.unscaledValue();
      page.writeLong(units.shiftRight(Long.SIZE).longValue()).writeLong(units.longValue());
    }
  }

  private void writeStrings(
      long[] codes, Dictionary strings, ByteBuf page, ByteArrayOutputStream file) {
    IntArrayList used = new IntArrayList();
    new Recoder(strings, codes.length)
        .recode(
            codes,
            null,
            0,
            codes.length,
            code -> {
              used.add(code);
              return used.size() - 1;
            });
    Utf8List texts = new Utf8List();
    for (int from = 0; from < used.size(); from += Long.SIZE) {
      texts.addAll(strings, used.elements(), from, Math.min(used.size(), from + Long.SIZE));
    }
    if (2 * used.size() >= codes.length) {
      page.ensureWritable(texts.totalBytes() + codes.length * Integer.BYTES);
      for (long index : codes) {
        texts.writeAfterIntLength((int) index, page);
      }
      return;
    }
    ByteBuf dictionary = Unpooled.buffer(texts.totalBytes() + texts.size() * Integer.BYTES);
    for (int index = 0; index < texts.size(); index++) {
      texts.writeAfterIntLength(index, dictionary);
    }
    addPage(
        DICTIONARY_PAGE,
        dictionary,
        header -> header.struct(7, its -> its.i32(1, texts.size()).i32(2, PLAIN_DICTIONARY)),
        file);
    dictionaryBytes = storedBytes;
    int width = Math.max(1, Bits.needed(texts.size() - 1L));
    writeRun(codes.length, width, i -> (int) codes[i], page.writeByte(width));
  }

  /** A bit-packed run, which holds a multiple of eight values. */
  private static void writeRun(int count, int width, IntUnaryOperator values, ByteBuf page) {
    int groups = Math.ceilDiv(count, Byte.SIZE);
    Wire.writeVarInt(page, groups << 1 | 1);
    int end = page.writerIndex() + groups * width;
    writeBits(count, width, values, page);
    page.writeZero(end - page.writerIndex());
  }

  private static void writeBits(int count, int width, IntUnaryOperator values, ByteBuf page) {
    long word = 0;
    int bits = 0;
    for (int i = 0; i < count; i++) {
      word |= (long) values.applyAsInt(i) << bits;
      bits += width;
      if (bits >= Integer.SIZE) {
        page.writeIntLE((int) word);
        word >>>= Integer.SIZE;
        bits -= Integer.SIZE;
      }
    }
    for (; bits > 0; bits -= Byte.SIZE, word >>>= Byte.SIZE) {
      page.writeByte((int) word);
    }
  }

  private void addPage(
      int type, ByteBuf plain, Consumer<Thrift> details, ByteArrayOutputStream file) {
    byte[] stored = new byte[(int) Zstd.compressBound(plain.readableBytes())];
    int length =
        (int)
            Zstd.compressByteArray(
                stored, 0, stored.length, plain.array(), 0, plain.readableBytes(), ZSTD_LEVEL);
    CRC32 checksum = new CRC32();
    checksum.update(stored, 0, length);
    ByteBuf header = Unpooled.buffer();
    Thrift.write(
        header,
        page ->
            details.accept(
                page.i32(1, type)
                    .i32(2, plain.readableBytes())
                    .i32(3, length)
                    .i32(4, (int) checksum.getValue())));
    plainBytes += header.readableBytes() + plain.readableBytes();
    storedBytes += header.readableBytes() + length;
    file.writeBytes(ByteBufUtil.getBytes(header));
    file.write(stored, 0, length);
  }

  long plainBytes() {
    return plainBytes;
  }

  long storedBytes() {
    return storedBytes;
  }

  /** Its entry in the footer, if it starts at an offset of the file. */
  void describe(Thrift chunk, String name, long offset) {
    chunk
        .i64(2, offset)
        .struct(
            3,
            meta -> {
              meta.i32(1, physicalType(column))
                  .i32s(2, dictionaryBytes == 0 ? PLAIN : PLAIN_DICTIONARY, RLE)
                  .strings(3, isList(column) ? List.of(name, "list", "element") : List.of(name))
                  .i32(4, ZSTD)
                  .i64(5, places)
                  .i64(6, plainBytes)
                  .i64(7, storedBytes)
                  .i64(9, offset + dictionaryBytes);
              if (dictionaryBytes > 0) {
                meta.i64(11, offset);
              }
              meta.struct(
                  12,
                  statistics -> {
                    statistics.i64(3, nulls);
                    if (bounds != null) {
                      statistics.plainLong(5, bounds.max()).plainLong(6, bounds.min());
                    }
                  });
            });
  }
}
