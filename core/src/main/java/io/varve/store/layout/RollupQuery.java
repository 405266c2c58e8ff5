package io.varve.store.layout;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.exec.CompiledSelect;
import io.varve.query.exec.Limits;
import io.varve.query.exec.Scan;
import io.varve.query.function.Functions;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Params;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.schema.TableSchema;
import io.varve.segment.DerivedRollup;
import io.varve.segment.RowSet;
import io.varve.segment.column.RowBatch;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a rollup by running the query that defines it. The engine reads whatever rollups its
 * inputs already have, and treats nulls, strings and overflow as it does for any other query.
 */
final class RollupQuery {
  private final TableSchema schema;
  private final RollupShape shape;
  private final Scan scan;
  private final long maxBytes;

  /** It takes only the rows with one of these {@code keys}, or all if there are none. */
  RollupQuery(
      TableSchema schema, RollupShape shape, List<Value> keys, long maxRows, long maxBytes) {
    this.schema = schema;
    this.shape = shape;
    this.maxBytes = maxBytes;
    Limits limits =
        new Limits(
            Limits.NO_DEADLINE,
            maxBytes,
            (int) Math.min(maxRows, Integer.MAX_VALUE),
            Integer.MAX_VALUE,
            () -> false,
            true);
    scan =
        CompiledSelect.compile(select(keys), schema.types(), Functions.LIBRARY)
            .open(Params.NONE, limits);
    scan.restrictTo(schema.keyColumn(), shape.slots());
  }

  private Select select(List<Value> keys) {
    List<Expr> groups = new ArrayList<>();
    String period = Duration.ofMillis(shape.grainMillis()).toString();
    for (int index : shape.groupedBy()) {
      groups.add(index == 0 ? new Expr.TimeFloor(column(0), period, null, "UTC") : column(index));
    }
    List<Aggregate> aggregates = new ArrayList<>(List.of(Aggregate.countRows()));
    for (int measure : shape.measures()) {
      aggregates.add(Aggregate.of(Aggregate.Kind.COUNT, column(measure)));
      aggregates.add(Aggregate.of(Aggregate.Kind.SUM, column(measure)));
      if (shape.has(Rollup.minOf(measure))) {
        aggregates.add(Aggregate.of(Aggregate.Kind.MIN, column(measure)));
        aggregates.add(Aggregate.of(Aggregate.Kind.MAX, column(measure)));
      }
    }
    List<Expr> outputs = new ArrayList<>();
    Stream.concat(groups.stream().map(Expr::type), aggregates.stream().map(Aggregate::type))
        .forEach(type -> outputs.add(new Expr.ColumnRef(outputs.size(), type)));
    Expr filter =
        keys.isEmpty()
            ? null
            : new Expr.In(
                column(schema.keyColumn()), keys.stream().<Expr>map(Expr.Literal::new).toList());
    return new Select(filter, groups, aggregates, null, outputs, List.of(), 0, Select.NO_LIMIT);
  }

  private Expr column(int index) {
    return new Expr.ColumnRef(index, schema.columns().get(index).type());
  }

  /** How many rows it would read of a file. */
  long cost(RowSet file) {
    return scan.cost(file);
  }

  /**
   * The rollup of what {@code input} adds to a scan. Null if that has no rows or too many, or a sum
   * that does not fit.
   */
  @Nullable DerivedRollup run(Consumer<Scan> input, Rollup.Scope scope, long rowsLeftOut) {
    RowBatch groups;
    try {
      input.accept(scan);
      groups = scan.finish();
    } catch (VarveException e) {
      if (e.code() == ErrorCode.TOO_LARGE || e.code().isOfValues()) {
        return null;
      }
      throw e;
    }
    return groups.rows() == 0
        ? null
        : DerivedRollup.of(shape, schema.types(), groups, scope, rowsLeftOut, maxBytes);
  }
}
