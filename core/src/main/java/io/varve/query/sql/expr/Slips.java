package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.List;

/**
 * Refuses numbers that implicit casts would give a meaning which their writer cannot have meant.
 * Such a condition is true of every row, or of none.
 */
public record Slips(Coercion coercion) {
  /** In 1980. Epoch seconds, 20261101 and 202611011200 are all nearer to 0. */
  private static final double LEAST_MILLIS = 3.2e11;

  /** In 2286. Epoch microseconds and 20261101120000 are further. */
  private static final double MOST_MILLIS = 1e13;

  /** No difference or quotient of a date's three numbers is larger. */
  private static final double MOST_OF_A_DATE = 9999;

  /** For a value that is compared with a time, or cast to one. */
  public void checkAsTime(Expr value) {
    checkForDate(value);
    if (coercion.use() == Coercion.Use.WRITE
        && isGivenNumber(value)
        && !hasSize(value, 0, 0)
        && !hasSize(value, LEAST_MILLIS, MOST_MILLIS)) {
      throw SqlErrors.invalid(
          "The number %s is no likely time in epoch milliseconds: put a date in quotes, as in '2026-11-01', or write MILLIS_TO_TIMESTAMP(%1$s)"
              .formatted(coercion.literals().pin(coercion.cast(value, ColumnType.STRING)).text()));
    }
  }

  /** Also for one that is parsed as a time: 2026-11-01 is 2014, and 11/01/2026 is 0. */
  public void checkForDate(Expr value) {
    if (coercion.use() != Coercion.Use.STORED_DEFINITION
        && value instanceof Expr.Arithmetic(var op, Expr.Arithmetic first, Expr.Param _, _)
        && (op == Expr.Arithmetic.Op.SUBTRACT || op == Expr.Arithmetic.Op.DIVIDE)
        && first.op() == op
        && first.children().stream().allMatch(Expr.Param.class::isInstance)
        && hasSize(value, 0, MOST_OF_A_DATE)) {
      throw SqlErrors.invalid(
          "A date needs quotes, as in '2026-11-01': without them it is arithmetic on three numbers");
    }
  }

  /** For a value that is compared with the result of another comparison. */
  public void checkChained(Expr value) {
    if (coercion.use() != Coercion.Use.STORED_DEFINITION
        && value.type() != ColumnType.BOOLEAN
        && !Labels.isText(value)
        && !Exprs.isNull(value)) {
      throw SqlErrors.invalid(
          "Comparisons cannot be chained: write a < b AND b < c, or compare a condition with TRUE or FALSE");
    }
  }

  private boolean isGivenNumber(Expr value) {
    ColumnType type = Labels.typeOf(value);
    return (type == ColumnType.LONG || type == ColumnType.DOUBLE)
        && Exprs.isConstant(value)
        && !coercion.literals().isNull(value);
  }

  /** It asks only whether a constant is null, so that a cached plan still serves other values. */
  private boolean hasSize(Expr number, double least, double most) {
    Expr size = Exprs.call("ABS", ColumnType.DOUBLE, coercion.cast(number, ColumnType.DOUBLE));
    Expr within =
        Exprs.and(
            List.of(
                new Expr.Compare(Expr.Compare.Op.GE, size, new Expr.Literal(Value.ofDouble(least))),
                new Expr.Compare(
                    Expr.Compare.Op.LE, size, new Expr.Literal(Value.ofDouble(most)))));
    return !coercion
        .literals()
        .isNull(
            new Expr.Case(List.of(within), List.of(size), Exprs.nullOf(size.type()), size.type()));
  }
}
