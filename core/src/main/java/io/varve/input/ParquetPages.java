package io.varve.input;

import com.google.common.io.CountingInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;

/** The pages of one column in one row group, each decoded on demand, on the calling thread. */
final class ParquetPages {
  /** A header may hold the page's least and greatest string. */
  private static final int MAX_HEADER_BYTES = 16 << 20;

  /** A number and its levels, or the overhead of a string. */
  private static final int BYTES_A_VALUE = 16;

  private final ParquetNode leaf;
  private final ColumnMetaData chunk;
  private final CountingInputStream bytes;
  private final LongConsumer onGrowth;
  private final ParquetDecoder decoder;
  private long valuesLeft;
  private long pageBytes;

  /**
   * @param bytes the chunk's
   * @param onGrowth hears by how many bytes the next page will change the heap in use, and may
   *     throw
   */
  ParquetPages(ParquetNode leaf, ColumnMetaData chunk, InputStream bytes, LongConsumer onGrowth) {
    this.leaf = leaf;
    this.chunk = chunk;
    this.bytes = new CountingInputStream(bytes);
    this.onGrowth = onGrowth;
    decoder = new ParquetDecoder(leaf, this::grow);
    valuesLeft = chunk.getNum_values();
  }

  boolean hasNext() {
    return valuesLeft > 0;
  }

  /** The next page that has values. */
  ParquetPage next() throws IOException {
    while (true) {
      PageHeader header =
          ParquetLayout.read(new PageHeader(), bytes, Math.min(bytesLeft(), MAX_HEADER_BYTES))
              .orElseThrow(leaf::damaged);
      int values =
          switch (header.getType()) {
            case DATA_PAGE -> header.getData_page_header().getNum_values();
            case DATA_PAGE_V2 -> header.getData_page_header_v2().getNum_values();
            case DICTIONARY_PAGE -> header.getDictionary_page_header().getNum_values();
            case INDEX_PAGE -> 0;
          };
      boolean isDictionary = header.getType() == PageType.DICTIONARY_PAGE;
      int length = header.getCompressed_page_size();
      int size = header.getUncompressed_page_size();
      valuesLeft -= isDictionary ? 0 : values;
      if (length < 0 || length > bytesLeft() || size < 0 || values < 0 || valuesLeft < 0) {
        throw leaf.damaged();
      }
      grow(Math.max(length, size) + (long) BYTES_A_VALUE * values - pageBytes);
      ByteBuffer body = read(header);
      if (isDictionary) {
        decoder.dictionary(ParquetCodecs.inflate(chunk.getCodec(), body, size), values);
        pageBytes = 0; // It stays while the other pages come and go.
      } else if (values > 0) {
        return header.getType() == PageType.DATA_PAGE
            ? decode(header.getData_page_header(), body, size)
            : decode(header.getData_page_header_v2(), body, size);
      }
    }
  }

  private long bytesLeft() {
    return chunk.getTotal_compressed_size() - bytes.getCount();
  }

  private void grow(long moreBytes) {
    onGrowth.accept(moreBytes);
    pageBytes += moreBytes;
  }

  private ByteBuffer read(PageHeader header) throws IOException {
    byte[] body = new byte[header.getCompressed_page_size()];
    new DataInputStream(bytes).readFully(body);
    if (header.isSetCrc()) {
      var checksum = new CRC32();
      checksum.update(body);
      if ((int) checksum.getValue() != header.getCrc()) {
        throw leaf.damaged();
      }
    }
    return ByteBuffer.wrap(body);
  }

  /** The levels are compressed with the values. */
  private ParquetPage decode(DataPageHeader header, ByteBuffer body, int size) throws IOException {
    ByteBuffer page = ParquetCodecs.inflate(chunk.getCodec(), body, size);
    int count = header.getNum_values();
    int[] repetitions =
        decoder.levels(page, header.getRepetition_level_encoding(), leaf.repetition(), count);
    int[] definitions =
        decoder.levels(page, header.getDefinition_level_encoding(), leaf.definition(), count);
    return decoder.values(page, header.getEncoding(), count, repetitions, definitions);
  }

  /** The header has the levels' lengths, and only the values may be compressed. */
  private ParquetPage decode(DataPageHeaderV2 header, ByteBuffer body, int size)
      throws IOException {
    int count = header.getNum_values();
    int[] repetitions =
        decoder.levels(
            ParquetDecoder.take(body, header.getRepetition_levels_byte_length()),
            leaf.repetition(),
            count);
    int[] definitions =
        decoder.levels(
            ParquetDecoder.take(body, header.getDefinition_levels_byte_length()),
            leaf.definition(),
            count);
    ByteBuffer values =
        header.isIs_compressed()
            ? ParquetCodecs.inflate(chunk.getCodec(), body, size - body.position())
            : body;
    return decoder.values(values, header.getEncoding(), count, repetitions, definitions);
  }
}
