package io.varve.input;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.varve.base.VarveException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.InterningProtocol;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Reads a Parquet file's footer, and checks that it describes the file. */
public final class ParquetLayout {
  /** The footer's length, and PAR1. */
  private static final int TRAILER_BYTES = 8;

  private static final int MAX_FOOTER_BYTES = 64 << 20;

  /** Thrift makes room for a whole list before it reads the first entry. */
  private static final int MAX_LIST_ENTRIES = 1 << 20;

  /** PAR1PAR1: the end of one file, and the start of the next. */
  private static final long SEAM = 0x3152415031524150L;

  private ParquetLayout() {}

  public static long rowsOf(ByteSource file) {
    try {
      return footerOf(file).getNum_rows();
    } catch (IOException failure) {
      throw VarveException.badInput(file.name() + ": " + failure.getMessage());
    }
  }

  static FileMetaData footerOf(ByteSource file) throws IOException {
    long end = file.size() - TRAILER_BYTES;
    if (end < Integer.BYTES) {
      throw new IOException("it is too short for a Parquet file");
    }
    ByteBuffer trailer = ByteBuffer.wrap(file.read(end, TRAILER_BYTES)).order(LITTLE_ENDIAN);
    int length = trailer.getInt();
    if (trailer.getInt() != (int) SEAM || length < 0 || length > end - Integer.BYTES) {
      throw new IOException("it does not end as a Parquet file does");
    }
    if (length > MAX_FOOTER_BYTES) {
      throw new IOException("its footer is over " + (MAX_FOOTER_BYTES >> 20) + " MiB long");
    }
    FileMetaData footer =
        read(new FileMetaData(), new ByteArrayInputStream(file.read(end - length, length)), length)
            .orElseThrow(() -> new IOException("its footer is not valid"));
    if (footer.isSetEncryption_algorithm()) {
      throw VarveException.badInput("it is encrypted: write it without encryption");
    }
    if (!chunksOf(footer).allMatch(chunk -> chunk.isSetMeta_data() && !chunk.isSetFile_path())) {
      throw VarveException.badInput("it only describes other files: name those instead");
    }
    requireOneFile(file, footer, end - length);
    long rows = footer.getNum_rows();
    if (footer.getRow_groups().stream().mapToLong(RowGroup::getNum_rows).sum() != rows) {
      throw new IOException(
          "its row groups do not hold the " + rows + " rows that its footer promises");
    }
    return footer;
  }

  /** Fills a Thrift struct, unless the bytes are not one of at most that length. */
  static <T extends TBase<?, ?>> Optional<T> read(T struct, InputStream bytes, long mostBytes)
      throws IOException {
    try {
      struct.read(
          new InterningProtocol(
              new TCompactProtocol(
                  new TIOStreamTransport(bytes),
                  Math.max(0, mostBytes),
                  Math.clamp(mostBytes, 0, MAX_LIST_ENTRIES))));
      return Optional.of(struct);
    } catch (TException invalid) {
      if (invalid.getCause() instanceof IOException unread) {
        throw unread;
      }
      return Optional.empty();
    }
  }

  private static Stream<ColumnChunk> chunksOf(FileMetaData footer) {
    return footer.getRow_groups().stream().flatMap(group -> group.getColumns().stream());
  }

  /** A leaf's chunk, which lies within the file. */
  static ColumnMetaData chunkOf(ByteSource file, RowGroup group, ParquetNode leaf) {
    ColumnMetaData chunk = group.getColumns().get(leaf.firstLeaf()).getMeta_data();
    long length = chunk.getTotal_compressed_size();
    if (chunk.getType() != leaf.type()
        || (leaf.type() == Type.FIXED_LEN_BYTE_ARRAY && leaf.fixedBytes() == 0)
        || startOf(chunk) < 0
        || length < 0
        || length > file.size() - startOf(chunk)
        || group.getNum_rows() < 0
        || (leaf.repetition() == 0 && chunk.getNum_values() != group.getNum_rows())) {
      throw leaf.damaged();
    }
    return chunk;
  }

  /** Some writers give an offset of 0 for a kind of page that the chunk lacks. */
  static long startOf(ColumnMetaData chunk) {
    long dictionary = chunk.getDictionary_page_offset();
    long data = chunk.getData_page_offset();
    return dictionary > 0 && (data == 0 || dictionary < data) ? dictionary : data;
  }

  static long endOf(ColumnMetaData chunk) {
    return startOf(chunk) + chunk.getTotal_compressed_size();
  }

  /**
   * The last file's offsets count from its own start. So that start is no further in than there are
   * bytes for which its footer does not account, which in a single file are few or none.
   */
  private static void requireOneFile(ByteSource file, FileMetaData footer, long footerStart)
      throws IOException {
    long described = chunksOf(footer).mapToLong(ParquetLayout::end).reduce(0, Math::max);
    long searched = footerStart > described ? footerStart - described + Long.BYTES - 1 : 0;
    InputStream start = new RangeStream(file, 0, searched, file.blockBytes());
    long word = 0;
    for (int next = start.read(); next >= 0; next = start.read()) {
      word = word >>> Byte.SIZE | (long) next << (Long.SIZE - Byte.SIZE);
      if (word == SEAM) {
        throw VarveException.badInput(
            "it is several Parquet files joined end to end, which Parquet does not allow: name the files one by one");
      }
    }
    if (footer.getRow_groups().isEmpty() && footerStart > Integer.BYTES) {
      throw VarveException.badInput("it is damaged: it has data, and its footer describes none");
    }
  }

  /** Offsets and lengths that are not given are 0. */
  private static long end(ColumnChunk chunk) {
    ColumnMetaData pages = chunk.getMeta_data();
    return Math.max(
        Math.max(endOf(pages), pages.getBloom_filter_offset() + pages.getBloom_filter_length()),
        Math.max(
            chunk.getColumn_index_offset() + chunk.getColumn_index_length(),
            chunk.getOffset_index_offset() + chunk.getOffset_index_length()));
  }
}
