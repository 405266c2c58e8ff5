package io.varve.input;

import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.values.BadValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects rows from a stream's records, one at a time. It belongs to one thread. */
public final class RecordReader {
  public static final long NO_TIME = Long.MIN_VALUE;

  /** Buffers grow to several times the longest record, and every task has its own. */
  private static final int LONG_RECORD_BYTES = 32 << 10;

  private final InputLayout layout;
  private final MisspelledKeys keys;
  private final NearKeyTally tally;
  private long added;
  private TimeWindow window = TimeWindow.ANY;
  private RowAssembler row;
  private JsonRowReader json;
  private int longest;
  private long filtered;
  private long bytesOfPieces;
  private @Nullable String objection;

  public RecordReader(TableSchema schema) {
    this(schema, new NearKeyTally());
  }

  public RecordReader(TableSchema schema, NearKeyTally tally) {
    this.tally = tally;
    layout = InputLayout.ofEvents(schema);
    keys = MisspelledKeys.ofRecords(layout, tally);
    row = RowAssembler.ofChunks(layout, window, this::keep);
    json = new JsonRowReader(row, keys);
  }

  /**
   * Adds the row that a record holds, or adds nothing.
   *
   * @param schema null for JSON
   * @return null, or why the record is not a row
   */
  public @Nullable String add(byte[] record, @Nullable WriterSchema schema) {
    return add(record, schema, added++);
  }

  /** For a record that may be read again, and then has the same id. */
  public @Nullable String add(byte[] record, @Nullable WriterSchema schema, long id) {
    longest = Math.max(longest, record.length);
    String problem = read(record, schema);
    if (problem == null) {
      keys.takeRecord(id, row.droppedLast());
    }
    if (row.objection() != null) {
      objection = row.objection();
    }
    return problem;
  }

  /** Looks ahead at the next records, which is quicker than reading them one by one. */
  public void scan(RecordValues records) {
    json.scan(records);
  }

  /**
   * Does what {@link #add} would for the last scan's nth record, if that is JSON like the others
   * and a row. Otherwise it adds nothing, and says so.
   */
  public boolean addScanned(int nth) {
    return json.addScanned(nth);
  }

  private @Nullable String read(byte[] record, @Nullable WriterSchema schema) {
    row.discardWhatIsAhead();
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

  /**
   * Whether a record's bytes show that it was not written with a schema. Call it between chunks.
   */
  public boolean contradicts(byte[] record, WriterSchema schema) {
    String problem = read(record, schema);
    var _ = finish();
    return problem != null && WriterSchema.CONTRADICTIONS.stream().anyMatch(problem::endsWith);
  }

  private boolean keep(RowBatch piece) {
    bytesOfPieces += piece.heapBytes();
    return true;
  }

  /** About how much memory the records since the last {@link #finish} have been made into. */
  public long madeBytes() {
    return bytesOfPieces + row.charsOfPiece();
  }

  /** Why the table's definition cannot be applied to such records, once one has shown that. */
  public @Nullable String objection() {
    return objection;
  }

  List<String> suspicions() {
    return tally.suspicions();
  }

  /** Gives Kafka's timestamp of the next record, or a negative number if it has none. */
  public void setStamp(long millis) {
    row.setStamp(millis);
  }

  /** The event time of the record that was last added without a problem, or {@link #NO_TIME}. */
  public long lastTime() {
    return row.lastTime();
  }

  /** Whether the table's filter drops the record that {@link #add} last took. */
  public boolean filteredLast() {
    return row.droppedLast();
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
    bytesOfPieces = 0;
    if (longest > LONG_RECORD_BYTES) {
      releaseBuffers();
    }
    return rows;
  }

  /** Call it only just after {@link #finish}. */
  public void releaseBuffers() {
    longest = 0;
    row = RowAssembler.ofChunks(layout, window, this::keep);
    json = new JsonRowReader(row, keys);
  }
}
