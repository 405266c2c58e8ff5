package io.varve.query.exec.rows;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Batch;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Kernel;
import io.varve.query.exec.kernel.Workspace;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.SortKey;
import io.varve.schema.ColumnType;
import io.varve.segment.column.Dictionary;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a stage's outputs, with its sort keys beside them. It holds at most about twice the rows
 * that OFFSET and LIMIT can reach. Rows that tie on every sort key are ordered by their outputs, so
 * the answer doesn't depend on the order in which they arrived.
 */
public final class RowCollector {
  private static final int COMPARISONS_BETWEEN_CHECKS = 1 << 16;

  /** A text cell takes up to 80 bytes beside its string, so this is 10 MiB. */
  private static final int STREAMED_CELLS_AT_ONCE = 1 << 17;

  private final Select select;
  private final @Nullable Runnable mayDrain;
  private final Runnable checkpoint;
  private final Workspace workspace;

  /** The outputs, then the sort keys that are not among them. */
  private final List<Expr> exprs;

  private final List<RowColumn> columns = new ArrayList<>();
  private final @Nullable Cutoff cutoff;

  /** The most rows that it adds between two chances to drain. */
  private final int step;

  private long toSkip;
  private long wanted;
  private int size;
  private int comparisons;
  private boolean sorted = true;

  /** If the rows up to this one are sorted and fill the limit, it is the one to beat. Else -1. */
  private int lastWinner = -1;

  /**
   * A long sort runs {@code checkpoint} now and then, which may stop it by throwing.
   *
   * @param mayDrain for rows that are streamed: it runs within a wide batch
   */
  public RowCollector(
      Select select, Workspace workspace, Runnable checkpoint, @Nullable Runnable mayDrain) {
    this.mayDrain = mayDrain;
    this.checkpoint = checkpoint;
    this.select = select;
    this.workspace = workspace;
    exprs = new ArrayList<>(select.outputs());
    for (SortKey key : select.order()) {
      if (!exprs.contains(key.expr())) {
        exprs.add(key.expr());
      }
    }
    for (Expr expr : exprs) {
      columns.add(new RowColumn(expr.type(), workspace.strings(), workspace.meter()));
    }
    long texts =
        mayDrain == null
            ? 0
            : exprs.stream().filter(expr -> expr.type() == ColumnType.STRING).count();
    step = (int) Math.ceilDiv(STREAMED_CELLS_AT_ONCE, Math.max(1, texts));
    toSkip = select.offset();
    wanted = select.limit() == 0 ? 0 : toSkip + Math.min(select.limit(), Long.MAX_VALUE - toSkip);
    cutoff =
        ordered() && wanted > 0 && wanted < Integer.MAX_VALUE
            ? new Cutoff(
                select.order().getFirst(),
                wanted,
                workspace.strings(),
                workspace.scratch().cells().values)
            : null;
  }

  public boolean ordered() {
    return !select.order().isEmpty();
  }

  /** Returns what adds so many rows of a batch. */
  public IntConsumer feed(Batch batch) {
    return feed(batch, _ -> {});
  }

  /**
   * The same, for a batch that is ready only for the first sort key. {@code complete} is then told
   * how many rows are still in the running, which are at the batch's front.
   */
  public IntConsumer feed(Batch batch, IntConsumer complete) {
    List<Kernel> kernels = batch.kernels().buildAll(exprs);
    if (cutoff == null) {
      return rows -> {
        int count = ordered() ? rows : Math.clamp(wanted - size, 0, rows);
        complete.accept(count);
        append(kernels, count);
      };
    }
    Cutoff cut = cutoff;
    Kernel firstKey = kernels.get(exprs.indexOf(select.order().getFirst().expr()));
    int[] selected = workspace.scratch().ints();
    return rows -> {
      int count = cut.select(firstKey.evaluate(rows, null), rows, selected);
      complete.accept(batch.retain(selected, count, rows));
      append(kernels, count);
    };
  }

  private void append(List<Kernel> kernels, int rows) {

    Cells[] cells = new Cells[columns.size()];
    for (int from = 0; from < rows; from += step) {
      if (from > 0 && mayDrain != null) {
        mayDrain.run();
      }
      int count = Math.min(step, rows - from);
      for (int i = 0; i < cells.length; i++) {
        cells[i] = from == 0 ? kernels.get(i).evaluate(rows, null) : cells[i];
        RowColumn column = columns.get(i);
        long before = column.bytes();
        column.append(cells[i], from, count);
        workspace.meter().grew(column.bytes() - before);
      }
      added(count);
    }
  }

  private void added(int rows) {
    size += rows;
    sorted = !ordered();
    if ((size - Cells.CAPACITY) / 2 > wanted
        || (size / 2 > wanted && bytes() > Dictionary.BYTES_AT_ONCE)) {
      trim();
    }
  }

  /** Whether no further row could change the result. */
  public boolean full() {
    return wanted == 0 || (!ordered() && size >= wanted);
  }

  /** If the first sort key is a long: the least value that a further row could use. */
  public long lowestUseful() {
    return cutoff == null ? Long.MIN_VALUE : cutoff.lowest();
  }

  public long highestUseful() {
    return cutoff == null ? Long.MAX_VALUE : cutoff.highest();
  }

  /**
   * If the first sort key is a string: one that no further row may sort after, once that is known.
   */
  public @Nullable String lastUsefulText() {
    return lastWinner < 0 || !ordered()
        ? null
        : columns.get(exprs.indexOf(select.order().getFirst().expr())).text(lastWinner);
  }

  /** How many rows the result would have now. */
  public long resultRows() {
    return Math.max(0, Math.min(size, wanted) - toSkip);
  }

  public int heldRows() {
    return size;
  }

  public long bytes() {
    long bytes = 0;
    for (RowColumn column : columns) {
      bytes += column.bytes();
    }
    return bytes;
  }

  /** Sorts the rows, and drops those beyond the limit. */
  private void trim() {
    if (sorted && size <= wanted) {
      return;
    }
    int[] order = new int[size];
    Arrays.setAll(order, row -> row);
    if (!sorted) {
      IntComparator comparator = comparator();
      size = lastWinner < 0 ? size : contenders(order, comparator);
      IntArrays.mergeSort(order, 0, size, comparator);
    }
    size = (int) Math.min(size, wanted);
    lastWinner = size == wanted ? size - 1 : -1;
    int[] kept = Arrays.copyOf(order, size);
    for (RowColumn column : columns) {
      column.retain(kept);
    }
    sorted = true;
  }

  /** Lists the winners so far and the rows that beat the last of them, and returns their count. */
  private int contenders(int[] order, IntComparator comparator) {
    int count = lastWinner + 1;
    for (int row = count; row < size; row++) {
      if (comparator.compare(row, lastWinner) < 0) {
        order[count++] = row;
      }
    }
    return count;
  }

  private IntComparator comparator() {
    List<IntComparator> terms = new ArrayList<>();
    for (SortKey key : select.order()) {
      terms.add(columns.get(exprs.indexOf(key.expr())).comparator(key));
    }
    for (int i = 0; i < select.outputs().size(); i++) {
      terms.add(columns.get(i).comparator(SortKey.of(exprs.get(i), false)));
    }
    IntComparator[] all = terms.toArray(IntComparator[]::new);
    return (a, b) -> {
      if (++comparisons % COMPARISONS_BETWEEN_CHECKS == 0) {
        checkpoint.run();
      }
      int result = 0;
      for (int i = 0; result == 0 && i < all.length; i++) {
        result = all[i].compare(a, b);
      }
      return result;
    };
  }

  /** Writes the rows that could be in the result, for {@link #merge}. */
  public void write(ByteBuf out) {
    if (size > wanted) {
      trim();
    }
    slice(columns.size(), 0).write(out);
  }

  public void merge(ByteBuf in) {
    RowBatch rows = RowBatch.read(in);
    for (int i = 0; i < columns.size(); i++) {
      columns.get(i).append(rows.column(i));
    }
    added(rows.rows());
  }

  /** Hands over the result's rows so far. Unordered, later rows continue where these end. */
  public RowBatch drain() {
    trim();
    int skipped = (int) Math.min(toSkip, size);
    RowBatch rows = slice(select.outputs().size(), skipped);
    toSkip -= skipped;
    wanted -= size;
    size = 0;
    lastWinner = -1;
    columns.forEach(RowColumn::clear);
    return rows;
  }

  private RowBatch slice(int width, int from) {
    List<Vector> vectors = new ArrayList<>(width);
    for (RowColumn column : columns.subList(0, width)) {
      vectors.add(column.slice(from, size));
    }
    return RowBatch.of(size - from, vectors);
  }
}
