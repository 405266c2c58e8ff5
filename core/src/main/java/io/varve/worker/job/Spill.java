package io.varve.worker.job;

import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.Segment;
import io.varve.segment.SegmentWriter;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Utf8List;
import io.varve.segment.column.Vector;
import io.varve.worker.env.Capacity;
import io.varve.worker.env.TaskBuffers;
import io.varve.worker.env.WorkerContext;
import io.varve.worker.rewrite.BinPacking;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Rows in the scratch folder, partitioned by a hash of some keys. Each file is a segment that is
 * clustered by one more column, the partition, so a range of partitions is one slice of each.
 */
final class Spill {
  private static final int PARTITIONS = 1 << 16;

  /** No table can have a column of this name. */
  private static final Column PARTITION = new Column(" partition", ColumnType.LONG);

  /** The partitions from one number up to, but not including, another. */
  record Range(int from, int to) {
    List<Range> halves() {
      int middle = (from + to) / 2;
      return List.of(new Range(from, middle), new Range(middle, to));
    }
  }

  private final Capacity capacity;
  private final TaskBuffers workspace;
  private final TableSchema schema;
  private final int width;
  private final int slotColumn;
  private final List<Segment> files = new CopyOnWriteArrayList<>();
  private final AtomicLongArray sizes = new AtomicLongArray(PARTITIONS);

  /**
   * @param slotColumn one of the keys, by whose slots the partitions are to be ordered, or -1
   */
  Spill(WorkerContext context, TableSchema source, int slotColumn) {
    this.slotColumn = slotColumn;
    capacity = context.capacity();
    workspace = new TaskBuffers(context);
    width = source.columns().size();
    List<Column> columns = new ArrayList<>(source.columns());
    columns.add(PARTITION);
    schema =
        new TableSchema(
            source.time(),
            columns,
            source.segmentGranularity(),
            List.of(PARTITION.name()),
            List.of(),
            null);
  }

  /** Takes rows of one bucket, on one thread. */
  final class Writer {
    private final List<BlockView> held = new ArrayList<>();
    private long heldBytes;

    /** Takes the source's columns, followed by the keys. */
    void add(BlockView rows, long heapBytes) {
      long[] partitions = partitionsOf(rows);
      held.add(
          rows.project(IntStream.range(0, width).toArray())
              .beside(RowBatch.of(rows.rows(), List.of(Vector.of(ColumnType.LONG, partitions)))));
      heldBytes += heapBytes + (long) Long.BYTES * partitions.length;
      if (heldBytes > capacity.heldBytes()) {
        flush();
      }
    }

    void flush() {
      if (!held.isEmpty()) {
        SegmentWriter.write(
            schema,
            held,
            capacity.bytesPerThread() - capacity.heldBytes(),
            written -> keep(workspace.keep(written.bytes())));
      }
      held.clear();
      heldBytes = 0;
    }
  }

  private void keep(Segment file) {
    Block rows = file.raw();
    for (int from = 0; from < rows.rows(); ) {
      int partition = (int) rows.get(width, from);
      int to = firstRowOf(rows, partition + 1);
      sizes.addAndGet(partition, to - from);
      from = to;
    }
    files.add(file);
  }

  private long[] partitionsOf(BlockView rows) {
    long[] hashes = new long[rows.rows()];
    for (int column = width; column < rows.width(); column++) {
      mix(rows, column, hashes);
    }
    byte[] slots =
        slotColumn < 0
            ? null
            : RowBatch.concat(List.of(rows.project(new int[] {slotColumn}))).slots(0);
    int perSlot = PARTITIONS / Slots.COUNT;
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] =
          slots == null
              ? Math.floorMod(hashes[row], PARTITIONS)
              : (long) slots[row] * perSlot + Math.floorMod(hashes[row], perSlot);
    }
    return hashes;
  }

  /** Values that group together, such as a double's two zeros, change the hashes alike. */
  private static void mix(BlockView rows, int column, long[] hashes) {
    long[] values = new long[hashes.length];
    boolean[] nulls = new boolean[hashes.length];
    rows.read(column, 0, hashes.length, values);
    rows.readNulls(column, 0, hashes.length, nulls);
    ColumnType type = rows.type(column);
    Utf8List text = new Utf8List();
    for (int row = 0; row < hashes.length; row++) {
      long value = nulls[row] ? 0 : values[row];
      if (type == ColumnType.DOUBLE) {
        value = Double.doubleToLongBits(Double.longBitsToDouble(value) + 0.0);
      } else if (type == ColumnType.STRING && !nulls[row]) {
        text.clear();
        rows.dictionary(column).copyTo((int) value, text);
        value = text.hash(0);
      }
      hashes[row] = HashCommon.murmurHash3(hashes[row] + value);
    }
  }

  /** All partitions, in ranges of at most so many rows unless one partition has more. */
  List<Range> ranges(long rows) {
    return BinPacking.of(IntStream.range(0, PARTITIONS).boxed().toList(), sizes::get, rows).stream()
        .map(each -> new Range(each.getFirst(), each.getLast() + 1))
        .toList();
  }

  void read(Range range, Consumer<Block> reader) {
    int[] columns = IntStream.range(0, width).toArray();
    for (Segment file : files) {
      int from = firstRowOf(file.raw(), range.from());
      int to = firstRowOf(file.raw(), range.to());
      if (from < to) {
        reader.accept(BlockView.of(file.raw()).slice(from, to).project(columns));
      }
    }
  }

  /** The first row that is in this partition or a later one. */
  private int firstRowOf(Block rows, int partition) {
    int low = 0;
    int high = rows.rows();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (rows.get(width, middle) < partition) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  void close() {
    workspace.close();
  }
}
