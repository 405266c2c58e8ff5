package io.varve.query.plan;

import io.varve.schema.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate of a group's rows. Null arguments are skipped.
 *
 * @param argument null only for {@code COUNT(*)}
 * @param filter the rows to take, or null for all; the argument is evaluated for those only
 * @param fraction the rank of an {@code APPROX_QUANTILE}, from 0 to 1
 */
public record Aggregate(
    Kind kind, @Nullable Expr argument, boolean distinct, @Nullable Expr filter, double fraction) {

  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX,
    AVG,
    APPROX_COUNT_DISTINCT,
    APPROX_QUANTILE
  }

  public static Aggregate countRows() {
    return new Aggregate(Kind.COUNT, null, false, null, 0);
  }

  public static Aggregate of(Kind kind, Expr argument) {
    return new Aggregate(kind, argument, false, null, 0);
  }

  /** Another aggregate of the same values. */
  public Aggregate as(Kind other) {
    return new Aggregate(other, argument, distinct, filter, fraction);
  }

  /** The type of the result. */
  public ColumnType type() {
    return switch (kind) {
      case COUNT, APPROX_COUNT_DISTINCT -> ColumnType.LONG;
      case AVG, APPROX_QUANTILE -> ColumnType.DOUBLE;
      case SUM -> argumentType() == ColumnType.DOUBLE ? ColumnType.DOUBLE : ColumnType.LONG;
      case MIN, MAX -> argumentType();
    };
  }

  /** The type of the argument; LONG for {@code COUNT(*)}. */
  public ColumnType argumentType() {
    return argument == null ? ColumnType.LONG : argument.type();
  }
}
