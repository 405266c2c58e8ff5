package io.varve.input;

import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import org.jspecify.annotations.Nullable;

/** Collects rows from a stream's records, one at a time. It belongs to one thread. */
public final class RecordReader {
  private final RowAssembler row;
  private final JsonRowReader json;

  public RecordReader(TableSchema schema) {
    row = new RowAssembler(schema, TimeWindow.ANY);
    json = new JsonRowReader(row);
  }

  /**
   * Adds the row that a record holds, or adds nothing.
   *
   * @param schema null for JSON
   * @return null, or why the record is not a row
   */
  public @Nullable String add(byte[] record, @Nullable WriterSchema schema) {
    if (schema == null) {
      String problem = json.add(record, 0, record.length);
      return problem != null && WriterSchema.idOf(record) >= 0
          ? "it is not JSON, and starts as a schema registry's records do: set the stream's format and registry"
          : problem;
    }
    try {
      schema.read(record, row);
      row.end();
      return null;
    } catch (BadValue bad) {
      row.discard();
      return bad.getMessage();
    }
  }

  public void setWindow(TimeWindow window) {
    row.setWindow(window);
  }

  /** The rows since the last call. */
  public RowBatch finish() {
    return row.finish();
  }
}
