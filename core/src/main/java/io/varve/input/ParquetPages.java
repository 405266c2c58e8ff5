package io.varve.input;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.schema.ColumnSchema;
import io.varve.base.VarveException;
import io.varve.values.BadValue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one column in one row group, which the library decodes on the calling thread. Its
 * own readers would start threads, and hold memory that nobody can bound.
 */
final class ParquetPages {
  /** For its codecs. Its pool is never used, and so starts no thread. */
  private static final HardwoodContextImpl CODECS;

  /** Held so that its level lasts: the library announces itself on standard error. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
    CODECS = HardwoodContextImpl.create(1);
  }

  /** A header has no length, and may hold the page's least and greatest string. */
  private static final int USUAL_HEADER_BYTES = 256;

  private static final int MAX_HEADER_BYTES = 16 << 20;

  /** A number and its level, or the overhead of a string. */
  private static final int BYTES_A_VALUE = 16;

  private record Header(PageHeader fields, int bytes) {}

  private final ColumnSchema column;
  private final ColumnMetaData chunk;
  private final InputStream bytes;
  private final LongConsumer onGrowth;
  private final ParquetLz4 codecs = new ParquetLz4();
  private final PageDecoder decoder;
  private @Nullable Dictionary dictionary;
  private byte @Nullable [][] words;
  private long valuesLeft;
  private long bytesLeft;
  private long pageBytes;

  /**
   * @param bytes the chunk's, in a stream that can be marked
   * @param onGrowth hears by how many bytes the next page will change the heap in use, and may
   *     throw
   */
  ParquetPages(
      ColumnSchema column, ColumnMetaData chunk, InputStream bytes, LongConsumer onGrowth) {
    this.column = column;
    this.chunk = chunk;
    this.bytes = bytes;
    this.onGrowth = onGrowth;
    decoder = new PageDecoder(chunk, column, codecs);
    valuesLeft = chunk.numValues();
    bytesLeft = chunk.totalCompressedSize();
  }

  boolean hasNext() {
    return valuesLeft > 0;
  }

  /** The chunk's dictionary of binary values, if it has one. */
  byte @Nullable [][] words() {
    return words;
  }

  /**
   * The next page that has values. One that uses {@link #words} has their indexes as its integers.
   */
  Page next() throws IOException {
    while (true) {
      Header header = peekHeader();
      PageHeader fields = header.fields();
      int values =
          switch (fields.type()) {
            case DATA_PAGE -> fields.dataPageHeader().numValues();
            case DATA_PAGE_V2 -> fields.dataPageHeaderV2().numValues();
            case DICTIONARY_PAGE -> fields.dictionaryPageHeader().numValues();
            case INDEX_PAGE -> 0;
          };
      boolean isDictionary = fields.type() == PageHeader.PageType.DICTIONARY_PAGE;
      long length = header.bytes() + Integer.toUnsignedLong(fields.compressedPageSize());
      bytesLeft -= length;
      valuesLeft -= isDictionary ? 0 : values;
      if (bytesLeft < 0 || valuesLeft < 0 || values < 0 || fields.uncompressedPageSize() < 0) {
        throw damaged(column);
      }
      long heap = Math.max(length, fields.uncompressedPageSize()) + (long) BYTES_A_VALUE * values;
      onGrowth.accept(heap - pageBytes);
      pageBytes = isDictionary ? 0 : heap;
      ByteBuffer page = read(header, Math.toIntExact(length));
      if (isDictionary) {
        byte[] plain = codecs.getDecompressor(chunk.codec()).decompress(page.position(header.bytes()), fields.uncompressedPageSize());
        dictionary = Dictionary.parse(plain, values, column.type(), column.typeLength());
        if (dictionary instanceof Dictionary.ByteArrayDictionary(byte[][] all)) {
          words = all;
          dictionary = new Dictionary.IntDictionary(IntStream.range(0, all.length).toArray());
        }
      } else if (values > 0) {
        if (ParquetPrefixes.areIn(fields)) {
          holdPrefixes(fields, page.slice(header.bytes(), fields.compressedPageSize()));
        }
        return mended(fields, page.slice(header.bytes(), fields.compressedPageSize()), decoder.decodePage(page, dictionary));
      }
    }
  }

  /** The library's mask for indexes of 32 bits is 0. */
  private Page mended(PageHeader fields, ByteBuffer body, Page page) throws IOException {
    DataPageHeaderV2 v2 = fields.dataPageHeaderV2();
    var encoding = v2 == null ? fields.dataPageHeader().encoding() : v2.encoding();
    if (dictionary == null || !encoding.name().endsWith("DICTIONARY")) {
      return page;
    }
    ByteBuffer rest = ByteBuffer.wrap(codecs.last).order(java.nio.ByteOrder.LITTLE_ENDIAN);
    if (v2 == null) {
      for (int most : new int[] {column.maxRepetitionLevel(), column.maxDefinitionLevel()}) {
        int length = most > 0 ? rest.getInt() : 0;
        rest.position(rest.position() + length);
      }
    } else if (!v2.isCompressed()) {
      rest = body.position(v2.definitionLevelsByteLength() + v2.repetitionLevelsByteLength());
    }
    if (!rest.hasRemaining() || rest.get() != Integer.SIZE) {
      return page;
    }
    var indexes = new dev.hardwood.internal.encoding.RleBitPackingHybridDecoder(rest.array(), rest.arrayOffset() + rest.position(), rest.remaining(), Integer.SIZE);
    try {
      var mask = indexes.getClass().getDeclaredField("bitMask");
      mask.setAccessible(true);
      mask.setInt(indexes, -1);
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
    return dictionary.decodePage(indexes, page.size(), page.definitionLevels(), page.repetitionLevels(), page.maxDefinitionLevel());
  }

  private void holdPrefixes(PageHeader page, ByteBuffer body) throws IOException {
    Decompressor codec = codecs.getDecompressor(chunk.codec());
    long repeated = ParquetPrefixes.bytesOf(column, page, body, codec);
    onGrowth.accept(repeated);
    pageBytes += repeated;
  }

  private Header peekHeader() throws IOException {
    for (int length = USUAL_HEADER_BYTES; ; length *= 16) {
      bytes.mark(length);
      var start = new ThriftCompactReader(ByteBuffer.wrap(bytes.readNBytes(length)));
      bytes.reset();
      try {
        return new Header(PageHeaderReader.read(start), start.getBytesRead());
      } catch (IOException | RuntimeException _) {
        if (length >= Math.min(bytesLeft, MAX_HEADER_BYTES)) {
          throw damaged(column);
        }
      }
    }
  }

  private ByteBuffer read(Header header, int length) throws IOException {
    byte[] page = new byte[length];
    bytes.readNBytes(page, 0, length);
    var body = new ThriftCompactReader(ByteBuffer.wrap(page).position(header.bytes()).slice());
    if (chunk.codec() == CompressionCodec.SNAPPY && !fitsItsBuffer(header.fields(), body)) {
      throw damaged(column);
    }
    return ByteBuffer.wrap(page);
  }

  /**
   * The library makes a buffer of the size in the header, and Snappy's native code writes as many
   * bytes as the block begins by saying, past the buffer's end if they differ.
   */
  private static boolean fitsItsBuffer(PageHeader page, ThriftCompactReader body)
      throws IOException {
    DataPageHeaderV2 v2 = page.dataPageHeaderV2();
    int levels = v2 == null ? 0 : v2.definitionLevelsByteLength() + v2.repetitionLevelsByteLength();
    if ((v2 != null && !v2.isCompressed()) || page.compressedPageSize() == levels) {
      return true;
    }
    for (int passed = 0; passed < levels; passed++) {
      var _ = body.readByte();
    }
    return body.readVarint() == page.uncompressedPageSize() - levels;
  }

  static VarveException damaged(ColumnSchema column) {
    return VarveException.badInput(
        "it is damaged: the pages of %s are not those that its footer describes"
            .formatted(BadValue.quote(column.name())));
  }
}
