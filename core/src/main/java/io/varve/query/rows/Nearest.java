package io.varve.query.rows;

import io.varve.query.exec.kernel.Doubles;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowRange;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds, among the rows of a batch that have some keys, the one whose value is nearest to another
 * on one side of it. Every batch here has its keys first, and then that value.
 */
public final class Nearest {
  /** What a row takes here, with its index. */
  static final int BYTES_A_ROW = KeyIndex.BYTES_A_ROW + 20;

  private final RowBatch rows;
  private final int keys;
  private final Expr.Compare.Op op;
  private final KeyIndex index;

  /**
   * The rows that can be found, and their {@link #rank ranks}. Those of a key lie together, and
   * ascend.
   */
  private final int[] sorted;

  private final long[] ranks;

  /** For the first row of each key, where that key's rows lie in those. */
  private final long[] ranges;

  /** {@code op} is how a value must compare with that of the row which it finds. */
  public Nearest(RowBatch rows, int keys, Expr.Compare.Op op) {
    this.rows = rows;
    this.keys = keys;
    this.op = op;
    index = new KeyIndex(rows, keys);
    Vector values = rows.column(keys);
    long[] own = new long[rows.rows()];
    Arrays.setAll(own, row -> rank(values, row, op));
    IntComparator order =
        (one, other) ->
            own[one] != own[other] ? Long.compare(own[one], own[other]) : compareTied(one, other);
    int[] repeats = index.repeats();
    int[] all = new int[rows.rows()];
    ranges = new long[rows.rows()];
    int size = 0;
    for (int first = 0; first < all.length; first++) {
      if (repeats[first] > 0) {
        continue;
      }
      int from = size;
      for (int row = first; row != KeyIndex.NONE; row = index.next(row)) {
        if (!values.isNull(row) && !(isStrict() && own[row] == Long.MAX_VALUE)) {
          all[size++] = row;
        }
      }
      IntArrays.quickSort(all, from, size, order);
      int end = size;
      size = from;
      for (int i = from; i < end; i++) {
        if (i + 1 == end || own[all[i]] != own[all[i + 1]]) {
          all[size++] = all[i];
        }
      }
      ranges[first] = RowRange.of(from, size);
    }
    sorted = Arrays.copyOf(all, size);
    ranks = Vector.take(own, sorted);
    if (isStrict()) {
      Arrays.setAll(ranks, i -> ranks[i] + 1);
    }
  }

  /** Whether a value finds a row whose own is less. */
  public static boolean looksBack(Expr.Compare.Op op) {
    return op == Expr.Compare.Op.GE || op == Expr.Compare.Op.GT;
  }

  private boolean isStrict() {
    return op == Expr.Compare.Op.GT || op == Expr.Compare.Op.LT;
  }

  /** A value as a long that ascends in the direction from which values are sought. */
  static long rank(Vector values, int row, Expr.Compare.Op op) {
    long bits = values.values()[row];
    long ordinal = values.type() == ColumnType.DOUBLE ? Doubles.toOrdered(bits) : bits;
    return looksBack(op) ? ordinal : ~ordinal;
  }

  private int compareTied(int one, int other) {
    int order = 0;
    for (int column = keys + 1; order == 0 && column < rows.width(); column++) {
      Vector values = rows.column(column);
      long first = values.values()[one];
      long second = values.values()[other];
      if (values.isNull(one) || values.isNull(other)) {
        order = Boolean.compare(values.isNull(other), values.isNull(one));
      } else if (values.type() == ColumnType.STRING) {
        order =
            values.dictionary().get((int) first).compareTo(values.dictionary().get((int) second));
      } else if (values.type() == ColumnType.DOUBLE) {
        order = Double.compare(Double.longBitsToDouble(first), Double.longBitsToDouble(second));
      } else {
        order = Long.compare(first, second);
      }
    }
    return order;
  }

  /** For each row of another batch, the row that it finds, or {@link KeyIndex#NONE}. */
  int[] findAll(RowBatch other) {
    int[] found = index.findAll(other);
    Vector values = other.column(keys);

    for (int row = 0; row < found.length; row++) {
      if (found[row] != KeyIndex.NONE) {
        long range = ranges[found[row]];
        int at =
            Arrays.binarySearch(
                ranks, RowRange.from(range), RowRange.to(range), rank(values, row, op));
        int last = at >= 0 ? at : -at - 2;
        found[row] =
            values.isNull(row) || last < RowRange.from(range) ? KeyIndex.NONE : sorted[last];
      }
    }
    return found;
  }

  /**
   * The rows that can be found, in order. In place of its value, each has the least that finds it.
   * Unless values {@link #looksBack look back}, that is for values whose bits are all flipped.
   */
  public RowBatch withStarts() {
    List<Vector> columns = new ArrayList<>(Batches.columns(rows.take(sorted), 0, rows.width()));
    columns.set(keys, Vector.of(ColumnType.LONG, ranks));
    return RowBatch.of(sorted.length, columns);
  }
}
