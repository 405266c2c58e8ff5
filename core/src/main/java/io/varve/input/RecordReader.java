package io.varve.input;

import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.values.BadValue;
import org.jspecify.annotations.Nullable;

/** Collects rows from a stream's records, one at a time. It belongs to one thread. */
public final class RecordReader {
  /** Buffers grow to several times the longest record, and every task has its own. */
  private static final int LONG_RECORD_BYTES = 32 << 10;

  private final InputLayout layout;
  private final MisspelledKeys keys;
  private TimeWindow window = TimeWindow.ANY;
  private RowAssembler row;
  private JsonRowReader json;
  private int longest;
  private long filtered;

  public RecordReader(TableSchema schema) {
    layout = InputLayout.ofEvents(schema);
    keys = MisspelledKeys.ofRecords(layout);
    row = new RowAssembler(layout, window, _ -> true);
    json = new JsonRowReader(row, keys);
  }

  /**
   * Adds the row that a record holds, or adds nothing.
   *
   * @param schema null for JSON
   * @return null, or why the record is not a row
   */
  public @Nullable String add(byte[] record, @Nullable WriterSchema schema) {
    longest = Math.max(longest, record.length);
    if (schema == null) {
      String problem = json.add(record, 0, record.length);
      return problem != null && WriterSchema.idOf(record) >= 0
          ? "it is not JSON, and starts as a schema registry's records do: set the stream's format and registry"
          : problem;
    }
    try {
      keys.startRecord();
      schema.read(record, row, keys);
      keys.endRecord(row);
      row.end();
      return null;
    } catch (BadValue bad) {
      row.discard();
      return bad.getMessage();
    }
  }

  public void setWindow(TimeWindow window) {
    this.window = window;
    row.setWindow(window);
  }

  /** How many records the table's filter left out of the last {@link #finish}. */
  public long filtered() {
    return filtered;
  }

  /** The rows since the last call. */
  public RowBatch finish() {
    RowBatch rows = row.finish();
    filtered = row.takeFiltered();
    if (longest > LONG_RECORD_BYTES) {
      longest = 0;
      row = new RowAssembler(layout, window, _ -> true);
      json = new JsonRowReader(row, keys);
    }
    return rows;
  }
}
