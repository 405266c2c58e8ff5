package io.varve.query.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One whole stage of a query.
 *
 * <p>{@code filter}, {@code groupBy} and {@code aggregates} read the input's columns. In a stage
 * that {@link #grouped groups}, {@code having}, {@code outputs} and {@code order} read a row of the
 * keys followed by the aggregates. In any other, they read the input, and {@code having} is null.
 *
 * @param then a grouped stage that takes the outputs of each group as soon as that is complete, and
 *     gives the result in their place. Only {@code Regrouping} sets it, on a finished plan.
 */
public record Select(
    @Nullable Expr filter,
    List<Expr> groupBy,
    List<Aggregate> aggregates,
    @Nullable Expr having,
    List<Expr> outputs,
    List<SortKey> order,
    long offset,
    long limit,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Select then) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  public Select(
      @Nullable Expr filter,
      List<Expr> groupBy,
      List<Aggregate> aggregates,
      @Nullable Expr having,
      List<Expr> outputs,
      List<SortKey> order,
      long offset,
      long limit) {
    this(filter, groupBy, aggregates, having, outputs, order, offset, limit, null);
  }

  /** Whether rows fold into groups. Without keys there is one group, even for no rows. */
  public boolean grouped() {
    return !groupBy.isEmpty() || !aggregates.isEmpty();
  }
}
