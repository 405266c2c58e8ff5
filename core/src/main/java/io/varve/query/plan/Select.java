package io.varve.query.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One whole stage of a query.
 *
 * <p>{@code filter}, {@code groupBy} and {@code aggregates} read the input's columns. In a stage
 * that {@link #grouped groups}, {@code having}, {@code outputs} and {@code order} read a row of the
 * keys followed by the aggregates. In any other, they read the input, and {@code having} is null.
 */
public record Select(
    @Nullable Expr filter,
    List<Expr> groupBy,
    List<Aggregate> aggregates,
    @Nullable Expr having,
    List<Expr> outputs,
    List<SortKey> order,
    long offset,
    long limit) {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** Whether rows fold into groups. Without keys there is one group, even for no rows. */
  public boolean grouped() {
    return !groupBy.isEmpty() || !aggregates.isEmpty();
  }
}
