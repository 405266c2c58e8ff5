package io.varve.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.input.ExportedPaths;
import io.varve.input.Provenance;
import io.varve.output.ParquetEncoder;
import io.varve.query.rows.Batches;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.segment.column.Vector;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** A file being exported. It gets its name only when it is whole. */
final class ExportFile implements AutoCloseable {
  /** Rows encoded on any thread, to be added on one. */
  record Encoded(long rows, byte[] bytes, ParquetEncoder.@Nullable RowGroup group) {}

  private enum Format {
    NDJSON,
    CSV,
    PARQUET
  }

  private final Path path;
  private final Path draft;
  private final TableSchema schema;
  private final String mark;
  private final Format format;
  private final boolean zipped;
  private final ParquetEncoder parquet;
  private final FileChannel file;

  ExportFile(Path path, String tableName, TableSchema table) {
    this.path = path;
    this.draft = Path.of(path + ".part");
    String name = path.toString().toLowerCase(Locale.ROOT);
    this.zipped = name.endsWith(".gz");
    this.format = formatOf(name.replaceFirst("\\.gz$", ""));
    String ofTable = Provenance.markOf(tableName, table);
    this.mark = format == Format.NDJSON ? ExportedPaths.addTo(ofTable, table) : ofTable;
    // Parquet's footer has the mark too, but only a column outlasts a correction by another
    // program.
    this.schema =
        format == Format.PARQUET && table.transform() == null ? table : Transform.asExported(table);
    this.parquet = new ParquetEncoder(schema.fieldNames(), schema.columns(), mark);
    this.file = Disk.at(path, () -> FileChannel.open(draft, CREATE, WRITE));
    if (Disk.at(path, file::tryLock) == null) {
      throw new VarveException(ErrorCode.CONFLICT, "Another export is writing " + path);
    }
    Disk.change(path, () -> file.truncate(0));
    write(
        packed(
            switch (format) {
              case NDJSON -> new byte[0];
              case CSV -> TextRows.csvHeader(schema);
              case PARQUET -> ParquetEncoder.magic();
            }));
  }

  private static Format formatOf(String name) {
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "ndjson", "jsonl", "json" -> Format.NDJSON;
      case "csv" -> Format.CSV;
      case "parquet" -> Format.PARQUET;
      default ->
          throw VarveException.badInput(
              "End the file's name in .ndjson, .csv or .parquet, and then .gz if you like");
    };
  }

  private RowBatch marked(RowBatch rows) {
    if (rows.width() == schema.columns().size()) {
      return rows;
    }
    RowBatchBuilder one = new RowBatchBuilder(List.of(ColumnType.STRING));
    one.putString(0, mark);
    one.endRow();
    List<Vector> columns = new ArrayList<>(Batches.columns(rows, 0, rows.width()));
    columns.add(one.build().column(0).take(new int[rows.rows()]));
    return RowBatch.of(rows.rows(), columns);
  }

  Encoded encode(RowBatch stored) {
    RowBatch rows = marked(stored);
    return switch (format) {
      case NDJSON -> new Encoded(rows.rows(), packed(TextRows.ndjson(schema, rows)), null);
      case CSV -> new Encoded(rows.rows(), packed(TextRows.csv(schema, rows)), null);
      case PARQUET -> {
        var bytes = new ByteArrayOutputStream();
        ParquetEncoder.RowGroup group = parquet.encode(rows, bytes);
        yield new Encoded(rows.rows(), packed(bytes.toByteArray()), group);
      }
    };
  }

  void add(Encoded rows) {
    write(rows.bytes());
    if (rows.group() != null) {
      parquet.add(rows.group());
    }
  }

  void publish() {
    if (format == Format.PARQUET) {
      write(packed(parquet.footer()));
    }
    Disk.change(
        path,
        () -> {
          file.force(true);
          Files.move(draft, path, ATOMIC_MOVE);
        });
  }

  /** Gzip members may follow one another, so pages are compressed in parallel. */
  private byte[] packed(byte[] bytes) {
    if (!zipped) {
      return bytes;
    }
    return Disk.at(
        path,
        () -> {
          var member = new ByteArrayOutputStream();
          try (OutputStream out = new GZIPOutputStream(member)) {
            out.write(bytes);
          }
          return member.toByteArray();
        });
  }

  private void write(byte[] bytes) {
    Disk.change(path, () -> Channels.newOutputStream(file).write(bytes));
  }

  @Override
  public void close() {
    Disk.change(
        path,
        () -> {
          file.close();
          Files.deleteIfExists(draft);
        });
  }
}
