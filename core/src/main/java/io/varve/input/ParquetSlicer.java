package io.varve.input;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.SchemaNode;
import io.varve.base.VarveException;
import io.varve.schema.FieldPaths;
import io.varve.schema.TableSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * Cuts Parquet's top-level columns, named as in a CSV header, into slices. The library inflates
 * pages on its own threads, and whoever reads a slice fits its values to the table.
 */
final class ParquetSlicer implements AutoCloseable {
  /** Few enough that long strings fit in memory. */
  private static final int BATCH_ROWS = 4_096;

  /** Held so that its level lasts: the library announces itself on standard error. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  private record Source(int column, ColumnReader reader) {}

  private record Batch(long firstRow, int rows, List<ParquetValues> columns) {}

  private final List<Source> sources = new ArrayList<>();

  private ParquetSlicer() {}

  static void slice(Path file, TableSchema schema, int sliceRows, RowFile.Decoders slices)
      throws IOException {
    try (ParquetFileReader parquet = ParquetFileReader.open(InputFile.of(file));
        ParquetSlicer slicer = new ParquetSlicer()) {
      slicer.open(parquet, schema, Math.min(BATCH_ROWS, sliceRows));
      slicer.slice(parquet.getFileMetaData().numRows(), sliceRows, slices);
    } catch (VarveException known) {
      throw known;
    } catch (RuntimeException | LinkageError e) {
      throw new IOException("reading Parquet failed: " + e, e);
    }
  }

  private void open(ParquetFileReader parquet, TableSchema schema, int batchRows) {
    List<String> fieldNames = schema.fieldNames();
    SchemaNode.GroupNode root = parquet.getFileSchema().getRootNode();
    List<String> names = root.children().stream().map(SchemaNode::name).toList();
    int[] columns = CsvHeader.match(names, fieldNames);
    SortedMap<Integer, SchemaNode> found = new TreeMap<>();
    for (int field = 0; field < columns.length; field++) {
      if (columns[field] != CsvHeader.UNKNOWN
          && found.put(columns[field], root.children().get(field)) != null) {
        throw refusal("the file has it twice", fieldNames.get(columns[field]));
      }
    }
    followPaths(root, FieldPaths.of(schema), found);
    if (!found.containsKey(0)) {
      throw VarveException.badInput(
          "it lacks the time field "
              + BadValue.quote(fieldNames.getFirst())
              + ": its columns are "
              + names);
    }
    found.forEach((column, node) -> {
      if (!(node instanceof SchemaNode.PrimitiveNode leaf) || leaf.maxRepetitionLevel() > 0) {
        throw refusal("a list, a map or a struct does not fit in a column", fieldNames.get(column));
      }
      sources.add(
          new Source(
              column, parquet.buildColumnReader(leaf.columnIndex()).batchSize(batchRows).build()));
    });
  }

  /** Where the file has a column's path, that counts and not its name. Only structs are entered. */
  private static void followPaths(
      SchemaNode node, FieldPaths place, Map<Integer, SchemaNode> found) {
    if (place.column() != FieldPaths.NO_COLUMN) {
      found.put(place.column(), node);
    } else if (node instanceof SchemaNode.GroupNode group) {
      if (group.isList() || group.isMap()) {
        throw VarveException.badInput(
            "a column's path leads into "
                + BadValue.quote(place.path())
                + ", and Parquet's lists and maps can't be read");
      }
      for (SchemaNode child : group.children()) {
        FieldPaths member = place.member(child.name());
        if (member != null) {
          followPaths(child, member, found);
        }
      }
    }
  }

  private static VarveException refusal(String problem, String column) {
    return VarveException.badInput(new BadValue(problem).inColumn(column).getMessage());
  }

  private void slice(long total, int sliceRows, RowFile.Decoders slices) throws IOException {
    for (long done = 0; done < total; ) {
      List<Batch> batches = new ArrayList<>();
      long end = Math.min(total, done + sliceRows);
      for (long bytes = 0; done < end && bytes < RowFile.SLICE_BYTES; ) {
        Batch batch = nextBatch(done, total);
        batches.add(batch);
        done += batch.rows();
        bytes += batch.columns().stream().mapToLong(ParquetValues::textBytes).sum();
      }
      slices.accept(
          row -> batches.forEach(batch -> decode(batch, row)),
          batches.stream().mapToInt(Batch::rows).sum(),
          (double) done / total);
    }
    if (sources.getFirst().reader().nextBatch()) {
      throw new IOException("it holds more than the " + total + " rows that its footer promises");
    }
  }

  private Batch nextBatch(long firstRow, long total) throws IOException {
    List<ParquetValues> columns = new ArrayList<>();
    for (Source source : sources) {
      if (!source.reader().nextBatch()
          || source.reader().getRecordCount() != sources.getFirst().reader().getRecordCount()
          || source.reader().getRecordCount() > total - firstRow) {
        throw new IOException(
            "its columns do not all hold the " + total + " rows that its footer promises");
      }
      columns.add(ParquetValues.of(source.column(), source.reader()));
    }
    return new Batch(firstRow, sources.getFirst().reader().getRecordCount(), columns);
  }

  private static void decode(Batch batch, RowAssembler row) {
    ParquetValues[] columns = batch.columns().toArray(ParquetValues[]::new);
    for (int index = 0; index < batch.rows(); index++) {
      try {
        for (ParquetValues column : columns) {
          column.put(index, row);
        }
        row.end();
      } catch (BadValue bad) {
        throw BatchReader.badRow(batch.firstRow() + index + 1, bad.getMessage());
      }
    }
  }

  @Override
  public void close() {
    sources.forEach(source -> source.reader().close());
  }
}
