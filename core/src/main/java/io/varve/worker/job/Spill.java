package io.varve.worker.job;

import io.varve.base.Interval;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.kernel.Repeater;
import io.varve.query.function.Functions;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare.Op;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.Division;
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
import io.varve.worker.rewrite.InputSplit;
import io.varve.worker.rewrite.Inputs;
import io.varve.worker.rewrite.Rewriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Rows in the scratch folder, partitioned by a hash of a query's groups. Each file is a segment
 * that is clustered by one more column, the partition, so a range of partitions is one slice of
 * each. Columns that the query does not read are left null.
 *
 * <p>The rows have passed the query's filter, so UNNEST has repeated them. Each copy keeps its
 * positions in further columns, and {@link #rest} reads those in place of repeating it again.
 */
final class Spill {
  private static final int PARTITIONS = 1 << 16;

  /** No table can have a column of this name. */
  private static final Column PARTITION = new Column(" partition", ColumnType.LONG);

  private static final Expr TIME = new Expr.ColumnRef(0, ColumnType.TIMESTAMP);

  /** The partitions from one number up to, but not including, another. */
  record Range(int from, int to) {
    static final Range ALL = new Range(0, PARTITIONS);

    int size() {
      return to - from;
    }

    List<Range> parts(long wanted) {
      long count = Math.clamp(wanted, 1, size());
      return LongStream.range(0, count)
          .mapToObj(i ->
              new Range(from + (int) (i * size() / count), from + (int) ((i + 1) * size() / count)))
          .toList();
    }
  }

  private final WorkerContext context;
  private final TaskBuffers buffers;
  private final TableSchema source;
  private final TableSchema schema;
  private final List<ColumnType> types;
  private final int width;
  private final CompiledSelect rest;
  private final Range kept;
  private final Limits limits;
  private final RowMapping withKeys;
  private final BitSet read;
  private final List<Segment> files = new CopyOnWriteArrayList<>();
  private final AtomicLongArray sizes = new AtomicLongArray(PARTITIONS);

  /** Keeps the rows that pass a stage's filter, and lie in some times and some partitions. */
  Spill(
      WorkerContext context,
      TableSchema source,
      PlannedQuery query,
      Interval times,
      Range kept,
      Limits limits) {
    this.context = context;
    this.source = source;
    this.kept = kept;
    this.limits = limits;
    buffers = new TaskBuffers(context);
    Select grouping = query.stages().getFirst();
    List<Expr> positions = Repeater.positionsIn(grouping.filter());
    List<Column> columns = new ArrayList<>(source.columns());
    positions.forEach(_ -> columns.add(new Column(" position" + columns.size(), ColumnType.LONG)));
    types = columns.stream().map(Column::type).toList();
    width = columns.size();
    columns.add(PARTITION);
    schema =
        new TableSchema(
            source.time(),
            columns,
            source.segmentGranularity(),
            List.of(PARTITION.name()),
            List.of(),
            null);
    withKeys =
        new RowMapping(
            withKeys(grouping, PartitionedSource.keysOf(query), times),
            source.types(),
            query.params());
    Select after =
        Stages.mapInput(Stages.withFilter(grouping, null), expr -> stored(expr, positions));
    rest = CompiledSelect.compile(after, types, Functions.LIBRARY);
    read = Stages.columnsRead(after);
    read.or(Exprs.columnsOf(TIME));
  }

  private Expr stored(Expr expr, List<Expr> positions) {
    int index = Repeater.indexAmong(positions, expr);
    return index < 0
        ? Exprs.mapChildren(expr, child -> stored(child, positions))
        : new Expr.ColumnRef(source.columns().size() + index, ColumnType.LONG);
  }

  /** What is left of the query's first stage, for the rows that {@link #read} gives. */
  CompiledSelect rest() {
    return rest;
  }

  /** The source's columns, followed by the positions and the keys. */
  private Select withKeys(Select grouping, List<Expr> keys, Interval times) {
    List<Expr> outputs = new ArrayList<>();
    source.types().forEach(type -> outputs.add(new Expr.ColumnRef(outputs.size(), type)));
    outputs.addAll(Repeater.positionsIn(grouping.filter()));
    outputs.addAll(keys);
    List<Expr> terms = new ArrayList<>();
    terms.add(new Expr.Compare(Op.GE, TIME, new Expr.Literal(Value.ofTimestamp(times.start()))));
    terms.add(new Expr.Compare(Op.LT, TIME, new Expr.Literal(Value.ofTimestamp(times.end()))));
    Optional.ofNullable(grouping.filter()).ifPresent(terms::add);
    return new Select(
        new Expr.And(terms), List.of(), List.of(), null, outputs, List.of(), 0, Select.NO_LIMIT);
  }

  /** Takes a piece's rows, on every thread. */
  CompletableFuture<?> add(InputSplit piece, Inputs fetched, TaskBuffers inputs) {
    Division division = new Division(piece.slots(), 1);
    int rows = context.capacity().outputRows(source);
    return new Rewriter(context, context.jobs(), source, rows, (parts, _) -> write(parts))
        .rewrite(
            piece.buckets().stream()
                .map(bucket ->
                    new Rewriter.Input(bucket.stream().map(fetched::get).toList(), division))
                .toList(),
            inputs,
            CompletableFuture::completedFuture);
  }

  private void write(List<BlockView> parts) {
    Writer writer = new Writer();
    withKeys.run(parts, limits, (rows, _) -> writer.add(rows));
    writer.flush();
  }

  /** Takes rows of one bucket, on one thread. */
  private final class Writer {
    private final Capacity capacity = context.capacity();
    private final List<RowBatch> held = new ArrayList<>();
    private long heldBytes;

    /** Copies them, since the sort would otherwise pick single values from all over the inputs. */
    void add(BlockView rows) {
      long[] partitions = partitionsOf(rows);
      int[] wanted = new int[partitions.length];
      int count = 0;
      for (int row = 0; row < partitions.length; row++) {
        long partition = partitions[row];
        wanted[count] = row;
        partitions[count] = partition;
        count += kept.from() <= partition && partition < kept.to() ? 1 : 0;
      }
      if (count == 0) {
        return;
      }
      Vector partition = Vector.of(ColumnType.LONG, Arrays.copyOf(partitions, count));
      RowBatch copy =
          RowBatch.concat(
              List.of(
                  readColumns(rows.take(Arrays.copyOf(wanted, count)))
                      .beside(RowBatch.of(count, List.of(partition)))));
      held.add(copy);
      heldBytes += copy.heapBytes();
      if (heldBytes > capacity.heldBytes()) {
        flush();
      }
    }

    private BlockView readColumns(BlockView rows) {
      BlockView nulls = BlockView.of(RowBatch.of(rows.rows(), List.of()), types);
      return rows.beside(nulls)
          .project(
              IntStream.range(0, width).map(i -> read.get(i) ? i : rows.width() + i).toArray());
    }

    void flush() {
      if (!held.isEmpty()) {
        SegmentWriter.writeWithoutRollups(
            schema,
            held,
            capacity.bytesPerThread() - capacity.heldBytes(),
            written -> keep(buffers.keep(written.bytes())));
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
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = Math.floorMod(hashes[row], PARTITIONS);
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

  /** Its partitions, in ranges of at most so many rows unless one partition has more. */
  List<Range> ranges(long rows) {
    return BinPacking.of(IntStream.range(kept.from(), kept.to()).boxed().toList(), sizes::get, rows)
        .stream()
        .map(each -> new Range(each.getFirst(), each.getLast() + 1))
        .toList();
  }

  long rowsOf(Range range) {
    return IntStream.range(range.from(), range.to()).mapToLong(sizes::get).sum();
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
    buffers.close();
  }
}
