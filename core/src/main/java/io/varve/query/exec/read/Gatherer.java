package io.varve.query.exec.read;

import io.varve.query.exec.kernel.Batch;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.StringIds;
import io.varve.query.exec.kernel.Workspace;
import io.varve.segment.column.Block;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fills batches from the rows of one kind of block. A batch takes rows from as many blocks as it
 * has room for, so a query that finds a few rows in each of many segments still runs its kernels on
 * full batches.
 */
final class Gatherer {
  /** A range this long is worth a batch of its own, which saves copying it. */
  private static final int OWN_BATCH_ROWS = Cells.CAPACITY / 4;

  /** Up to this many rows, single reads beat setting up a decoding loop. */
  private static final int SINGLE_READ_ROWS = 2;

  private final Batch batch;
  private final IntConsumer consumer;
  private final Input[] inputs;
  private final long[] work;
  private final boolean[] workNulls;
  private int size;
  private long earliest = Long.MIN_VALUE;
  private boolean timeless;

  /** The rows that were looked at, whether or not they passed. */
  long rowsRead;

  private record Input(int source, Cells cells, @Nullable ScanRecoder strings) {}

  Gatherer(Reading reading, Workspace workspace, RowSink sink) {
    batch = new Batch(workspace, reading.indexes(), reading.residual());
    consumer = batch.passingTo(sink.feed(reading, batch), sink::checkLimits);
    inputs = new Input[reading.indexes().length];
    for (int i = 0; i < inputs.length; i++) {
      Cells cells = batch.column(reading.indexes()[i]);
      int source = reading.sources()[i];
      StringIds ids = reading.isKept(i) ? workspace.keyStrings() : workspace.strings();
      ScanRecoder strings =
          reading.strings()[i] ? ScanRecoder.of(source, ids, workspace.scratch()) : null;
      inputs[i] = new Input(source, cells, strings);
    }
    work = workspace.scratch().cells().values;
    workNulls = workspace.scratch().mask();
  }

  /**
   * Says what the next rows' times become. Each is raised to {@code earliestTime}, as a
   * projection's bucket may start before its rows do. If {@code allAlike}, each is that time and
   * none is read.
   */
  void standIn(long earliestTime, boolean allAlike) {
    earliest = earliestTime;
    timeless = allAlike;
  }

  /** The most that the strings of any one of a block's rows can take. */
  long mostTextOfARow(Block block) {
    long bytes = 0;
    for (Input input : inputs) {
      bytes += input.strings == null ? 0 : block.dictionary(input.source).longest();
    }
    return bytes;
  }

  /** What one row takes apart from its strings. */
  long bytesPerRow() {
    return (long) inputs.length * Long.BYTES;
  }

  /** What the strings of one row take. */
  long textOf(Block block, int row) {
    long bytes = 0;
    for (Input input : inputs) {
      if (input.strings != null && !block.isNull(input.source, row)) {
        bytes += block.dictionary(input.source).lengthOf((int) block.get(input.source, row));
      }
    }
    return bytes;
  }

  /** Adds {@code count} rows: those listed, or else those that follow {@code from}. */
  void add(Block block, int from, int @Nullable [] rows, int count) {
    if (count >= OWN_BATCH_ROWS || size + count > Cells.CAPACITY) {
      flush();
    }
    for (Input input : inputs) {
      boolean time = input.source == ExprShapes.TIME && earliest != Long.MIN_VALUE;
      if (time && timeless) {
        Arrays.fill(input.cells.values, size, size + count, earliest);
      } else {
        readValues(block, input, from, rows, count);
        if (time) {
          raise(input.cells.values, count);
        }
      }
      if (input.cells.nulls != null || (!time && block.hasNulls(input.source))) {
        readNulls(block, input, from, rows, count);
      }
      if (input.strings != null) {
        input.strings.recode(block.dictionary(input.source), input.cells, size, size + count);
      }
    }
    size += count;
  }

  private void readValues(Block block, Input input, int from, int @Nullable [] rows, int count) {
    long[] values = input.cells.values;
    if (count <= SINGLE_READ_ROWS) {
      for (int i = 0; i < count; i++) {
        values[size + i] = block.get(input.source, rows == null ? from + i : rows[i]);
      }
      return;
    }
    long[] target = size == 0 ? values : work;
    if (rows == null) {
      block.read(input.source, from, count, target);
    } else {
      block.gather(input.source, rows, count, target);
    }
    if (size > 0) {
      System.arraycopy(work, 0, values, size, count);
    }
  }

  private void raise(long[] times, int count) {
    for (int i = size; i < size + count; i++) {
      if (times[i] < earliest) {
        times[i] = earliest;
      }
    }
  }

  private void readNulls(Block block, Input input, int from, int @Nullable [] rows, int count) {
    if (rows == null) {
      block.readNulls(input.source, from, count, workNulls);
    } else {
      block.gatherNulls(input.source, rows, count, workNulls);
    }
    System.arraycopy(workNulls, 0, input.cells.writableNulls(size), size, count);
  }

  /** Runs the kernels on the rows gathered so far. */
  void flush() {
    if (size == 0) {
      return;
    }
    int rows = size;
    size = 0;
    consumer.accept(rows);
    for (Input input : inputs) {
      input.cells.nulls = null;
    }
  }
}
