package io.varve.input;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.segment.RowBatch;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/**
 * Reads a file of any size a piece at a time: NDJSON, CSV or Parquet, gzipped or not, as its first
 * bytes show. The same rows always give the same pieces, and none after a bad row is handed over.
 */
public final class RowFile {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int PEEK_BYTES = 4 << 10;
  private static final String GZIP = "\u001f\u008b";

  /** Comments above the first object are an error that the NDJSON reader explains. */
  private static final Pattern JSON =
      Pattern.compile(
          "(\u00ef\u00bb\u00bf|\u00ff\u00fe)?\\s*+((#|//|/\\*).*+\\s*+)*+(\\{|\\[\\s*\\{)");

  /** Zip (which an Excel workbook is), Zstandard, bzip2 and xz. */
  private static final Pattern OTHER_ARCHIVE =
      Pattern.compile("PK\\x03\\x04|\\x28\\xb5\\x2f\\xfd|BZh\\d1AY|\\xfd7zXZ");

  /** Hears of each piece, and of the share of the file read so far. */
  public interface Pieces {
    void accept(RowBatch rows, double share);
  }

  private final Path file;
  private final RowAssembler row;
  private DoubleSupplier share = () -> 0;

  private RowFile(Path file, TableSchema schema, TimeWindow window, Pieces pieces) {
    this.file = file;
    this.row =
        new RowAssembler(
            schema,
            window,
            piece -> {
              if (piece.rows() > 0) {
                pieces.accept(piece, share.getAsDouble());
              }
              return false;
            });
  }

  /**
   * Reads the whole file, or throws an error that starts with its name.
   *
   * @return the table's columns that the file never names
   */
  public static Set<Integer> read(Path file, TableSchema schema, TimeWindow window, Pieces pieces) {
    try (FileChannel channel = FileChannel.open(file)) {
      RowFile reader = new RowFile(file, schema, window, pieces);
      reader.read(channel);
      return IntStream.range(0, schema.columns().size())
          .filter(column -> !reader.row.wasNamed(column))
          .boxed()
          .collect(Collectors.toSet());
    } catch (IOException e) {
      throw VarveException.badInput(file + ": it is unreadable, damaged or cut short: " + e);
    } catch (VarveException e) {
      throw new VarveException(e.code(), file + ": " + e.getMessage(), e);
    }
  }

  private void read(FileChannel channel) throws IOException {
    InputStream bytes = new BufferedInputStream(Channels.newInputStream(channel), BUFFER_BYTES);
    boolean zipped = peek(bytes).startsWith(GZIP);
    if (zipped) {
      bytes = new BufferedInputStream(new GZIPInputStream(bytes, BUFFER_BYTES), BUFFER_BYTES);
    }
    String start = peek(bytes);
    share = () -> shareOf(channel);
    if (OTHER_ARCHIVE.matcher(start).lookingAt()) {
      throw VarveException.badInput(
          "it is a workbook or an archive other than gzip: unpack it, or save it as CSV");
    } else if (start.startsWith("PAR1") && zipped) {
      readUnzipped(bytes);
    } else if (start.startsWith("PAR1")) {
      readParquet(file);
    } else if (JSON.matcher(start).lookingAt()) {
      new NdjsonReader(row).read(bytes);
    } else {
      CsvRowReader.read(bytes, row);
    }
    share = () -> 1;
    row.endPiece();
  }

  /** Parquet is read from its end, so it cannot be unzipped on the way. */
  private void readUnzipped(InputStream bytes) throws IOException {
    Path copy = Files.createTempFile("varve", ".parquet");
    try {
      Files.copy(bytes, copy, StandardCopyOption.REPLACE_EXISTING);
      readParquet(copy);
    } finally {
      Files.delete(copy);
    }
  }

  private void readParquet(Path plain) throws IOException {
    ParquetRowReader parquet = new ParquetRowReader(row);
    share = parquet::share;
    parquet.read(plain);
  }

  private static String peek(InputStream bytes) throws IOException {
    bytes.mark(PEEK_BYTES);
    String start = new String(bytes.readNBytes(PEEK_BYTES), StandardCharsets.ISO_8859_1);
    bytes.reset();
    return start;
  }

  private static double shareOf(FileChannel channel) {
    try {
      return channel.isOpen() ? (double) channel.position() / channel.size() : 1;
    } catch (IOException e) {
      throw new VarveException(ErrorCode.BAD_INPUT, "it is unreadable: " + e, e);
    }
  }
}
