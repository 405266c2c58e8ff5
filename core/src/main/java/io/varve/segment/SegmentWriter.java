package io.varve.segment;

import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.bytes.ByteSink;
import io.varve.segment.bytes.Cursor;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.bytes.SegmentBytes;
import io.varve.segment.column.Block;
import io.varve.segment.column.BlockView;
import io.varve.segment.column.RowBatch;
import io.varve.segment.format.ColumnWriter;
import io.varve.segment.format.KeyList;
import io.varve.segment.format.RawBlock;
import io.varve.segment.format.RollupWriter;
import io.varve.segment.format.StoredBlock;
import io.varve.segment.rollup.RollupChooser;
import io.varve.segment.sort.JoinedColumn;
import io.varve.segment.sort.SortedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Turns rows into the bytes that {@link Segment} describes. Columns stream from their blocks into
 * the file one after another, and rollups are then computed from the file, so the rows are never on
 * the heap decoded.
 */
public final class SegmentWriter {
  /** First guesses at a file's size. */
  private static final int BYTES_PER_CELL = 3;

  private static final int BYTES_PER_COLUMN = 128;

  /** Its entry in the contents, and one in a page table. */
  private static final int LEAST_BYTES_PER_COLUMN = 60;

  /** The rollups within so many bytes of the contents are fetched with those. */
  private static final int TAIL_ROLLUP_BYTES = 8 << 10;

  private record WrittenRollup(int rows, int offset, ByteSink contents) {}

  private final TableSchema schema;
  private final HeapBudget budget;
  private final ByteSink file;
  private final ByteSink contents;

  private SegmentWriter(TableSchema schema, long rows, HeapBudget budget) {
    this.schema = schema;
    this.budget = budget;
    long width = schema.columns().size();
    long guess = width * (rows * BYTES_PER_CELL + BYTES_PER_COLUMN);
    file = new ByteSink(Math.min(guess, budget.left() / 5 * 2), budget);
    contents = new ByteSink(width * BYTES_PER_COLUMN);
  }

  /** Sorts and encodes at least one row, all of one bucket, with the rollups that pay. */
  public static EncodedSegment write(TableSchema schema, RowBatch rows) {
    return write(schema, List.of(rows), true, HeapBudget.unlimited());
  }

  /** As {@link #write}, for a segment that will be merged before rollups could repay their cost. */
  public static EncodedSegment writeWithoutRollups(TableSchema schema, RowBatch rows) {
    return write(schema, List.of(rows), false, HeapBudget.unlimited());
  }

  /** The same for the rows of several blocks, which need not be joined first. */
  public static EncodedSegment writeWithoutRollups(TableSchema schema, List<? extends Block> rows) {
    return write(schema, rows, false, HeapBudget.unlimited());
  }

  /**
   * Writes several blocks as one segment, or as more if that would take over {@code heapBytes}.
   * Blocks that are each in order are merged, which is quicker than a sort.
   */
  public static void write(
      TableSchema schema,
      List<? extends Block> blocks,
      long heapBytes,
      Consumer<EncodedSegment> sink) {
    write(blocks, heapBytes, (some, budget) -> write(schema, some, true, budget), sink);
  }

  /** The same without rollups, for rows that are only put aside. */
  public static void writeWithoutRollups(
      TableSchema schema,
      List<? extends Block> blocks,
      long heapBytes,
      Consumer<EncodedSegment> sink) {
    write(blocks, heapBytes, (some, budget) -> write(schema, some, false, budget), sink);
  }

  /** The same for rows of any buckets, which are put in order of the table's key and time alone. */
  public static void writeAcrossBuckets(
      TableSchema schema,
      List<? extends Block> blocks,
      long heapBytes,
      Consumer<EncodedSegment> sink) {
    int[] order = {schema.keyColumn(), 0};
    write(blocks, heapBytes, (some, budget) -> encode(schema, order, some, false, budget), sink);
  }

  private static void write(
      List<? extends Block> blocks,
      long heapBytes,
      BiFunction<List<? extends Block>, HeapBudget, EncodedSegment> encoder,
      Consumer<EncodedSegment> sink) {
    long rows = rowsOf(blocks);
    EncodedSegment whole;
    try {
      whole = encoder.apply(blocks, new HeapBudget(rows > 1 ? heapBytes : Long.MAX_VALUE));
    } catch (HeapBudget.Exceeded _) {
      write(between(blocks, 0, rows / 2), heapBytes, encoder, sink);
      write(between(blocks, rows / 2, rows), heapBytes, encoder, sink);
      return;
    }
    sink.accept(whole);
  }

  private static long rowsOf(List<? extends Block> blocks) {
    return blocks.stream().mapToLong(Block::rows).sum();
  }

  /** Some of the rows of blocks put end to end. */
  private static List<BlockView> between(List<? extends Block> blocks, long from, long to) {
    List<BlockView> slices = new ArrayList<>();
    long passed = 0;
    for (Block block : blocks) {
      int start = Math.clamp(from - passed, 0, block.rows());
      int end = Math.clamp(to - passed, 0, block.rows());
      if (start < end) {
        slices.add(BlockView.of(block).slice(start, end));
      }
      passed += block.rows();
    }
    return slices;
  }

  /** The least that a segment of a table takes, however few its rows. */
  public static long leastBytes(TableSchema schema) {
    return (long) schema.columns().size() * LEAST_BYTES_PER_COLUMN;
  }

  /** Writes blocks as one segment, or throws what the budget does. */
  public static EncodedSegment write(
      TableSchema schema, List<? extends Block> blocks, boolean rollups, HeapBudget budget) {
    EncodedSegment segment =
        encode(schema, RowBatch.sortColumnsOf(schema), blocks, rollups, budget);
    SegmentSummary summary = segment.summary();
    if (!schema.segmentGranularity().bucketOf(summary.minTime()).contains(summary.maxTime())) {
      throw new IllegalArgumentException(
          "Times %d and %d are in different buckets"
              .formatted(summary.minTime(), summary.maxTime()));
    }
    return segment;
  }

  private static EncodedSegment encode(
      TableSchema schema,
      int[] sortColumns,
      List<? extends Block> blocks,
      boolean rollups,
      HeapBudget budget) {
    SegmentWriter writer;
    SegmentSummary summary;
    try (HeapBudget sorting = budget.scope()) {
      SortedRows rows =
          new SortedRows(
              schema.types(), sortColumns, withoutDroppedValues(schema, blocks), sorting);
      writer = new SegmentWriter(schema, rows.rows(), budget);
      summary = writer.writeRaw(rows, sortColumns);
      rows = null; // The interpreter would hold on to it.
    }
    int tail = writer.writeRollups(rollups && summary.rows() >= RollupChooser.MIN_ROWS);
    byte[] bytes = writer.finish();
    return new EncodedSegment(bytes, summary.withRanges(summary.cells(), bytes.length - tail));
  }

  private static List<? extends Block> withoutDroppedValues(
      TableSchema schema, List<? extends Block> blocks) {
    int[] dropped = schema.droppedIds();
    return dropped.length == 0
        ? blocks
        : blocks.stream().map(each -> BlockView.of(each, schema.types()).emptied(dropped)).toList();
  }

  private SegmentSummary writeRaw(SortedRows rows, int[] sortColumns) {
    file.addInt(Segment.MAGIC);
    file.addInt(Segment.VERSION);
    KeySpread spread = writeHead(rows, sortColumns[0]);
    contents.addInts(IntStream.of(sortColumns).boxed().toList());
    contents.addInt(rows.width());
    // Side by side with the key directory, so that one request finds a key's rows in all columns.
    int[] pageTables = new int[rows.width()];
    Arrays.setAll(pageTables, _ -> ColumnWriter.reservePageTable(rows.rows(), file));
    List<ColumnWriter> columns = new ArrayList<>();
    long[] sums = new long[rows.width()];
    long[] carries = new long[rows.width()];
    for (int index = 0; index < rows.width(); index++) {
      JoinedColumn column = rows.column(index);
      ColumnWriter writer = new ColumnWriter(rows.rows(), pageTables[index], file);
      rows.read(column, writer::add);
      writer.finish(column, contents);
      rows.release(index);
      columns.add(writer);
      boolean summed = column.type() == ColumnType.LONG || column.type() == ColumnType.TIMESTAMP;
      sums[index] = summed ? writer.sum() : 0;
      carries[index] = column.type() == ColumnType.LONG ? writer.carry() : 0;
    }
    return new SegmentSummary(
            rows.rows(),
            columns.getFirst().min(),
            columns.getFirst().max(),
            schema.keyColumn(),
            spread.slots(),
            SegmentSummary.layoutOf(schema),
            columns.stream().mapToLong(ColumnWriter::nonNulls).toArray(),
            sums)
        .withCarries(carries)
        .withRanges(spread.cells(), 0);
  }

  /** Writes the row count and the key directory. */
  private KeySpread writeHead(SortedRows rows, int firstSortColumn) {
    KeySpread spread = new KeySpread();
    try (HeapBudget listing = budget.scope()) {
      KeyList keys = new KeyList(rows.rows(), false, listing);
      if (schema.keyColumn() >= 0) {
        JoinedColumn key = rows.column(schema.keyColumn());
        rows.read(
            key,
            chunk -> {
              keys.add(chunk);
              spread.add(key, chunk);
            });
      }
      StoredBlock.writeHead(rows.rows(), firstSortColumn, keys, file, contents);
    }
    return spread;
  }

  /** Returns where the tail of the file starts. */
  private int writeRollups(boolean wanted) {
    List<WrittenRollup> written = new ArrayList<>();
    if (wanted) {
      SegmentBytes rawContents = contents.view();
      Set<Integer> favoured = declaredMeasures();
      RollupChooser.choose(
          schema,
          // Opened anew for each rollup, since writing one may move the file.
          () -> new RawBlock(new Cursor(file.view(), rawContents)),
          budget,
          rollup -> {
            ByteSink entry = new ByteSink(BYTES_PER_COLUMN);
            int offset = file.size();
            RollupWriter.write(rollup, favoured, false, file, entry, budget);
            written.add(new WrittenRollup(rollup.rows(), offset, entry));
          });
    }
    written.sort(Comparator.comparingInt(WrittenRollup::rows));
    contents.addInt(written.size());
    written.forEach(rollup -> contents.add(rollup.contents().toArray()));
    return written.stream()
        .mapToInt(WrittenRollup::offset)
        .filter(offset -> file.size() - offset <= TAIL_ROLLUP_BYTES)
        .min()
        .orElse(file.size());
  }

  private Set<Integer> declaredMeasures() {
    return schema.projections().stream()
        .flatMap(projection -> projection.measures().stream())
        .map(schema::indexOf)
        .collect(Collectors.toSet());
  }

  private byte[] finish() {
    int contentsOffset = file.add(contents.toArray());
    Trailer.reserve(file, contentsOffset);
    byte[] bytes = file.toArray();
    Segment.seal(bytes);
    return bytes;
  }
}
