package io.varve.query.exec.group;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.SortKey;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an aggregate reads from each row. A projection's row stands for many, which the two weights
 * account for; a missing weight is 1.
 *
 * @param factor how many times a sum takes the value, or the sort key of an aggregate that has one
 * @param count how many rows a count takes the row for
 */
public record AggregateInput(
    @Nullable Expr value, @Nullable Expr factor, @Nullable Expr count, @Nullable Expr filter) {

  /** The input of an aggregate over raw rows. */
  public static AggregateInput of(Aggregate aggregate) {
    SortKey order = aggregate.order();
    return new AggregateInput(
        aggregate.argument(), order == null ? null : order.expr(), null, aggregate.filter());
  }

  public List<Expr> exprs() {
    return Stream.of(value, factor, count, filter).filter(Objects::nonNull).toList();
  }
}
