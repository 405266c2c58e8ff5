package io.varve.query.sql.expr;

import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;

import io.varve.query.function.Failures;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Arithmetic.Op;
import io.varve.query.plan.Value;
import io.varve.schema.Decimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Set;

/**
 * Gives numbers the types and the rounding that they have in Postgres. Unless its {@link Coercion}
 * is for that, each method leaves its value as it is.
 */
public record PostgresNumbers(Coercion coercion) {
  private static final Set<String> GIVE_SMALL = Set.of("LENGTH", "STRPOS");

  static Expr small(Expr whole) {
    return Typed.as(new SqlType.Small(), whole);
  }

  /** Whether it is an {@code integer} there. A table's numbers never are. */
  static boolean isSmall(Expr value) {
    return value.type() == LONG
        && switch (value) {
          case Typed typed -> typed.sqlType() instanceof SqlType.Small;
          case Expr.Param _, Expr.Literal _ -> true;
          case Expr.Arithmetic sum -> isSmall(sum.left()) && isSmall(sum.right());
          case Expr.Case choice ->
              isSmall(choice.otherwise())
                  && choice.results().stream().allMatch(PostgresNumbers::isSmall);
          case Expr.Call call when call.name().equals("ABS") ->
              isSmall(call.arguments().getFirst());
          case Expr.Call call -> GIVE_SMALL.contains(call.name());
          default -> false;
        };
  }

  /** So that a number is still known as an {@code integer} when it has become a column. */
  public Expr marked(Expr value) {
    return coercion.postgres() && isSmall(value) ? small(value) : value;
  }

  /** The result of a cast to a whole type of this name. */
  public Expr castTo(String type, Expr whole) {
    if (!coercion.postgres()) {
      return whole;
    } else if (!type.equals("BIGINT") && !type.equals("INT8")) {
      return small(whole);
    }
    return isSmall(whole) ? Typed.as(new SqlType.Plain(LONG), whole) : whole;
  }

  /** For a result that can have a fraction there, so that no division by it or of it truncates. */
  public Expr numeric(Expr number) {
    return coercion.postgres() && number.type() == LONG && !Typed.isDecimal(number)
        ? Typed.decimal(number, Decimal.ofScale(0))
        : number;
  }

  /** The argument of a SUM. */
  public Expr term(Expr number) {
    return isSmall(number) ? number : numeric(number);
  }

  /** Undoes {@link #numeric}, for a place that takes no decimal. */
  public Expr whole(Expr value) {
    return coercion.postgres() && Typed.isDecimal(value) && Decimals.scaleOf(value) == 0
        ? Decimals.toLong(value)
        : value;
  }

  /** For a double or text that is a {@code numeric} there, whose halves round away from zero. */
  public Expr exact(Expr value) {
    Expr number = coercion.postgres() ? new QuotedText(coercion).as(DOUBLE, value) : value;
    return coercion.postgres() && !Decimals.isExact(number)
        ? Typed.quotient(Decimals.text(number))
        : number;
  }

  /** What a cast to a whole type rounds a number to. */
  public Expr nearestWhole(Expr number) {
    if (coercion.postgres() && Decimals.isFractional(number)) {
      return coercion.decimals().rounded(number, 0, RoundingMode.HALF_UP);
    }
    return coercion.postgres() && number.type() == DOUBLE ? halfToEven(number) : number;
  }

  private Expr halfToEven(Expr real) {
    Expr two = real(2);
    Expr rest = Exprs.call("ABS", DOUBLE, new Expr.Arithmetic(Op.MODULO, real, two, DOUBLE));
    return new Expr.Case(
        List.of(new Expr.Compare(Expr.Compare.Op.EQ, rest, real(0.5))),
        List.of(Exprs.call("TRUNCATE", DOUBLE, real)),
        Exprs.call("ROUND", DOUBLE, real),
        DOUBLE);
  }

  private static Expr real(double value) {
    return new Expr.Literal(Value.ofDouble(value));
  }

  /** The divisor of a division or a remainder. Between BIGINTs, a zero is an error in any case. */
  public Expr divisor(Expr dividend, Expr divisor) {
    if (!coercion.postgres()
        || Exprs.isNull(dividend)
        || Exprs.isNull(divisor)
        || (isBigint(dividend) && isBigint(divisor))) {
      return divisor;
    }
    Expr number = coercion.number(divisor, "Arithmetic");
    Expr isZero = coercion.compare(Expr.Compare.Op.EQ, number, Exprs.of(0));
    if (Exprs.isConstant(number) && coercion.literals().isNull(Exprs.onlyIf(isZero, Exprs.TRUE))) {
      return divisor;
    }
    return Typed.like(
        number,
        new Expr.Case(
            List.of(Exprs.and(List.of(isZero, new Expr.Not(new Expr.IsNull(dividend))))),
            List.of(Failures.withMessage(Exprs.of("Division by zero"), number.type())),
            Typed.bare(number),
            number.type()));
  }

  private static boolean isBigint(Expr value) {
    return value.type() == LONG && !Typed.isDecimal(value);
  }
}
