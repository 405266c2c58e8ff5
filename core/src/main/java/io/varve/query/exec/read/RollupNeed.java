package io.varve.query.exec.read;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.schema.ColumnType;
import io.varve.segment.rollup.RollupShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The least that a rollup must hold to answer a stage, in the table's column indexes.
 *
 * @param sought the dimensions that must equal a constant or one of a list, so that rows sorted by
 *     them can be sought
 * @param others the other dimensions, without time
 * @param extremes whether the measures' minimums and maximums are needed
 */
public record RollupNeed(
    List<Integer> sought, List<Integer> others, List<Integer> measures, boolean extremes) {

  /** {@code exprs} are what the stage evaluates besides its aggregates. Null if none would do. */
  static @Nullable RollupNeed of(Pushdown pushdown, List<Expr> exprs, List<Aggregate> aggregates) {
    List<Expr> onDimensions = new ArrayList<>(exprs);
    Set<Integer> measures = new TreeSet<>();
    boolean extremes = false;
    for (Aggregate aggregate : aggregates) {
      if (aggregate.needsRawRows()) {
        return null;
      }
      if (aggregate.filter() != null) {
        onDimensions.add(aggregate.filter());
      }
      Expr argument = aggregate.argument();
      Aggregate.Kind kind = aggregate.kind();
      boolean extreme = kind == Aggregate.Kind.MIN || kind == Aggregate.Kind.MAX;
      boolean distinct = aggregate.distinct() || aggregate.sketchesValues();
      if (argument != null && distinct && !extreme) {
        onDimensions.add(argument);
      } else if (argument != null) {
        divide(argument, onDimensions, measures);
        extremes |= extreme;
      }
    }
    SortedMap<Integer, ColumnType> dimensions = ExprShapes.columns(onDimensions);
    // Grouping would make one of a double's two zeros.
    if (dimensions.containsValue(ColumnType.DOUBLE)) {
      return null;
    }
    Set<Integer> others = new TreeSet<>(dimensions.keySet());
    others.addAll(pushdown.columns());
    measures.removeAll(others);
    others.remove(ExprShapes.TIME);
    List<Integer> sought = pushdown.listedColumns();
    sought.forEach(others::remove);
    return new RollupNeed(
        sought, List.copyOf(others), List.copyOf(measures), extremes && !measures.isEmpty());
  }

  /** Follows what {@link RollupRewriter} can restate. */
  private static void divide(Expr argument, List<Expr> onDimensions, Set<Integer> measures) {
    if (argument instanceof Expr.ColumnRef column
        && (column.type() == ColumnType.LONG || column.type() == ColumnType.DOUBLE)) {
      measures.add(column.index());
    } else if (argument instanceof Expr.Case choice) {
      onDimensions.addAll(choice.conditions());
      choice.results().forEach(result -> divide(result, onDimensions, measures));
      divide(choice.otherwise(), onDimensions, measures);
    } else {
      onDimensions.add(argument);
    }
  }

  /**
   * The shape that suits the stage best. The table's key leads if it is sought, and time follows
   * the sought columns, so that what a query reads lies together.
   */
  public RollupShape shape(long grainMillis, int keyColumn, long slots) {
    List<Integer> order = new ArrayList<>(sought);
    if (order.removeIf(column -> column == keyColumn)) {
      order.addFirst(keyColumn);
    }
    order.add(ExprShapes.TIME);
    order.addAll(others);
    return RollupShape.of(grainMillis, order, measures, extremes, slots);
  }
}
