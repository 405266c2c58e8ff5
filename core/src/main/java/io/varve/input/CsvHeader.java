package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.varve.values.BadValue;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file's header: the first row that names the time field, or the most columns of a dimension
 * table. The separator is the one under which such a row exists.
 *
 * @param padded whether a space follows every separator, as people type it
 */
record CsvHeader(char separator, boolean padded, long line, List<String> cells, int timeCell) {

  static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
  private static final int SEARCH_BYTES = 64 << 10;
  private static final int MAX_TITLE_ROWS = 10;
  private static final Pattern NUMBER_OR_TIME =
      Pattern.compile("\\W*+\\d[\\d\\WTZE]*+(?i:[AP]M|UTC|GMT)?+\\W*+");

  /**
   * Finds the header of a text that has any rows, and takes only a byte-order mark from the stream.
   * The time field is the first of the field names. In a {@code keyed} table, any stands for it.
   */
  static @Nullable CsvHeader peek(BufferedInputStream text, List<String> fieldNames, boolean keyed)
      throws IOException {
    text.mark(SEARCH_BYTES);
    byte[] bytes = text.readNBytes(SEARCH_BYTES);
    text.reset();
    int mark = JsonRowReader.byteOrderMarkLength(bytes, 0, bytes.length);
    text.skipNBytes(mark);
    String start = new String(bytes, mark, bytes.length - mark, UTF_8);
    if (start.indexOf(0) >= 0 && start.charAt(0) == '\uFFFD') {
      throw BatchReader.badLine(1, "the text is not UTF-8: save it as UTF-8");
    }
    if (bytes.length < SEARCH_BYTES) {
      return start.isBlank() ? null : find(start, fieldNames, keyed);
    }
    // The last line may be cut inside a name.
    int end = Math.max(start.lastIndexOf('\n'), start.lastIndexOf('\r'));
    if (end < 0) {
      throw BatchReader.badLine(1, "a header must end within " + (SEARCH_BYTES >> 10) + " KiB");
    }
    return find(start.substring(0, end), fieldNames, keyed);
  }

  private static CsvHeader find(String start, List<String> fieldNames, boolean keyed) {
    CsvHeader best = null;
    for (char separator : SEPARATORS) {
      CsvHeader header = find(start, separator, fieldNames, keyed);
      if (header != null && (best == null || header.known(fieldNames) > best.known(fieldNames))) {
        best = header;
      }
    }
    if (best == null) {
      throw BatchReader.badLine(
          1,
          "CSV must start with a header that names "
              + (keyed
                  ? "the table's columns"
                  : "the time field " + BadValue.quote(fieldNames.getFirst()))
              + ", but it starts with "
              + BadValue.quote(start.strip().lines().findFirst().orElse("")));
    }
    return best;
  }

  private static @Nullable CsvHeader find(
      String start, char separator, List<String> fieldNames, boolean keyed) {
    List<CsvRecord> rows = new ArrayList<>();
    CsvHeader best = null;
    int titles = 0;
    try {
      for (CsvRecord row : dialect(separator).ofCsvRecord(start)) {
        CsvHeader header = of(row, separator, fieldNames, keyed);
        if (header != null && (best == null || header.known(fieldNames) > best.known(fieldNames))) {
          best = header;
          titles = rows.size();
        }
        rows.add(row);
        // A title may begin with the name of a dimension table's column.
        if (rows.size() > MAX_TITLE_ROWS || (best != null && !keyed)) {
          break;
        }
      }
    } catch (CsvParseException _) {
      // Quotes are misplaced under the wrong separator.
    }
    if (best != null) {
      int[] columns = ColumnNames.match(best.cells, fieldNames);
      for (CsvRecord title : rows.subList(0, titles)) {
        requireTitle(title, separator, columns, best.timeCell);
      }
    }
    return best;
  }

  private static @Nullable CsvHeader of(
      CsvRecord row, char separator, List<String> fieldNames, boolean keyed) {
    List<String> cells = row.getFields();
    int[] columns = ColumnNames.match(cells, fieldNames);
    int timeCell = keyed ? firstKnown(columns) : IntList.of(columns).indexOf(0);
    return timeCell < 0
        ? null
        : new CsvHeader(separator, isPadded(cells), row.getStartingLineNumber(), cells, timeCell);
  }

  private static int firstKnown(int[] columns) {
    return IntStream.range(0, columns.length)
        .filter(cell -> columns[cell] != ColumnNames.UNKNOWN)
        .findFirst()
        .orElse(-1);
  }

  /** A separator at the end of a line has no space after it. */
  private static boolean isPadded(List<String> cells) {
    List<String> later = cells.stream().skip(1).filter(cell -> !cell.isEmpty()).toList();
    return !later.isEmpty() && later.stream().allMatch(cell -> cell.startsWith(" "));
  }

  /** Whether spaces come before the separators too, as in a table that is drawn in text. */
  boolean isAligned() {
    return padded
        && cells.stream()
            .limit(cells.size() - 1)
            .allMatch(cell -> cell.isEmpty() || cell.endsWith(" "));
  }

  /**
   * Whether a quoted cell's lines would be whole rows if its quotes were plain text. Many writers
   * never quote, and only for commas does a standard say what a quote means.
   */
  boolean mayHoldRows(int cell, char[] text, int offset, int length) {
    if (separator == ',') {
      return false;
    }
    int place = cell;
    boolean broken = false;
    boolean timed = false;
    for (int at = offset; at < offset + length; at++) {
      if (text[at] == separator) {
        place++;
      } else if (text[at] == '\n' || text[at] == '\r') {
        if (place != cells.size() - 1 && !(broken && place == 0)) {
          return false;
        }
        place = 0;
        broken = true;
      } else {
        timed |= place == timeCell && Character.isDigit(text[at]);
      }
    }
    return broken && timed && place == cell;
  }

  /** Rows of any width pass, so that we can say which line is wrong and why. */
  static CsvReader.CsvReaderBuilder dialect(char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .maxBufferSize(BatchReader.MAX_ROW_BYTES);
  }

  /** Skipping a row that might hold data would lose it silently, whichever its separator. */
  private static void requireTitle(CsvRecord row, char separator, int[] columns, int time) {
    boolean data = mayHoldData(row.getFields(), columns, time);
    String line = String.join(String.valueOf(separator), row.getFields());
    for (char other : SEPARATORS) {
      List<String> cells = List.of(line.split(Pattern.quote(String.valueOf(other)), -1));
      // Prose has commas too, but data has a time.
      data |=
          other != separator
              && cells.stream().anyMatch(CsvHeader::isValue)
              && mayHoldData(cells, columns, time);
    }
    if (data) {
      throw BatchReader.badLine(
          row.getStartingLineNumber(),
          "this row is above the header: move the header to the top, or remove the row if it is a title");
    }
  }

  /**
   * A title is mostly empty, and has no number or time at its start or in the time's place. A date
   * on a line of its own is one too.
   */
  private static boolean mayHoldData(List<String> cells, int[] columns, int time) {
    List<String> filled = cells.stream().filter(cell -> !cell.isBlank()).toList();
    if (filled.isEmpty() || (cells.size() == 1 && columns.length > 1)) {
      return false;
    }

    return (filled.size() > 1 && filled.size() * 2 > columns.length)
        || isValue(filled.getFirst())
        || (time < cells.size() && isValue(cells.get(time)));
  }

  private static boolean isValue(String cell) {
    if (NUMBER_OR_TIME.matcher(cell).matches()) {
      return true;
    }
    try {
      var _ = new Dates().toMillis(cell.strip());
      return true;
    } catch (BadValue _) {
      return false;
    }
  }

  private long known(List<String> fieldNames) {
    return Arrays.stream(ColumnNames.match(cells, fieldNames))
        .filter(column -> column != ColumnNames.UNKNOWN)
        .distinct()
        .count();
  }
}
