package io.varve.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.InputField;
import io.varve.schema.TableSchema;
import io.varve.schema.TimeSpec;
import io.varve.segment.column.RowBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** A table with a column of each type, and short ways to read text into it. */
final class Inputs {
  static final TableSchema SCHEMA = schema(TimeSpec.Format.MILLIS);

  static final TableSchema NESTED =
      new TableSchema(
          new TimeSpec("ts", TimeSpec.Format.MILLIS, "$.meta.at"),
          List.of(
              Column.TIME,
              new Column("user_id", ColumnType.LONG).readFrom(new InputField("$.user.id", true)),
              new Column("price", ColumnType.DOUBLE)
                  .readFrom(new InputField("$.items[1].price", false)),
              new Column("name", ColumnType.STRING)
                  .readFrom(new InputField("$.user['geo'].name", false))),
          Granularity.HOUR,
          List.of(),
          List.of(),
          null);

  private Inputs() {}

  static TableSchema schema(TimeSpec.Format format) {
    return new TableSchema(
        new TimeSpec("ts", format),
        List.of(
            Column.TIME,
            new Column("user_id", ColumnType.LONG),
            new Column("price", ColumnType.DOUBLE),
            new Column("name", ColumnType.STRING),
            new Column("ok", ColumnType.BOOLEAN)),
        Granularity.HOUR,
        List.of(),
        List.of(),
        null);
  }

  static BatchReader.Batch read(byte[] body, InputFormat format) {
    return BatchReader.read(body, format, SCHEMA, TimeWindow.ANY, _ -> {});
  }

  static List<List<Object>> csv(String text) {
    return cells(read(text.getBytes(UTF_8), InputFormat.CSV).rows());
  }

  static List<List<Object>> json(String text) {
    return cells(read(text.getBytes(UTF_8), InputFormat.NDJSON).rows());
  }

  static List<List<Object>> cells(RowBatch rows) {
    return IntStream.range(0, rows.rows())
        .mapToObj(
            row -> IntStream.range(0, rows.width()).mapToObj(c -> rows.value(c, row)).toList())
        .toList();
  }

  static byte[] gzip(byte[] bytes) {
    ByteArrayOutputStream zipped = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(zipped)) {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return zipped.toByteArray();
  }

  /** Cuts the whole file before it reads any slice. */
  static RowBatch file(Path file, TableSchema schema) {
    List<Supplier<RowFile.Rows>> slices = new ArrayList<>();
    RowFile.slice(file, schema, TimeWindow.ANY, (slice, _) -> slices.add(slice));
    return RowBatch.concat(slices.stream().map(slice -> slice.get().batch()).toList());
  }
}
