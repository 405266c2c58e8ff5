package io.varve.input;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import io.varve.base.VarveException;
import io.varve.schema.ColumnType;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;

/** Reads Parquet's top-level columns, named as in a CSV header. A time with no zone is in UTC. */
final class ParquetRowReader {
  private record Source(int field, int column, boolean unsigned) {}

  /** Held so that its level lasts: the library announces itself on standard error. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  private final RowAssembler row;
  private long total;
  private long done;

  ParquetRowReader(RowAssembler row) {
    this.row = row;
  }

  double share() {
    return (double) done / Math.max(1, total);
  }

  void read(Path file) throws IOException {
    try (ParquetFileReader parquet = ParquetFileReader.open(InputFile.of(file))) {
      total = parquet.getFileMetaData().numRows();
      FileSchema schema = parquet.getFileSchema();
      try (RowReader rows = parquet.buildRowReader().projection(projection(schema)).build()) {
        readRows(rows, schema);
      }
    } catch (VarveException known) {
      throw known;
    } catch (RuntimeException | LinkageError e) {
      throw new IOException("reading Parquet failed: " + e, e);
    }
    if (done != total) {
      throw new IOException("its footer promises " + total + " rows, and it holds " + done);
    }
  }

  private ColumnProjection projection(FileSchema schema) {
    List<String> names = schema.getRootNode().children().stream().map(SchemaNode::name).toList();
    int[] columns = CsvHeader.match(names, row.fieldNames());
    if (IntStream.of(columns).noneMatch(column -> column == 0)) {
      throw VarveException.badInput(
          "it lacks the time field "
              + BadValue.quote(row.fieldNames().getFirst())
              + ": its columns are "
              + names);
    }
    List<String> wanted =
        IntStream.range(0, columns.length)
            .filter(i -> columns[i] >= 0)
            .mapToObj(names::get)
            .toList();
    // A projection would take a dot for a path into a nested column.
    return wanted.stream().anyMatch(name -> name.contains("."))
        ? ColumnProjection.all()
        : ColumnProjection.columns(wanted.toArray(String[]::new));
  }

  private List<Source> sources(RowReader rows, FileSchema schema) {
    List<String> names =
        IntStream.range(0, rows.getFieldCount()).mapToObj(rows::getFieldName).toList();
    int[] columns = CsvHeader.match(names, row.fieldNames());
    List<Source> sources = new ArrayList<>();
    for (int field = 0; field < columns.length; field++) {
      boolean unsigned =
          schema.getField(names.get(field)) instanceof SchemaNode.PrimitiveNode primitive
              && primitive.logicalType() instanceof LogicalType.IntType integer
              && !integer.isSigned();
      if (columns[field] != CsvHeader.UNKNOWN) {
        sources.add(new Source(field, columns[field], unsigned));
      }
    }
    return sources;
  }

  private void readRows(RowReader rows, FileSchema schema) {
    List<Source> sources = List.of();
    while (rows.hasNext()) {
      rows.next();
      if (done++ == 0) {
        sources = sources(rows, schema);
      }
      try {
        for (Source source : sources) {
          readCell(rows, source);
        }
        row.end();
      } catch (BadValue bad) {
        throw VarveException.badInput("Bad row number " + done + ": " + bad.getMessage());
      }
    }
  }

  private void readCell(RowReader rows, Source source) {
    try {
      row.claim(source.column());
      if (!rows.isNull(source.field())) {
        set(source.column(), rows.getValue(source.field()), source.unsigned());
      }
    } catch (BadValue bad) {
      throw bad.inColumn(row.fieldNames().get(source.column()));
    }
  }

  private void set(int column, Object value, boolean unsigned) {
    switch (value) {
      case Long number when unsigned && number < 0 ->
          setText(column, Long.toUnsignedString(number));
      case Long number -> row.setInteger(column, number);
      case String text -> setText(column, text);
      case Integer number when unsigned -> row.setInteger(column, Integer.toUnsignedLong(number));
      case Double number -> row.setDouble(column, number);
      case Float number -> row.setFloat(column, number);
      case BigDecimal number -> row.setExact(column, number);
      case Number number -> row.setInteger(column, number.longValue());
      case LocalDate date when row.type(column) == ColumnType.STRING ->
          setText(column, date.toString());
      case LocalDate date -> row.setInstant(column, date.atStartOfDay().toInstant(ZoneOffset.UTC));
      case LocalDateTime time when row.type(column) == ColumnType.STRING ->
          setText(column, DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time));
      case LocalDateTime time -> row.setInstant(column, time.toInstant(ZoneOffset.UTC));
      case Instant time -> row.setInstant(column, time);
      case LocalTime time -> setText(column, DateTimeFormatter.ISO_LOCAL_TIME.format(time));
      case Boolean _, UUID _ -> setText(column, value.toString());
      case byte[] bytes -> setText(column, utf8(bytes));
      default ->
          throw new BadValue("a list, a map, a struct or an interval does not fit in a column");
    }
  }

  private void setText(int column, String text) {
    if (text.length() >= BatchReader.MAX_ROW_BYTES) {
      throw new BadValue(BatchReader.ROW_TOO_LONG);
    }
    row.setText(column, text.toCharArray(), 0, text.length());
  }

  private static String utf8(byte[] bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw new BadValue("the bytes are not UTF-8 text");
    }
  }
}
