package io.varve.query.exec.read;

import io.varve.query.exec.group.AggregateInput;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import io.varve.schema.Projection;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupShape;
import io.varve.segment.rollup.Samples;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Restates aggregates over the columns of one shape of projection.
 *
 * <p>An argument qualifies if it reads dimensions alone, or is a measure, or is a CASE that chooses
 * among such arguments by dimensions. The stored aggregates get indexes after the table's columns.
 */
final class RollupRewriter {
  private static final Expr ONE = new Expr.Literal(Value.ofLong(1));

  private final RollupShape shape;
  private final int tableWidth;
  private final IntArrayList stored = new IntArrayList();

  RollupRewriter(RollupShape shape, int tableWidth) {
    this.shape = shape;
    this.tableWidth = tableWidth;
  }

  /** The projection's column behind an index that a rewritten expression reads. */
  int sourceOf(int index) {
    return index < tableWidth ? index : stored.getInt(index - tableWidth);
  }

  boolean readsOnlyDimensions(Expr expr) {
    return ExprShapes.columns(List.of(expr)).keySet().stream().allMatch(shape::has);
  }

  /** Null if the projection can't answer the aggregate exactly. */
  @Nullable AggregateInput rewrite(Aggregate aggregate) {
    Expr argument = aggregate.argument();
    Expr filter = aggregate.filter();
    if (filter != null && !readsOnlyDimensions(filter)) {
      return null;
    }
    if (argument == null) {
      return new AggregateInput(null, null, rowCount(), filter);
    }
    Aggregate.Kind kind = aggregate.kind();
    boolean extreme = kind == Aggregate.Kind.MIN || kind == Aggregate.Kind.MAX;
    if (aggregate.sketchesValues()
        && aggregate.size() <= Samples.LOG_SIZE
        && argument instanceof Expr.ColumnRef(int index, ColumnType type)
        && shape.has(Projection.sampleOf(index))) {
      return new AggregateInput(column(Projection.sampleOf(index), type), null, null, filter);
    }
    if (!extreme && (aggregate.distinct() || aggregate.sketchesValues())) {
      return readsOnlyDimensions(argument) ? AggregateInput.of(aggregate) : null;
    }
    if (!qualifies(argument, extreme ? Rollup::minOf : Rollup::sumOf)) {
      return null;
    }
    return switch (kind) {
      case MIN -> new AggregateInput(value(argument, Rollup::minOf), null, null, filter);
      case MAX -> new AggregateInput(value(argument, Rollup::maxOf), null, null, filter);
      case SUM, WIDE_SUM -> new AggregateInput(sum(argument), factor(argument), null, filter);
      case COUNT -> new AggregateInput(sum(argument), null, count(argument), filter);
      case AVG -> new AggregateInput(sum(argument), factor(argument), count(argument), filter);
      case APPROX_COUNT_DISTINCT,
          THETA,
          THETA_UNION,
          APPROX_QUANTILE,
          EARLIEST,
          LATEST,
          VAR_POP,
          VAR_SAMP,
          STRING_AGG ->
          null;
    };
  }

  private boolean qualifies(Expr argument, IntUnaryOperator aggregateOf) {
    if (readsOnlyDimensions(argument)) {
      return true;
    }
    return switch (argument) {
      case Expr.ColumnRef measure -> shape.has(aggregateOf.applyAsInt(measure.index()));
      case Expr.Case choice ->
          choice.conditions().stream().allMatch(this::readsOnlyDimensions)
              && choice.results().stream().allMatch(result -> qualifies(result, aggregateOf))
              && qualifies(choice.otherwise(), aggregateOf);
      default -> false;
    };
  }

  private Expr value(Expr argument, IntUnaryOperator aggregateOf) {
    return replace(
        argument,
        argument.type(),
        measure -> column(aggregateOf.applyAsInt(measure.index()), measure.type()),
        Function.identity());
  }

  private Expr sum(Expr argument) {
    return value(argument, Rollup::sumOf);
  }

  private @Nullable Expr factor(Expr argument) {
    Expr factor = replace(argument, ColumnType.LONG, _ -> ONE, _ -> rowCount());
    return factor.equals(ONE) ? null : factor;
  }

  private Expr count(Expr argument) {
    return replace(
        argument,
        ColumnType.LONG,
        measure -> column(Rollup.countOf(measure.index()), ColumnType.LONG),
        _ -> rowCount());
  }

  /** Replaces the leaves of an argument that qualifies, keeping the CASEs that lead to them. */
  private Expr replace(
      Expr argument,
      ColumnType type,
      Function<Expr.ColumnRef, Expr> ofMeasure,
      Function<Expr, Expr> ofDimensions) {
    if (readsOnlyDimensions(argument)) {
      return ofDimensions.apply(argument);
    }
    if (argument instanceof Expr.Case choice) {
      return new Expr.Case(
          choice.conditions(),
          choice.results().stream().map(e -> replace(e, type, ofMeasure, ofDimensions)).toList(),
          replace(choice.otherwise(), type, ofMeasure, ofDimensions),
          type);
    }
    return ofMeasure.apply((Expr.ColumnRef) argument);
  }

  private Expr rowCount() {
    return column(Rollup.ROW_COUNT, ColumnType.LONG);
  }

  private Expr column(int source, ColumnType type) {
    if (!stored.contains(source)) {
      stored.add(source);
    }
    return new Expr.ColumnRef(tableWidth + stored.indexOf(source), type);
  }
}
