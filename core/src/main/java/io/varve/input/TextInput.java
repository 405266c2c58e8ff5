package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.varve.base.VarveException;
import io.varve.input.HeaderColumns.Preference;
import io.varve.schema.Transform;
import io.varve.values.BadValue;
import io.varve.values.CsvText;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.JacksonIOException;

/**
 * How a whole text is read, as its header and its first row show.
 *
 * @param csv null for NDJSON
 * @param columns the column of each cell of the header
 * @param mark the export mark of NDJSON's first row
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record TextInput(
    InputLayout layout, @Nullable CsvHeader csv, int[] columns, @Nullable String mark) {
  private static final String MARK = Transform.EXPORT_MARK.name();

  /** The longest row in any script. A mark that is missed beyond it gets its row refused. */
  private static final int CSV_PEEK_BYTES = BatchReader.MAX_EXPORTED_ROW_BYTES;

  /** It leaves the text where it was. */
  static TextInput ofNdjson(BufferedInputStream text, InputLayout.Request request, int rowBytes)
      throws IOException {
    List<String> keys = new ArrayList<>();
    String mark = markOfJson(peek(text, rowBytes), rowBytes, keys);
    rewind(text);
    InputLayout layout = request.layOut(mark).forNdjson(keys, mark);
    if (mark != null
        && Provenance.namesATable(mark)
        && !layout.holdsStoredRows()
        && layout.provenance().said() == null) {
      // Another table's export may have values where this table does not look for an event's.
      if (!ExportedPaths.fit(mark, layout.table())) {
        if (!ExportedRow.suits(layout, peek(text, rowBytes), rowBytes)) {
          throw ExportedPaths.misfit();
        }
        rewind(text);
      }
      if (keys.contains(Transform.DERIVED_KEY)) {
        throw VarveException.badInput(
            Provenance.askingWhich(
                "it is another table's export, whose values under %s would be lost"
                    .formatted(BadValue.quote(Transform.DERIVED_KEY))));
      }
    }
    return new TextInput(layout, null, new int[0], mark);
  }

  /** The export mark of a row of at most so many bytes, whose keys are added to the list. */
  static @Nullable String markOfJson(InputStream row, int bytes, List<String> keys)
      throws IOException {
    String mark = null;
    try (JsonParser parser =
        JsonRowReader.parsersFor(bytes).createParser(ObjectReadContext.empty(), row)) {
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      while (isObject && parser.nextName() != null) {
        String key = parser.currentName();
        if (keys.size() < NearNames.MAX_REMEMBERED) {
          keys.add(key);
        }
        if (parser.nextToken() != JsonToken.VALUE_NULL && key.equals(MARK)) {
          mark = parser.getString();
        }
        parser.skipChildren();
      }
    } catch (JacksonIOException unreadable) {
      throw unreadable.getCause();
    } catch (JacksonException _) {
      // Whoever reads the row says what is wrong with it.
    }
    return mark;
  }

  /** Null for a text with no rows. It takes only a byte-order mark from the text. */
  static @Nullable TextInput ofCsv(
      BufferedInputStream text, InputLayout.Request request, Partitions partitions)
      throws IOException {
    CsvHeader header =
        CsvHeader.peek(
            text, Transform.asInput(request.table()).fieldNames(), request.table().keyed());
    if (header == null) {
      return null;
    }
    InputLayout layout = request.layOut(firstMark(text, header, request.table().fieldNames()));
    List<SourceField> fields = header.cells().stream().map(SourceField::value).toList();
    try {
      return new TextInput(
          layout,
          header,
          new HeaderColumns(layout, fields, Preference.NAMES)
              .requireClear(partitions.columnsOf(layout))
              .byField(),
          null);
    } catch (BadValue bad) {
      throw BatchReader.badLine(header.line(), bad.getMessage());
    }
  }

  private static @Nullable String firstMark(
      BufferedInputStream text, CsvHeader header, List<String> columns) throws IOException {
    int cell = ColumnNames.match(List.of(MARK), header.cells())[0];
    if (cell == ColumnNames.UNKNOWN || columns.contains(header.cells().get(cell))) {
      return null;
    }
    try {
      for (CsvRecord row :
          CsvHeader.dialect(header.separator())
              .maxBufferSize(CSV_PEEK_BYTES)
              .trimWhitespacesAroundQuotes(header.padded())
              .ofCsvRecord(new InputStreamReader(peek(text, CSV_PEEK_BYTES), UTF_8))) {
        if (row.getStartingLineNumber() > header.line()
            && !row.getFields().stream().allMatch(String::isBlank)) {
          String mark = cell < row.getFieldCount() ? row.getField(cell).strip() : "";
          return mark.isEmpty() || mark.equals(CsvText.NULL_MARKER) ? null : mark;
        }
      }
    } catch (UncheckedIOException unreadable) {
      throw unreadable.getCause();
    } catch (CsvParseException _) {
      // Whoever reads the row says what is wrong with it.
    } finally {
      rewind(text);
    }
    return null;
  }

  private static InputStream peek(BufferedInputStream text, int bytes) throws IOException {
    text.mark(bytes + 1);
    return BoundedInputStream.builder()
        .setInputStream(text)
        .setMaxCount(bytes)
        .setPropagateClose(false)
        .get();
  }

  /** A mark that stayed would make the buffer grow to its limit. */
  private static void rewind(BufferedInputStream text) throws IOException {
    text.reset();
    text.mark(0);
  }

  /** Reads some of the text, which starts with a row or is the start of it all. */
  void read(InputStream text, long firstLine, int rowBytes, RowAssembler row) throws IOException {
    if (csv == null) {
      new NdjsonReader(row, new JoinedExports(layout, mark), firstLine).read(text, rowBytes);
    } else {
      CsvRowReader.read(text, csv, columns, firstLine, rowBytes, row);
    }
  }
}
