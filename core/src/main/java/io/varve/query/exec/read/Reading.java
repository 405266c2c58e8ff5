package io.varve.query.exec.read;

import io.varve.query.exec.group.AggregateInput;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupShape;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How a stage reads one kind of block: raw rows, or the projections of one shape.
 *
 * @param indexes the columns that the kernels read, ascending
 * @param sources the block's column behind each of them
 * @param strings whether each holds strings
 * @param keys the group keys, and then for each aggregate the values that it tells apart
 * @param keptKeys a bit for each key that is a column of strings which nothing else reads. They go
 *     straight from a dictionary to the groups
 */
public record Reading(
    int[] indexes,
    int[] sources,
    boolean[] strings,
    List<Expr> keys,
    long keptKeys,
    @Nullable Expr residual,
    List<AggregateInput> aggregates) {

  static Reading of(
      List<Expr> exprs,
      List<Expr> keys,
      IntUnaryOperator sourceOf,
      @Nullable Expr residual,
      List<AggregateInput> aggregates) {
    SortedMap<Integer, ColumnType> columns = ExprShapes.columns(exprs);
    int[] indexes = columns.keySet().stream().mapToInt(Integer::intValue).toArray();
    int[] sources = new int[indexes.length];
    boolean[] strings = new boolean[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      sources[i] = sourceOf.applyAsInt(indexes[i]);
      strings[i] = columns.get(indexes[i]) == ColumnType.STRING;
    }
    // The groups would also keep the strings of rows that the residual turns away.
    long keptKeys = residual == null ? soleReaders(keys, exprs) : 0;
    return new Reading(indexes, sources, strings, keys, keptKeys, residual, aggregates);
  }

  private static long soleReaders(List<Expr> keys, List<Expr> exprs) {
    long sole = 0;
    for (int key = 0; key < Math.min(keys.size(), Long.SIZE); key++) {
      if (keys.get(key) instanceof Expr.ColumnRef column && column.type() == ColumnType.STRING) {
        List<Expr> others = new ArrayList<>(exprs);
        others.remove(column);
        sole |= ExprShapes.columns(others).containsKey(column.index()) ? 0 : 1L << key;
      }
    }
    return sole;
  }

  /** The sums of the measures whose minimum or maximum it reads. */
  int[] sumsBesideExtremes(RollupShape shape) {
    IntList sums = new IntArrayList(0);
    for (int measure : shape.measures()) {
      for (int source : sources) {
        if (source == Rollup.minOf(measure) || source == Rollup.maxOf(measure)) {
          sums.add(Rollup.sumOf(measure));
          break;
        }
      }
    }
    return sums.toIntArray();
  }

  /** Whether the column at this place in {@link #indexes} is one of the {@link #keptKeys}. */
  boolean isKept(int place) {
    for (long left = keptKeys; left != 0; left &= left - 1) {
      if (keys.get(Long.numberOfTrailingZeros(left)) instanceof Expr.ColumnRef column
          && column.index() == indexes[place]) {
        return true;
      }
    }
    return false;
  }
}
