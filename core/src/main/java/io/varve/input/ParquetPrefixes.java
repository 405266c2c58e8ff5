package io.varve.input;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.encoding.DeltaBinaryPackedDecoder;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * In {@code DELTA_BYTE_ARRAY}, each string begins with some bytes of the one before it. The page's
 * size leaves those out, but its values begin with their lengths.
 */
final class ParquetPrefixes {
  private ParquetPrefixes() {}

  static boolean areIn(PageHeader page) {
    return switch (page.type()) {
      case DATA_PAGE -> page.dataPageHeader().encoding() == Encoding.DELTA_BYTE_ARRAY;
      case DATA_PAGE_V2 -> page.dataPageHeaderV2().encoding() == Encoding.DELTA_BYTE_ARRAY;
      case DICTIONARY_PAGE, INDEX_PAGE -> false;
    };
  }

  /** The bytes that a page's strings repeat, found without making any of them. */
  static long bytesOf(ColumnSchema column, PageHeader page, ByteBuffer body, Decompressor codec)
      throws IOException {
    return page.type() == PageHeader.PageType.DATA_PAGE
        ? ofVersion1(column, page, codec.decompress(body, page.uncompressedPageSize()))
        : ofVersion2(column, page, body, codec);
  }

  /** Each kind of levels follows its length, and they are compressed with the values. */
  private static long ofVersion1(ColumnSchema column, PageHeader page, byte[] inflated)
      throws IOException {
    ByteBuffer rest = ByteBuffer.wrap(inflated).order(ByteOrder.LITTLE_ENDIAN);
    if (column.maxRepetitionLevel() > 0) {
      int length = rest.getInt();
      rest.position(rest.position() + length);
    }
    int strings = page.dataPageHeader().numValues();
    if (column.maxDefinitionLevel() > 0) {
      int length = rest.getInt();
      strings = present(column, strings, rest.slice(rest.position(), length));
      rest.position(rest.position() + length);
    }
    return sum(inflated, rest.position(), strings);
  }

  /** The header has the levels' lengths, and only the values may be compressed. */
  private static long ofVersion2(
      ColumnSchema column, PageHeader page, ByteBuffer body, Decompressor codec)
      throws IOException {
    DataPageHeaderV2 header = page.dataPageHeaderV2();
    int repetitions = header.repetitionLevelsByteLength();
    int definitions = header.definitionLevelsByteLength();
    int strings =
        column.maxDefinitionLevel() > 0 && definitions > 0
            ? present(column, header.numValues(), body.slice(repetitions, definitions))
            : header.numValues();
    if (strings == 0) {
      return 0;
    }
    int levels = repetitions + definitions;
    ByteBuffer values = body.slice(levels, body.remaining() - levels);
    return sum(
        header.isCompressed()
            ? codec.decompress(values, page.uncompressedPageSize() - levels)
            : copyOf(values),
        0,
        strings);
  }

  private static int present(ColumnSchema column, int values, ByteBuffer definitions) {
    int defined = column.maxDefinitionLevel();
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(defined);
    byte[] packed = copyOf(definitions);
    int[] levels = new int[values];
    new RleBitPackingHybridDecoder(packed, 0, packed.length, bits).readInts(levels, 0, values);
    return (int) Arrays.stream(levels).filter(level -> level == defined).count();
  }

  private static long sum(byte[] values, int from, int strings) throws IOException {
    var lengths = new DeltaBinaryPackedDecoder(values, from);
    long bytes = 0;
    for (int i = 0; i < strings; i++) {
      bytes += Math.max(0, lengths.readInt());
    }
    return bytes;
  }

  private static byte[] copyOf(ByteBuffer bytes) {
    byte[] copy = new byte[bytes.remaining()];
    bytes.get(copy);
    return copy;
  }
}
