package io.varve.query.rows;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Joins two batches whose first columns are their keys. A joined row has the other columns of the
 * left one, and then those of the right.
 *
 * @param keepsLeft whether a left row that has no match is joined with nulls
 */
public record HashJoin(
    RowBatch left, RowBatch right, int keys, boolean keepsLeft, boolean keepsRight, Limits limits) {
  /**
   * {@code condition}, if any, takes the joined rows and gives one column: whether each is a match.
   */
  public RowBatch run(@Nullable UnaryOperator<RowBatch> condition) {
    Pairs pairs = withEqualKeys();
    if (condition != null) {
      pairs = pairs.where(condition.apply(rows(pairs)).column(0));
    }
    if (keepsLeft) {
      addUnmatched(pairs.lefts, pairs.rights, left.rows());
    }
    if (keepsRight) {
      addUnmatched(pairs.rights, pairs.lefts, right.rows());
    }
    return rows(pairs);
  }

  private record Pairs(IntArrayList lefts, IntArrayList rights) {
    Pairs() {
      this(new IntArrayList(), new IntArrayList());
    }

    Pairs where(Vector matches) {
      Pairs kept = new Pairs();
      for (int i = 0; i < lefts.size(); i++) {
        if (matches.values()[i] != 0) {
          kept.lefts.add(lefts.getInt(i));
          kept.rights.add(rights.getInt(i));
        }
      }
      return kept;
    }
  }

  private Pairs withEqualKeys() {
    KeyIndex index = new KeyIndex(right, keys);
    Pairs pairs = new Pairs();
    for (int row = 0; row < left.rows(); row++) {
      for (int match = index.find(left, row); match != KeyIndex.NONE; match = index.next(match)) {
        pairs.lefts.add(row);
        pairs.rights.add(match);
      }
      if (pairs.lefts.size() > limits.maxRows()) {
        throw new VarveException(
            ErrorCode.TOO_LARGE,
            "A join gives more than "
                + limits.maxRows()
                + " rows: join ON columns that are unique in the smaller table, or narrow the filter");
      }
    }
    return pairs;
  }

  private static void addUnmatched(IntArrayList side, IntArrayList other, int rows) {
    BitSet matched = new BitSet(rows);
    side.intStream().filter(row -> row != KeyIndex.NONE).forEach(matched::set);
    for (int row = matched.nextClearBit(0); row < rows; row = matched.nextClearBit(row + 1)) {
      side.add(row);
      other.add(KeyIndex.NONE);
    }
  }

  private RowBatch rows(Pairs pairs) {
    int width = left.width() + right.width() - 2 * keys;
    Batches.checkSize(pairs.lefts.size(), width, limits);
    limits.memory().hold((long) pairs.lefts.size() * width * Long.BYTES);
    List<Vector> columns = new ArrayList<>();
    int[] lefts = pairs.lefts.toIntArray();
    int[] rights = pairs.rights.toIntArray();
    Batches.columns(left, keys, left.width())
        .forEach(column -> columns.add(Batches.picked(column, lefts)));
    Batches.columns(right, keys, right.width())
        .forEach(column -> columns.add(Batches.picked(column, rights)));
    return RowBatch.of(lefts.length, columns);
  }
}
