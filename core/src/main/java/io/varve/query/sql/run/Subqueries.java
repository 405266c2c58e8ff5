package io.varve.query.sql.run;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.PendingComparison;
import io.varve.query.sql.expr.TimePredicates;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.function.Supplier;

/** Runs the subqueries in expressions, and puts their rows in as constants. */
record Subqueries(Executor executor, Matches matches) {
  Subqueries(Executor executor) {
    this(executor, new Matches(executor));
  }

  Stage answeredIn(Stage stage) {
    return (Stage) answeredIn((Operator) stage);
  }

  /** For an operator's own expressions. Those of its inputs are left. */
  Operator answeredIn(Operator operator) {
    return Operators.exprsOf(operator).anyMatch(expr -> Exprs.contains(expr, Subqueries::isOpen))
        ? Operators.mapExprs(operator, this::answered)
        : operator;
  }

  private static boolean isOpen(Expr part) {
    return part instanceof Subquery || part instanceof PendingComparison;
  }

  private Expr answered(Expr given) {
    return switch (Exprs.mapChildren(given, this::answered)) {
      case PendingComparison(var op, Expr left, Expr right) ->
          TimePredicates.simplify(executor.coercion().compare(op, left, right));
      case Subquery subquery -> valueOf(subquery);
      case Expr other -> other;
    };
  }

  private Expr valueOf(Subquery subquery) {
    Supplier<RowBatch> rows = () -> executor.lookup(subquery.rows());
    return switch (subquery.kind()) {
      case CORRELATED -> correlated(subquery);
      case SCALAR -> only(rows.get());
      case EXISTS -> new Expr.Literal(Value.ofBoolean(rows.get().rows() > 0));
      case IN -> among(subquery.operands().getFirst(), subquery.operands().getLast(), rows.get());
      case LOOKUP -> executor.matching(rows.get(), subquery.operands()).value(1);
      case MATCH -> matches.numberOf(subquery, rows.get());
      case CANDIDATE -> subquery;
    };
  }

  /** The outer rows cannot be read here, so the join can only become lookups. */
  private Expr correlated(Subquery subquery) {
    Stage rows = (Stage) subquery.rows();
    Stage row = new Joins(executor).withSmallRight((Join) answeredIn(rows.input()), rows.select());
    return Exprs.substitute(row.select().outputs().getFirst(), subquery.operands()::get);
  }

  private static Expr only(RowBatch rows) {
    if (rows.rows() > 1) {
      throw SqlErrors.invalid("A subquery that stands for one value gives several rows");
    }
    Expr value = rows.rows() == 0 ? Exprs.nullOf(rows.type(0)) : Lookup.only(rows, 0);
    // A null literal compares with any type, which would let the rows decide what is refused.
    return Exprs.isNull(value) ? new Expr.Coalesce(List.of(value), value.type()) : value;
  }

  /** Null, and not false, if the value is null or the subquery gives one, unless it has no rows. */
  private Expr among(Expr probe, Expr tested, RowBatch rows) {
    if (rows.rows() == 0) {
      return Exprs.FALSE;
    }
    Expr found = executor.matching(rows, List.of(probe)).matches();
    // A probe of another type is null for a number that no double holds.
    if (found instanceof Expr.In && !rows.hasNulls(0) && probe.type() == tested.type()) {
      return found;
    }
    Expr otherwise = rows.max(1) > 0 ? Exprs.nullOf(ColumnType.BOOLEAN) : Comparisons.never(tested);
    return new Expr.Coalesce(List.of(found, otherwise), ColumnType.BOOLEAN);
  }
}
