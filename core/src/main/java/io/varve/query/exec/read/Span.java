package io.varve.query.exec.read;

import io.varve.query.plan.Expr;

/** The longs from {@code low} to {@code high}, both included. */
public record Span(long low, long high) {
  public static final Span ALL = new Span(Long.MIN_VALUE, Long.MAX_VALUE);
  public static final Span NONE = new Span(Long.MAX_VALUE, Long.MIN_VALUE);

  /** The least span that holds every x for which {@code x op bound}. */
  static Span of(Expr.Compare.Op op, long bound) {
    return switch (op) {
      case EQ -> new Span(bound, bound);
      case NE -> ALL;
      case LE -> new Span(Long.MIN_VALUE, bound);
      case GE -> new Span(bound, Long.MAX_VALUE);
      case LT -> bound == Long.MIN_VALUE ? NONE : new Span(Long.MIN_VALUE, bound - 1);
      case GT -> bound == Long.MAX_VALUE ? NONE : new Span(bound + 1, Long.MAX_VALUE);
    };
  }

  public boolean isEmpty() {
    return low > high;
  }

  public Span intersect(Span other) {
    return new Span(Math.max(low, other.low), Math.min(high, other.high));
  }

  Span hull(Span other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return new Span(Math.min(low, other.low), Math.max(high, other.high));
  }
}
