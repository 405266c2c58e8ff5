package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.plan.Expr.Compare.Op;
import io.varve.query.plan.TimeBuckets;
import io.varve.query.plan.Value;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Rewrites a filter's comparisons with constants so that the bare column stands on the left, which
 * is the form that prunes hours and rows. {@code FLOOR(t TO DAY) = c} becomes a range of {@code t}.
 */
public final class TimePredicates {
  private TimePredicates() {}

  public static Expr simplify(Expr filter) {
    return switch (filter) {
      case Expr.And _, Expr.Not _ -> Exprs.mapChildren(filter, TimePredicates::simplify);
      case Expr.Or or -> withLists(Exprs.map(or.terms(), TimePredicates::simplify));
      case Compare(Op op, Expr left, Expr right)
          when Exprs.isConstant(left) != Exprs.isConstant(right) ->
          Exprs.isConstant(right) ? bare(op, left, right) : bare(op.mirrored(), right, left);
      default -> filter;
    };
  }

  /** {@code k = 1 OR k = 2} becomes {@code k IN (1, 2)}, which seeks keys and takes one look-up. */
  private static Expr withLists(List<Expr> alternatives) {
    Map<Expr, List<Expr>> lists = new LinkedHashMap<>();
    List<Expr> terms = new ArrayList<>();
    for (Expr term : alternatives) {
      if (term instanceof Compare(Op op, Expr.ColumnRef column, Expr value)
          && op == Op.EQ
          && column.type() != ColumnType.TIMESTAMP
          && (value instanceof Expr.Literal || value instanceof Expr.Param)) {
        lists.computeIfAbsent(column, _ -> new ArrayList<>()).add(value);
      } else {
        terms.add(term);
      }
    }
    if (lists.size() + terms.size() == alternatives.size()) {
      return new Expr.Or(alternatives);
    }
    List<Expr> joined = new ArrayList<>();
    lists.forEach((column, values) -> joined.add(new Expr.In(column, List.copyOf(values))));
    joined.addAll(terms);
    return joined.size() == 1 ? joined.getFirst() : new Expr.Or(List.copyOf(joined));
  }

  private static Expr bare(Op op, Expr side, Expr constant) {
    Expr value = Exprs.withoutRelabelling(side);
    Expr bound = value.type() == constant.type() ? constant : new Expr.Cast(constant, value.type());
    if (value instanceof Expr.Call(String name, List<Expr> parts, _)
        && name.equals(Clocks.TO_CLOCK)
        && parts.get(1).equals(Exprs.of(Clocks.UTC))
        && parts.getLast() instanceof Expr.Literal) {
      return withBounds(new Compare(op, value, bound), parts.getFirst(), parts.getLast());
    }
    if (!(value instanceof Expr.TimeFloor floor) || !isRange(TimeBuckets.of(floor), bound)) {
      return new Compare(op, value, bound);
    }
    Expr from = firstBoundaryFrom(bound, floor);
    Expr after = firstBoundaryAfter(bound, floor);
    return switch (op) {
      case GE -> bare(Op.GE, floor.time(), from);
      case LT -> bare(Op.LT, floor.time(), from);
      case GT -> bare(Op.GE, floor.time(), after);
      case LE -> bare(Op.LT, floor.time(), after);
      case EQ ->
          Exprs.and(List.of(bare(Op.GE, floor.time(), from), bare(Op.LT, floor.time(), after)));
      case NE -> new Compare(op, value, bound);
    };
  }

  /**
   * Adds the bounds of an instant that follow from a comparison of what a zone's clock shows then.
   * The comparison stays, since a clock that is set back shows some times twice.
   */
  private static Expr withBounds(Compare reading, Expr instant, Expr zone) {
    List<Expr> terms = new ArrayList<>();
    Op op = reading.op();
    if (op == Op.GE || op == Op.GT || op == Op.EQ) {
      terms.add(
          bare(
              Op.GE,
              instant,
              Exprs.call("$FIRST_SHOWING", ColumnType.TIMESTAMP, reading.right(), zone)));
    }
    if (op == Op.LE || op == Op.LT || op == Op.EQ) {
      Expr after = Exprs.of(op == Op.LT ? 0 : 1);
      terms.add(
          bare(
              Op.LT,
              instant,
              Exprs.call("$LAST_REACHING", ColumnType.TIMESTAMP, reading.right(), after, zone)));
    }
    terms.add(reading);
    return Exprs.and(terms);
  }

  /** Whether the times whose floors compare in some way with a constant are one range. */
  private static boolean isRange(TimeBuckets periods, Expr bound) {
    if (periods.ordered()) {
      return true;
    }
    if (!(Exprs.withoutRelabelling(bound) instanceof Expr.Literal(Value time))
        || time.bits() != Math.clamp(time.bits(), Long.MIN_VALUE / 2, Long.MAX_VALUE / 2)) {
      return false;
    }
    return periods.ceil(time.bits()) == periods.divideAfter(time.bits() - 1)
        && periods.next(time.bits()) == periods.divideAfter(time.bits());
  }

  /** The earliest start of one of a floor's periods that is not before a time. */
  private static Expr firstBoundaryFrom(Expr time, Expr.TimeFloor periods) {
    return boundary("$BOUND_FROM", time, periods);
  }

  private static Expr firstBoundaryAfter(Expr time, Expr.TimeFloor periods) {
    return boundary("$BOUND_AFTER", time, periods);
  }

  public static Expr boundary(String function, Expr time, Expr.TimeFloor periods) {
    List<Expr> arguments =
        new ArrayList<>(List.of(time, Exprs.of(periods.period()), Exprs.of(periods.zone())));
    if (periods.origin() != null) {
      arguments.add(Exprs.of(periods.origin()));
    }
    return new Expr.Call(function, List.copyOf(arguments), ColumnType.TIMESTAMP);
  }
}
