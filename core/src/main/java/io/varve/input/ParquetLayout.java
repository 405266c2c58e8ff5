package io.varve.input;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.hardwood.InputFile;
import dev.hardwood.internal.reader.ParquetMetadataReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import io.varve.base.VarveException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file's footer, and checks that it describes the file. */
public final class ParquetLayout {
  /** The footer's length, and PAR1. */
  private static final int TRAILER_BYTES = 8;

  private static final int MAX_FOOTER_BYTES = 64 << 20;

  /** PAR1PAR1: the end of one file, and the start of the next. */
  private static final long SEAM = 0x3152415031524150L;

  private ParquetLayout() {}

  public static long rowsOf(ByteSource file) {
    try {
      return footerOf(file).numRows();
    } catch (IOException failure) {
      throw VarveException.badInput(file.name() + ": " + failure.getMessage());
    }
  }

  static FileMetaData footerOf(ByteSource file) throws IOException {
    FileMetaData footer = ParquetMetadataReader.readMetadata(new Input(file));
    requireOneFile(file, footer);
    if (footer.rowGroups().stream().mapToLong(RowGroup::numRows).sum() != footer.numRows()) {
      throw new IOException(
          "its row groups do not hold the " + footer.numRows() + " rows that its footer promises");
    }
    return footer;
  }

  private record Input(ByteSource file) implements InputFile {
    @Override
    public void open() {}

    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      if (length > MAX_FOOTER_BYTES) {
        throw new IOException("its footer is over " + (MAX_FOOTER_BYTES >> 20) + " MiB long");
      }
      return ByteBuffer.wrap(file.read(offset, length));
    }

    @Override
    public long length() {
      return file.size();
    }

    @Override
    public String name() {
      return file.name();
    }

    @Override
    public void close() {}
  }

  static void check(ByteSource file, RowGroup group, ColumnSchema column) {
    ColumnChunk chunk = group.columns().get(column.columnIndex());
    long length = chunk.metaData().totalCompressedSize();
    if (chunk.chunkStartOffset() < 0
        || length < 0
        || length > file.size() - chunk.chunkStartOffset()
        || group.numRows() < 0
        || (column.maxRepetitionLevel() == 0 && chunk.metaData().numValues() != group.numRows())) {
      throw ParquetPages.damaged(column);
    }
  }

  /**
   * The last file's offsets count from its own start. So that start is no further in than there are
   * bytes for which its footer does not account, which in a single file are few or none.
   */
  private static void requireOneFile(ByteSource file, FileMetaData footer) throws IOException {
    long trailer = file.size() - TRAILER_BYTES;
    long footerStart =
        trailer - ByteBuffer.wrap(file.read(trailer, Integer.BYTES)).order(LITTLE_ENDIAN).getInt();
    long described =
        footer.rowGroups().stream()
            .flatMap(group -> group.columns().stream())
            .mapToLong(ParquetLayout::end)
            .reduce(0, Math::max);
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
    if (footer.rowGroups().isEmpty() && footerStart > Integer.BYTES) {
      throw VarveException.badInput("it is damaged: it has data, and its footer describes none");
    }
  }

  private static long end(ColumnChunk chunk) {
    return Math.max(
        Math.max(
            chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize(),
            end(chunk.metaData().bloomFilterOffset(), chunk.metaData().bloomFilterLength())),
        Math.max(
            end(chunk.columnIndexOffset(), chunk.columnIndexLength()),
            end(chunk.offsetIndexOffset(), chunk.offsetIndexLength())));
  }

  private static long end(@Nullable Long offset, @Nullable Integer length) {
    return offset == null ? 0 : offset + (length == null ? 0 : length);
  }
}
