package io.varve.query.rows;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.Limits;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins one side, which it holds, with the other, which comes in batches. The first columns of both
 * are their keys. A joined row has the other columns of the left one, and then those of the right.
 * One thread may use it.
 */
public final class HashJoin {
  /** So many pairs are tested or handed on at once. */
  private static final int STEP_ROWS = 1 << 14;

  /**
   * What a join gives.
   *
   * @param order for {@link Match#NEAREST}, how the left column after the keys must compare with
   *     the right one
   * @param keepsLeft whether a left row that has no match is joined with nulls
   * @param keepsPairs false to give only the rows that have no match
   */
  public record Shape(
      List<ColumnType> left,
      List<ColumnType> right,
      int keys,
      Match match,
      Expr.Compare.Op order,
      boolean keepsLeft,
      boolean keepsRight,
      boolean keepsPairs) {
    public List<ColumnType> columns() {
      return Stream.concat(left.stream().skip(keys), right.stream().skip(keys)).toList();
    }

    public Shape keeping(boolean lefts, boolean rights, boolean pairs) {
      return new Shape(left, right, keys, match, order, lefts, rights, pairs);
    }

    /** About what a join needs for each row that it holds, besides that row. */
    public long bytesBeside(boolean holdsLeft) {
      if (match != Match.NEAREST) {
        return KeyIndex.BYTES_A_ROW;
      }
      return Nearest.BYTES_A_ROW + (holdsLeft ? Long.BYTES * (1L + right.size()) : 0);
    }
  }

  private final Shape shape;
  private final RowBatch held;
  private final boolean holdsLeft;
  private final @Nullable UnaryOperator<RowBatch> condition;
  private final Limits limits;
  private final Consumer<RowBatch> out;
  private final Consumer<RowBatch> strategy;
  private final @Nullable NearestCandidates candidates;
  private final boolean[] heldMatched;

  /** The batch that is being joined, and its pairs that have not been handed on. */
  private RowBatch streamed;

  private boolean[] streamedMatched = {};
  private final IntArrayList heldRows = new IntArrayList();
  private final IntArrayList streamedRows = new IntArrayList();

  /** {@code condition}, if any, takes joined rows and gives one column: whether each is a match. */
  public HashJoin(
      Shape shape,
      RowBatch held,
      boolean holdsLeft,
      @Nullable UnaryOperator<RowBatch> condition,
      Limits limits,
      Consumer<RowBatch> out) {
    this.shape = shape;
    this.held = held;
    this.holdsLeft = holdsLeft;
    this.condition = condition;
    this.limits = limits;
    this.out = out;
    streamed = RowBatch.empty(holdsLeft ? shape.right : shape.left);
    heldMatched = new boolean[held.rows()];
    boolean nearest = shape.match == Match.NEAREST;
    candidates =
        nearest && holdsLeft
            ? new NearestCandidates(held, shape.right, shape.keys, shape.order, limits)
            : null;
    if (candidates != null) {
      strategy = candidates::add;
    } else if (nearest) {
      Nearest index = new Nearest(held, shape.keys, shape.order);
      strategy = rows -> pair(rows, index.findAll(rows), _ -> KeyIndex.NONE);
    } else {
      KeyIndex index = new KeyIndex(held, shape.keys);
      strategy = rows -> pair(rows, index.findAll(rows), index::next);
    }
  }

  /** Joins two batches into one, within the limits on a result. */
  public static RowBatch of(
      Shape shape,
      RowBatch left,
      RowBatch right,
      @Nullable UnaryOperator<RowBatch> condition,
      Limits limits) {
    if (shape.match == Match.ALL) {
      requireFewPairs(left, right, shape.keys, limits);
    }
    List<RowBatch> pieces = new ArrayList<>(List.of(RowBatch.empty(shape.columns())));
    long[] rows = {0};
    Consumer<RowBatch> keep =
        piece -> {
          rows[0] += piece.rows();
          Batches.checkSize(rows[0], piece.width(), limits);
          limits.memory().hold((long) piece.rows() * piece.width() * Long.BYTES);
          pieces.add(piece);
        };
    HashJoin join = new HashJoin(shape, right, false, condition, limits, keep);
    join.add(left);
    join.finish();
    return pieces.size() == 2 ? pieces.getLast() : RowBatch.concat(pieces);
  }

  private static void requireFewPairs(RowBatch left, RowBatch right, int keys, Limits limits) {
    KeyIndex index = new KeyIndex(right, keys);
    long pairs = 0;
    for (int first : index.findAll(left)) {
      for (int row = first; row != KeyIndex.NONE; row = index.next(row)) {
        pairs++;
      }
      if (pairs > limits.maxRows()) {
        throw new VarveException(
            ErrorCode.TOO_LARGE,
            "A join gives more than "
                + limits.maxRows()
                + " rows: join ON columns that are unique in the smaller table, or narrow the filter");
      }
    }
  }

  /** Takes rows of the side that it does not hold. */
  public void add(RowBatch rows) {
    strategy.accept(rows);
  }

  /** Hands on the rows that could only be known at the end. */
  public void finish() {
    if (candidates != null) {
      new HashJoin(shape, candidates.rows(), false, condition, limits, out).add(held);
    } else if (holdsLeft ? shape.keepsLeft : shape.keepsRight) {
      addUnmatched(heldMatched, heldRows, streamedRows);
    }
  }

  private void pair(RowBatch rows, int[] firsts, IntUnaryOperator next) {
    streamed = rows;
    streamedMatched = new boolean[firsts.length];
    for (int row = 0; row < firsts.length; row++) {
      if (firsts[row] == KeyIndex.NONE) {
        continue;
      }
      if (shape.match == Match.ANY) {
        pairUntilMatched(row, firsts[row], next);
        continue;
      }
      for (int match = firsts[row]; match != KeyIndex.NONE; match = next.applyAsInt(match)) {
        addPair(match, row);
      }
    }
    testPairs();
    if (holdsLeft ? shape.keepsRight : shape.keepsLeft) {
      addUnmatched(streamedMatched, streamedRows, heldRows);
    }
  }

  /** Pairs are tested many at once, so some that need no test are made all the same. */
  private void pairUntilMatched(int row, int first, IntUnaryOperator next) {
    if (condition == null && hasMatch(first, row)) {
      return; // An earlier row was a match for all that have this key.
    }
    for (int match = first; match != KeyIndex.NONE; match = next.applyAsInt(match)) {
      if (!hasMatch(match, row)) {
        addPair(match, row);
      }
      if (!holdsLeft && (condition == null || hasMatch(match, row))) {
        return;
      }
    }
    limits.checkWanted();
  }

  private void addPair(int heldRow, int streamedRow) {
    heldRows.add(heldRow);
    streamedRows.add(streamedRow);
    if (heldRows.size() == STEP_ROWS) {
      testPairs();
    }
  }

  /** Whether the left one of two rows has a match already. */
  private boolean hasMatch(int heldRow, int streamedRow) {
    return holdsLeft ? heldMatched[heldRow] : streamedMatched[streamedRow];
  }

  private void testPairs() {
    limits.checkWanted();
    long[] passes =
        condition == null || heldRows.isEmpty() ? null : condition.apply(rows()).column(0).values();
    int kept = 0;
    for (int pair = 0; pair < heldRows.size(); pair++) {
      int heldRow = heldRows.getInt(pair);
      int streamedRow = streamedRows.getInt(pair);
      if ((passes == null || passes[pair] != 0)
          && !(shape.match == Match.ANY && hasMatch(heldRow, streamedRow))) {
        heldMatched[heldRow] = true;
        streamedMatched[streamedRow] = true;
        heldRows.set(kept, heldRow);
        streamedRows.set(kept++, streamedRow);
      }
    }
    heldRows.size(shape.keepsPairs ? kept : 0);
    streamedRows.size(heldRows.size());
    handOn();
  }

  private void addUnmatched(boolean[] matched, IntArrayList side, IntArrayList other) {
    for (int row = 0; row < matched.length; row++) {
      if (!matched[row]) {
        side.add(row);
        other.add(KeyIndex.NONE);
        if (side.size() == STEP_ROWS) {
          handOn();
        }
      }
    }
    handOn();
  }

  private void handOn() {
    if (!heldRows.isEmpty()) {
      out.accept(rows());
      heldRows.clear();
      streamedRows.clear();
    }
  }

  private RowBatch rows() {
    List<Vector> ofHeld = picked(held, heldRows.toIntArray());
    List<Vector> ofStreamed = picked(streamed, streamedRows.toIntArray());
    List<Vector> columns = new ArrayList<>(holdsLeft ? ofHeld : ofStreamed);
    columns.addAll(holdsLeft ? ofStreamed : ofHeld);
    return RowBatch.of(heldRows.size(), columns);
  }

  private List<Vector> picked(RowBatch side, int[] rows) {
    return Batches.columns(side, shape.keys, side.width()).stream()
        .map(column -> Batches.picked(column, rows))
        .toList();
  }
}
