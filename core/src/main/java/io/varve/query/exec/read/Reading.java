package io.varve.query.exec.read;

import io.varve.query.exec.group.AggregateInput;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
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
 */
public record Reading(
    int[] indexes,
    int[] sources,
    boolean[] strings,
    @Nullable Expr residual,
    List<AggregateInput> aggregates) {

  static Reading of(
      List<Expr> exprs,
      IntUnaryOperator sourceOf,
      @Nullable Expr residual,
      List<AggregateInput> aggregates) {
    SortedMap<Integer, ColumnType> columns = Exprs.columns(exprs);
    int[] indexes = columns.keySet().stream().mapToInt(Integer::intValue).toArray();
    int[] sources = new int[indexes.length];
    boolean[] strings = new boolean[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      sources[i] = sourceOf.applyAsInt(indexes[i]);
      strings[i] = columns.get(indexes[i]) == ColumnType.STRING;
    }
    return new Reading(indexes, sources, strings, residual, aggregates);
  }
}
