package io.varve.input;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.column.values.bitpacking.ByteBitPackingValuesReader;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;

/**
 * Decodes one column chunk's inflated pages with parquet-java's readers. Those allocate what a page
 * tells them to, so its counts are checked or charged first.
 */
final class ParquetDecoder {
  /** Writers put 128 to 2,048 numbers in a block of deltas. */
  private static final int MAX_DELTA_BLOCK = 1 << 16;

  private final ParquetNode leaf;
  private final ColumnDescriptor column;
  private final boolean binary;
  private final LongConsumer onGrowth;
  private long[] knownNumbers = ParquetPage.NO_NUMBERS;
  private byte[][] words = ParquetPage.NO_BINARIES;

  /** {@code onGrowth} hears of bytes that a page takes beyond its size, and may throw. */
  ParquetDecoder(ParquetNode leaf, LongConsumer onGrowth) {
    this.leaf = leaf;
    this.onGrowth = onGrowth;
    binary = leaf.type() == Type.BYTE_ARRAY || leaf.fixedBytes() > 0;
    PrimitiveTypeName type =
        leaf.type() == Type.BYTE_ARRAY
            ? PrimitiveTypeName.BINARY
            : PrimitiveTypeName.valueOf(leaf.type().name());
    column =
        new ColumnDescriptor(
            new String[] {leaf.name()},
            new PrimitiveType(Repetition.REQUIRED, type, leaf.fixedBytes(), leaf.name()),
            0,
            0);
  }

  /** The next bytes of a buffer. */
  static ByteBuffer take(ByteBuffer from, int length) {
    ByteBuffer taken = from.slice(from.position(), length);
    from.position(from.position() + length);
    return taken;
  }

  /** The runs that follow their length. */
  private static ByteBuffer takeRuns(ByteBuffer from) {
    return take(from, from.order(LITTLE_ENDIAN).getInt());
  }

  /** Levels at the start of a page of version 1, which it leaves behind. */
  int[] levels(ByteBuffer page, Encoding encoding, int most, int count) throws IOException {
    if (most == 0) {
      return ParquetPage.NO_LEVELS;
    }
    if (encoding != Encoding.BIT_PACKED) {
      return levels(takeRuns(page), most, count);
    }
    int length =
        Math.toIntExact(Math.ceilDiv((long) count * BytesUtils.getWidthFromMaxInt(most), 8));
    var reader = new ByteBitPackingValuesReader(most, Packer.BIG_ENDIAN);
    reader.initFromPage(count, ByteBufferInputStream.wrap(take(page, length)));
    int[] levels = new int[count];
    for (int i = 0; i < count; i++) {
      levels[i] = reader.readInteger();
    }
    return upTo(most, levels);
  }

  int[] levels(ByteBuffer runs, int most, int count) throws IOException {
    return most == 0
        ? ParquetPage.NO_LEVELS
        : upTo(most, ParquetRuns.read(runs, BytesUtils.getWidthFromMaxInt(most), count));
  }

  private int[] upTo(int most, int[] values) {
    int outside = 0;
    for (int value : values) {
      outside |= value | (most - value);
    }
    if (outside < 0) {
      throw leaf.damaged();
    }
    return values;
  }

  void dictionary(ByteBuffer page, int count) throws IOException {
    ParquetPage plain =
        values(page, Encoding.PLAIN, count, ParquetPage.NO_LEVELS, ParquetPage.NO_LEVELS);
    knownNumbers = plain.numbers();
    words = plain.binaries();
  }

  ParquetPage values(
      ByteBuffer bytes, Encoding encoding, int size, int[] repetitions, int[] definitions)
      throws IOException {
    int defined = leaf.definition();
    int present = size;
    for (int level : definitions) {
      present -= level < defined ? 1 : 0;
    }
    boolean inDictionary =
        encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY;
    boolean indexed = binary && inDictionary;
    long[] numbers = binary && !indexed ? ParquetPage.NO_NUMBERS : new long[size];
    byte[][] binaries = indexed ? words : binary ? new byte[size][] : ParquetPage.NO_BINARIES;
    if (present > 0) {
      if (inDictionary) {
        readIndexes(bytes, numbers, present);
      } else if (encoding == Encoding.RLE && leaf.type() == Type.BOOLEAN) {
        widen(upTo(1, ParquetRuns.read(takeRuns(bytes), 1, present)), numbers);
      } else if (encoding == Encoding.PLAIN && leaf.type() != Type.BOOLEAN) {
        readPlain(bytes.order(LITTLE_ENDIAN), numbers, binaries, present);
      } else {
        read(readerOf(bytes, encoding, present), numbers, binaries, present);
      }
    }
    var page =
        new ParquetPage(
            size,
            repetitions,
            present == size ? null : definitions,
            defined,
            numbers,
            binaries,
            indexed);
    spread(page, present);
    return page;
  }

  private void readIndexes(ByteBuffer bytes, long[] into, int count) throws IOException {
    int bits = bytes.get();
    int[] indexes =
        upTo(
            (binary ? words.length : knownNumbers.length) - 1,
            ParquetRuns.read(bytes, bits, count));
    if (binary) {
      widen(indexes, into);
    } else {
      for (int i = 0; i < count; i++) {
        into[i] = knownNumbers[indexes[i]];
      }
    }
  }

  private static void widen(int[] values, long[] into) {
    for (int i = 0; i < values.length; i++) {
      into[i] = values[i];
    }
  }

  /** The usual encoding, where the library would make three objects for each string. */
  private void readPlain(ByteBuffer bytes, long[] numbers, byte[][] binaries, int count) {
    int fixed = bytesOfEach();
    if (binary) {
      for (int i = 0; i < count; i++) {
        int length = fixed > 0 ? fixed : bytes.getInt();
        if (length < 0 || length > bytes.remaining()) {
          throw leaf.damaged();
        }
        binaries[i] = new byte[length];
        bytes.get(binaries[i]);
      }
    } else if (fixed == Long.BYTES) {
      bytes.asLongBuffer().get(numbers, 0, count);
    } else {
      for (int i = 0; i < count; i++) {
        numbers[i] = bytes.getInt();
      }
    }
  }

  private ValuesReader readerOf(ByteBuffer bytes, Encoding encoding, int count) throws IOException {
    switch (encoding) {
      case DELTA_BINARY_PACKED, DELTA_LENGTH_BYTE_ARRAY -> checkDeltas(bytes, count);
      case DELTA_BYTE_ARRAY -> chargePrefixes(bytes, count);
      case BYTE_STREAM_SPLIT -> {
        // Where each stream starts follows from the page's size.
        if (bytes.remaining() != (long) count * bytesOfEach()) {
          throw leaf.damaged();
        }
      }
      case PLAIN -> {
        if (bytes.remaining() < Math.ceilDiv(count, Byte.SIZE)) {
          throw leaf.damaged();
        }
      }
      case RLE, BIT_PACKED, PLAIN_DICTIONARY, RLE_DICTIONARY -> throw leaf.damaged();
    }
    ValuesReader reader =
        org.apache.parquet.column.Encoding.valueOf(encoding.name())
            .getValuesReader(column, ValuesType.VALUES);
    reader.initFromPage(count, ByteBufferInputStream.wrap(bytes));
    return reader;
  }

  private int bytesOfEach() {
    return switch (leaf.type()) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case BOOLEAN, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 -> leaf.fixedBytes();
    };
  }

  /** Deltas begin with the numbers in a block, the parts of a block, and the numbers in all. */
  private void checkDeltas(ByteBuffer bytes, int count) throws IOException {
    ByteBufferInputStream header = ByteBufferInputStream.wrap(bytes);
    int block = BytesUtils.readUnsignedVarInt(header);
    int parts = BytesUtils.readUnsignedVarInt(header);
    int total = BytesUtils.readUnsignedVarInt(header);
    if (parts <= 0 || parts > block || block > MAX_DELTA_BLOCK || total != count) {
      throw leaf.damaged();
    }
  }

  /**
   * Each string begins with some bytes of the one before it. The page's size leaves those out, but
   * it begins with their lengths, which the lengths of the rest follow.
   */
  private void chargePrefixes(ByteBuffer bytes, int count) throws IOException {
    checkDeltas(bytes, count);
    ByteBufferInputStream rest = ByteBufferInputStream.wrap(bytes);
    var prefixes = new DeltaBinaryPackingValuesReader();
    prefixes.initFromPage(count, rest);
    checkDeltas(rest.slice(rest.available()), count);
    long repeated = 0;
    for (int i = 0; i < count; i++) {
      repeated += Integer.toUnsignedLong(prefixes.readInteger());
    }
    onGrowth.accept(repeated);
  }

  private void read(ValuesReader reader, long[] numbers, byte[][] binaries, int count) {
    for (int i = 0; i < count; i++) {
      switch (leaf.type()) {
        case BOOLEAN -> numbers[i] = reader.readBoolean() ? 1 : 0;
        case INT32 -> numbers[i] = reader.readInteger();
        case INT64 -> numbers[i] = reader.readLong();
        case FLOAT -> numbers[i] = Float.floatToRawIntBits(reader.readFloat());
        case DOUBLE -> numbers[i] = Double.doubleToRawLongBits(reader.readDouble());
        case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 ->
            binaries[i] = reader.readBytes().getBytesUnsafe();
      }
    }
  }

  /** Moves the values, which are at the start, to their places between the nulls. */
  private static void spread(ParquetPage page, int present) {
    long[] numbers = page.numbers();
    byte[][] binaries = page.binaries();
    for (int place = page.size() - 1, left = present; place >= left; place--) {
      if (numbers.length > 0) {
        numbers[place] = page.isNull(place) ? 0 : numbers[--left];
      } else if (!page.isNull(place)) {
        binaries[place] = binaries[--left];
      }
    }
  }
}
