package io.varve.input;

import io.varve.base.VarveException;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.values.BadValue;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a file of any size into slices that can be read on other threads: NDJSON, CSV or Parquet,
 * gzipped or not, as its first bytes show. The same start of a file always gives the same slices.
 */
public final class RowFile {
  /** How the name of a Parquet file's writer starts, in an export of any release. */
  public static final String EXPORTED_BY = "Varve version ";

  /** A slice ends soon after this many bytes of text, or this many cells. */
  static final int SLICE_BYTES = 12 << 20;

  private static final int SLICE_CELLS = 1 << 20;

  /** JSON spells a character in up to six bytes, so this holds the longest row that is stored. */
  private static final int MAX_EXPORTED_LINE_BYTES = 64 << 20;

  /** A long line is held as the first row, as a slice, and by its parser. */
  private static final int COPIES_OF_A_LINE = 5;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int PEEK_BYTES = 4 << 10;
  private static final String PARQUET = "PAR1";
  private static final String GZIP = "\u001f\u008b";

  /** Comments above the first object are an error that the NDJSON reader explains. */
  private static final Pattern JSON =
      Pattern.compile(
          "(\u00ef\u00bb\u00bf|\u00ff\u00fe)?\\s*+((#|//|/\\*).*+\\s*+)*+(\\{|\\[\\s*\\{)");

  /** Zip (which an Excel workbook is), Zstandard, bzip2 and xz. */
  private static final Pattern OTHER_ARCHIVE =
      Pattern.compile("PK\\x03\\x04|\\x28\\xb5\\x2f\\xfd|BZh\\d1AY|\\xfd7zXZ");

  /** Names of formats in which even no rows take some bytes. */
  private static final Pattern NEVER_EMPTY = Pattern.compile("(?is).*\\.(parquet|parq|pq|gz)");

  /**
   * A slice's rows, which of the table's columns it names, if only for nulls, and whether the
   * table's filter dropped any others.
   */
  public record Rows(RowBatch batch, Set<Integer> named, boolean filtered) {}

  /** Some of a file's rows, which are read on demand. That throws at a bad row. */
  public interface Slice extends Supplier<Rows> {
    /** Derived columns may make far more text than was read. A piece ends soon after so much. */
    void read(long pieceChars, Consumer<Rows> pieces);

    /** In one piece. */
    @Override
    default Rows get() {
      List<Rows> whole = new ArrayList<>();
      read(Long.MAX_VALUE, whole::add);
      return whole.getFirst();
    }
  }

  /** Hears of each slice, and of the share of the file that ends with it. */
  public interface Slices {
    void accept(Slice slice, double share);

    /** Returns once the slices so far have been read, and so hold no pages. */
    default void finish() {}

    /** Threads that may inflate a Parquet file's columns side by side, if there are any. */
    default @Nullable Executor helpers() {
      return null;
    }
  }

  /** Puts a slice's rows into an assembler. */
  interface Decoder {
    void decode(RowAssembler row) throws IOException;
  }

  /** Hears of a slice, about how many rows it has, and the share of the file that ends with it. */
  interface Decoders {
    void accept(Decoder decoder, int rows, double share);
  }

  /**
   * Some bytes of a file. A Parquet file's row groups belong to the part in which they start, and
   * all of any other file to its first part.
   */
  public record Part(ByteSource file, long from, long to, Partitions partitions) {
    public Part(ByteSource file, Partitions partitions) {
      this(file, 0, file.size(), partitions);
    }
  }

  /** Bounds the heap that a Parquet file's pages take, and a text's longest lines. */
  public interface Memory {
    /** Hears of an estimate before the first slice. It is far too high for small pages. */
    default void reserve(long bytes) {}

    /**
     * Hears what the pages and a large slice are about to hold, which may be past that estimate.
     */
    default void hold(long bytes) {}

    long limit();

    VarveException refusal();
  }

  private final Part part;
  private final String file;
  private final InputLayout.Request request;
  private final TimeWindow window;
  private final Memory memory;
  private final Slices slices;
  private final int sliceRows;

  private RowFile(
      Part part,
      TableSchema schema,
      Provenance provenance,
      TimeWindow window,
      int width,
      Memory memory,
      Slices slices) {
    this.part = part;
    file = part.file().name();
    request =
        new InputLayout.Request(schema, provenance, part.partitions().mark(), window.replaces());
    this.window = window;
    this.memory = memory;
    this.slices = slices;
    sliceRows = SLICE_CELLS / width;
  }

  /** Goes through the whole file. Its errors, and those of its slices, start with its name. */
  public static void slice(Path file, TableSchema schema, TimeWindow window, Slices slices) {
    slice(
        file,
        Partitions.NONE,
        schema,
        Provenance.UNSAID,
        window,
        schema.columns().size(),
        _ -> {},
        slices);
  }

  /**
   * Cuts the file where it would be cut for a table of {@code width} columns.
   *
   * @param onHold hears before a slice if the cutting itself may take many bytes of heap
   */
  public static void slice(
      Path file,
      Partitions partitions,
      TableSchema schema,
      Provenance provenance,
      TimeWindow window,
      int width,
      LongConsumer onHold,
      Slices slices) {
    try (LocalFile bytes = LocalFile.open(file);
        var memory = new ParquetMemory(onHold)) {
      new RowFile(new Part(bytes, partitions), schema, provenance, window, width, memory, slices)
          .read();
      slices.finish();
    } catch (IOException | VarveException | BadValue e) {
      throw named(file.toString(), e);
    }
  }

  public static void slice(
      Part part,
      TableSchema schema,
      Provenance provenance,
      TimeWindow window,
      Memory memory,
      Slices slices) {
    try {
      new RowFile(part, schema, provenance, window, schema.columns().size(), memory, slices).read();
    } catch (IOException | VarveException | BadValue e) {
      throw named(part.file().name(), e);
    }
  }

  /** A failure whose message starts with the file's name. */
  public static VarveException named(String file, Exception failure) {
    if (failure instanceof BadValue bad) {
      return VarveException.badInput(file + ": " + bad.getMessage());
    }
    if (failure instanceof VarveException known) {
      return known.getMessage().startsWith(file + ": ")
          ? known
          : new VarveException(known.code(), file + ": " + known.getMessage(), known);
    }
    return VarveException.badInput(file + ": it is unreadable, damaged or cut short: " + failure);
  }

  private Decoders decodersFor(InputLayout layout) {
    List<Partitions.Value> partitions = part.partitions().of(layout);
    return (decoder, rows, share) ->
        slices.accept(
            (pieceChars, pieces) -> {
              try {
                // Only the last piece tells what the whole slice names and drops.
                List<RowBatch> latest = new ArrayList<>();
                Predicate<RowBatch> keep =
                    piece -> {
                      latest.forEach(earlier -> pieces.accept(new Rows(earlier, Set.of(), false)));
                      latest.clear();
                      latest.add(piece);
                      return false;
                    };
                RowAssembler row = new RowAssembler(layout, window, rows, pieceChars, keep);
                row.setPartitions(partitions);
                decoder.decode(row);
                var _ = row.finish();
                Set<Integer> named = row.namedColumns();
                part.partitions().requireNoneMisspelled(layout, named);
                pieces.accept(new Rows(latest.getFirst(), named, row.takeFiltered() > 0));
              } catch (IOException | VarveException e) {
                throw named(file, e);
              }
            },
            share);
  }

  private void read() throws IOException {
    ByteSource source = part.file();
    if (source.size() == 0 && NEVER_EMPTY.matcher(file).matches()) {
      throw VarveException.badInput("it has no bytes, so its writer did not finish");
    }
    byte[] magic = source.read(0, (int) Math.min(source.size(), PARQUET.length()));
    if (new String(magic, StandardCharsets.ISO_8859_1).equals(PARQUET)) {
      readParquet(part);
    } else if (part.from() == 0) {
      read(new RangeStream(source, 0, source.size(), source.blockBytes()));
    }
  }

  private void read(RangeStream whole) throws IOException {
    BufferedInputStream bytes = new BufferedInputStream(whole, BUFFER_BYTES);
    boolean zipped = peek(bytes).startsWith(GZIP);
    if (zipped) {
      bytes = new BufferedInputStream(Gzip.unzip(bytes), BUFFER_BYTES);
    }
    String start = peek(bytes);

    if (OTHER_ARCHIVE.matcher(start).lookingAt()) {
      throw VarveException.badInput(
          "it is a workbook or an archive other than gzip: unpack it, or save it as CSV");
    } else if (start.startsWith(PARQUET)) {
      readUnzipped(bytes);

    } else if (JSON.matcher(start).lookingAt()) {
      int longest =
          Math.clamp(
              Long.highestOneBit(memory.limit() / COPIES_OF_A_LINE),
              BatchReader.MAX_EXPORTED_ROW_BYTES,
              MAX_EXPORTED_LINE_BYTES);
      readText(bytes, TextInput.ofNdjson(bytes, request, longest), longest, whole);
    } else {
      TextInput csv = TextInput.ofCsv(bytes, request, part.partitions());
      if (csv != null) {
        readText(bytes, csv, BatchReader.MAX_EXPORTED_ROW_BYTES, whole);
      }
    }
  }

  private void readText(InputStream bytes, TextInput input, int longestStored, RangeStream whole)
      throws IOException {
    boolean stored = input.layout().holdsStoredRows();
    int rowBytes = stored ? longestStored : BatchReader.MAX_ROW_BYTES;
    TextSlicer slicer =
        new TextSlicer(
            bytes, input.csv(), sliceRows, stored ? rowBytes : BatchReader.MAX_EXPORTED_ROW_BYTES);
    Decoders decoders = decodersFor(input.layout());
    for (TextSlicer.Slice slice = slicer.next(); slice != null; slice = slicer.next()) {
      InputStream text = new ByteArrayInputStream(slice.text());
      long line = slice.firstLine();
      boolean huge = slice.text().length > SLICE_BYTES + BatchReader.MAX_ROW_BYTES;
      if (huge) {
        memory.hold((long) COPIES_OF_A_LINE * slice.text().length);
      }
      decoders.accept(
          row -> input.read(text, line, rowBytes, row),
          slice.lines(),
          (double) whole.position() / part.file().size());
      if (huge) {
        slices.finish();
      }
    }
  }

  /** Parquet is read from its end, so it cannot be unzipped on the way. */
  private void readUnzipped(InputStream bytes) throws IOException {
    Path copy = Files.createTempFile("varve", ".parquet");
    try {
      Files.copy(bytes, copy, StandardCopyOption.REPLACE_EXISTING);
      try (LocalFile plain = LocalFile.open(copy)) {
        readParquet(new Part(plain, 0, plain.size(), part.partitions()));
      }
    } finally {
      Files.delete(copy);
    }
  }

  private void readParquet(Part plain) throws IOException {
    ParquetSlicer.slice(plain, request, sliceRows, this::decodersFor, memory, slices.helpers());
  }

  private static String peek(InputStream bytes) throws IOException {
    bytes.mark(PEEK_BYTES);
    String start = new String(bytes.readNBytes(PEEK_BYTES), StandardCharsets.ISO_8859_1);
    bytes.reset();
    return start;
  }
}
