package io.varve.query.rows;

import io.varve.query.exec.Limits;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps, of any number of right rows, those that may be nearest to one of some left rows. Each
 * right row competes only for the left row that is nearest to it, so about one is kept for each.
 */
final class NearestCandidates {
  private final RowBatch left;
  private final int keys;
  private final Expr.Compare.Op op;
  private final Limits limits;
  private final Nearest rivals;

  /** For each left row, the rank of the best row that has competed for it. */
  private final long[] best;

  private final List<RowBatch> kept = new ArrayList<>();
  private long keptBytes;
  private long bytesAfterSifting;

  /** It holds up to about the limit's bytes of right rows. */
  NearestCandidates(
      RowBatch left, List<ColumnType> right, int keys, Expr.Compare.Op op, Limits limits) {
    this.left = left;
    this.keys = keys;
    this.op = op;
    this.limits = limits;
    rivals = new Nearest(left, keys, op.mirrored());
    best = new long[left.rows()];
    Arrays.fill(best, Long.MIN_VALUE);
    kept.add(RowBatch.empty(right));
  }

  void add(RowBatch right) {
    int[] found = rivals.findAll(right);
    Vector values = right.column(keys);
    int count = 0;
    for (int row = 0; row < found.length; row++) {
      int rival = found[row];
      if (rival != KeyIndex.NONE && Nearest.rank(values, row, op) >= best[rival]) {
        best[rival] = Nearest.rank(values, row, op);
        found[count++] = row;
      }
    }
    if (count == 0) {
      return;
    }
    kept.add(Batches.copied(right, Arrays.copyOf(found, count)));
    keptBytes += kept.getLast().heapBytes();
    if (keptBytes > Math.max(limits.maxBytes() / 4, 2 * bytesAfterSifting)) {
      RowBatch all = rows();
      int[] winners = new Nearest(all, keys, op).findAll(left);
      kept.clear();
      kept.add(
          Batches.copied(all, IntStream.of(winners).filter(row -> row != KeyIndex.NONE).toArray()));
      keptBytes = kept.getFirst().heapBytes();
      bytesAfterSifting = keptBytes;
      limits.check(keptBytes, 0, 0);
    }
  }

  RowBatch rows() {
    return RowBatch.concat(kept);
  }
}
