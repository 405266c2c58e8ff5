package io.varve.input;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.varve.base.VarveException;
import io.varve.values.BadValue;
import io.varve.values.CsvText;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads CSV cells straight into columns, without making a string of each. */
final class CsvRowReader extends AbstractBaseCsvCallbackHandler<Boolean> {

  private final RowAssembler row;
  private final CsvHeader header;
  private final boolean aligned;
  private final int[] columns;
  private final long firstLine;
  private final Runnable onRow;
  private final @Nullable SheetRows sheet;
  private boolean blank;
  private @Nullable BadValue badCell;

  private CsvRowReader(
      RowAssembler row, CsvHeader header, int[] columns, long firstLine, Runnable onRow) {
    this.onRow = onRow;
    this.firstLine = firstLine;
    this.row = row;
    this.header = header;
    aligned = header.isAligned();
    this.columns = columns;
    sheet = row.layout().table().keyed() ? new SheetRows(header.cells()) : null;
    IntStream.of(columns).filter(column -> column != ColumnNames.UNKNOWN).forEach(row::name);
  }

  /** Reads part of a file, which starts with a row. */
  static void read(
      InputStream text,
      CsvHeader header,
      int[] columns,
      long firstLine,
      int rowBytes,
      RowAssembler row)
      throws IOException {
    new CsvRowReader(row, header, columns, firstLine, row::end).readRows(text, rowBytes);
  }

  /** Nothing is added to {@code row}, which only names the time field. */
  static long count(InputStream input, RowAssembler row) throws IOException {
    BufferedInputStream text = new BufferedInputStream(input);
    boolean keyed = row.layout().table().keyed();
    CsvHeader header =
        CsvHeader.peek(text, keyed ? row.fieldNames() : row.fieldNames().subList(0, 1), keyed);
    LongAdder rows = new LongAdder();
    if (header != null) {
      int[] none = header.cells().stream().mapToInt(_ -> ColumnNames.UNKNOWN).toArray();
      new CsvRowReader(row, header, none, 1, rows::increment)
          .readRows(text, BatchReader.MAX_ROW_BYTES);
    }
    return rows.sum();
  }

  private void readRows(InputStream bytes, int rowBytes) throws IOException {
    Reader text = new InputStreamReader(bytes, StandardCharsets.UTF_8.newDecoder());
    try (CsvReader<Boolean> rows =
        CsvHeader.dialect(header.separator())
            .maxBufferSize(rowBytes)
            .trimWhitespacesAroundQuotes(header.padded())
            .build(this, text)) {
      rows.forEach(_ -> endRow());
    } catch (UncheckedIOException failure) {
      if (failure.getCause() instanceof CharacterCodingException) {
        throw BatchReader.badLine(
            line(), "the text here or soon after is not UTF-8: save it as UTF-8");
      }
      throw failure.getCause();
    } catch (CsvParseException malformed) {
      Throwable cause = Objects.requireNonNullElse(malformed.getCause(), malformed);
      if (cause instanceof VarveException refusal) {
        throw refusal;
      }
      throw BatchReader.badLine(
          line(),
          String.valueOf(cause.getMessage()).startsWith("The maximum buffer size")
              ? BatchReader.tooLong(rowBytes) + ", or a quote is never closed"
              : "malformed CSV: " + cause.getMessage());
    }
  }

  private long line() {
    return firstLine + Math.max(0, getStartingLineNumber() - 1);
  }

  @Override
  protected void handleBegin(long line) {
    blank = true;
    badCell = null;
  }

  @Override
  protected void handleField(int cell, char[] text, int offset, int length, boolean quoted) {
    int from = offset;
    int to = offset + length;
    if (quoted) {
      if (header.mayHoldRows(cell, text, offset, length)) {
        throw BatchReader.badLine(
            line(),
            "a quoted cell runs on over what look like whole rows, so its quotes may be plain text: save the file with commas, or as NDJSON");
      }
    } else if (aligned) {
      while (from < to && text[from] == ' ') {
        from++;
      }
      while (from < to && text[to - 1] == ' ') {
        to--;
      }
    } else if (header.padded() && cell > 0 && length > 0 && text[offset] == ' ') {
      from++;
    }
    readCell(cell, text, from, to - from, quoted);
  }

  private void readCell(int cell, char[] text, int offset, int length, boolean quoted) {
    if (line() <= header.line() || (length == 0 && !quoted)) {
      return;
    }
    blank = blank && isBlank(text, offset, length);
    if (cell >= columns.length || (!quoted && CsvText.isNullMarker(text, offset, length))) {
      return;
    }
    if (sheet != null) {
      sheet.add(cell, text, offset, length);
    }
    int column = columns[cell];
    if (column != ColumnNames.UNKNOWN && badCell == null) {
      try {
        row.setText(column, text, offset, length);
      } catch (BadValue bad) {
        badCell = bad.inColumn(row.fieldNames().get(column));
      }
    }
  }

  private static boolean isBlank(char[] text, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      if (!Character.isWhitespace(text[i])) {
        return false;
      }
    }
    return true;
  }

  @Override
  protected Boolean buildRecord() {
    return true;
  }

  private void endRow() {
    if (blank) {
      row.discard();
      return;
    }
    try {
      requireWidth();
      if (sheet != null) {
        sheet.endRow();
      }
      if (badCell != null) {
        throw badCell;
      }
      onRow.run();
    } catch (BadValue bad) {
      throw BatchReader.badLine(line(), bad.getMessage());
    }
  }

  /** A row of another width was cut off, or its cells have slipped into the wrong columns. */
  private void requireWidth() {
    int width = columns.length;
    if (getFieldCount() != width) {
      throw new BadValue(
          "the row has %d cells, but the header has %d: give every cell, and quote any that holds '%c'"
              .formatted(getFieldCount(), width, header.separator()));
    }
  }
}
