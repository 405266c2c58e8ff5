package io.varve.query.sql.expr;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Compare;
import io.varve.query.plan.Expr.Compare.Op;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Binds every comparison, so that one between two types is exact or refused.
 *
 * <p>A column is never converted. A constant is restated in the column's own type, so indexes and
 * pruning see a plain comparison: {@code n > 1.5} is {@code n > 1}. Where that can't be done, the
 * two numbers are compared digit by digit. A fraction meets a DOUBLE as the nearest one.
 */
public record Comparisons(Coercion coercion) {
  /** {@code TIMESTAMP '...'}, which may be finer than the millisecond that it is cut to. */
  public static final String TIME_LITERAL = "$TIME_LITERAL";

  Expr compare(Op op, Expr left, Expr right) {
    if (PendingComparison.waitsFor(left) || PendingComparison.waitsFor(right)) {
      Expr _ = compare(op, PendingComparison.unanswered(left), PendingComparison.unanswered(right));
      return new PendingComparison(op, left, right);
    }
    requireComparable(op, left, right);
    if (firmness(left) < firmness(right)) {
      return compare(op.mirrored(), /* left= */ right, /* right= */ left);
    }
    if (Decimals.isWide(left) && Decimals.isExact(right) && !Exprs.isNull(right)) {
      new Slips(coercion).checkBesideNumber(left, right);
      return new Compare(op, Decimals.compared(left, right), Exprs.of(0));
    }
    Expr restated = restated(right, left, op);
    if (restated != null) {
      return new Compare(op, operand(left, restated), restated);
    }
    if (isRestatable(right, left) && (op == Op.EQ || op == Op.NE)) {
      return op == Op.EQ ? never(left) : new Expr.Not(never(left));
    }
    if (Typed.isText(right) && coercion.literals().isNull(coercion.castOrNull(right, DOUBLE))) {
      throw SqlErrors.invalid(
          "'%s' is not a number, so it has no order beside a %s"
              .formatted(coercion.literals().pin(right).text(), Typed.typeName(left)));
    }
    Expr sign =
        Exprs.call(
            "$COMPARE",
            LONG,
            Typed.bare(left),
            Decimals.formOf(left),
            Typed.bare(right),
            Decimals.formOf(right));
    return new Compare(op, sign, Exprs.of(0));
  }

  /** Compared as text, an array or a JSON string would silently differ from what it holds. */
  private void requireComparable(Op op, Expr one, Expr other) {
    new Slips(coercion).checkCompared(op, one, other);
    Nested first = Typed.nestedOf(one);
    Nested second = Typed.nestedOf(other);
    boolean alike = first == second && (first == null || op == Op.EQ || op == Op.NE);
    if (!alike && !Exprs.isNull(one) && !Exprs.isNull(other)) {
      throw SqlErrors.invalid(
          "JSON and arrays take only = and <>, with their own type: use JSON_VALUE or ARRAY_CONTAINS, or CAST to VARCHAR");
    }
  }

  /** Candidates that no value of the operand's type equals are left out. */
  public Expr in(Expr given, List<Expr> candidates) {
    Expr operand = Decimals.shown(given);
    int firmness = firmness(operand);
    Map<Expr, List<Expr>> lists = new LinkedHashMap<>();
    List<Expr> terms = new ArrayList<>();
    for (Expr candidate : Exprs.map(candidates, Decimals::shown)) {
      requireComparable(Op.EQ, operand, candidate);
      if (firmness < firmness(candidate)
          || PendingComparison.waitsFor(candidate)
          || (PendingComparison.waitsFor(operand) && !Exprs.isConstant(candidate))) {
        terms.add(compare(Op.EQ, operand, candidate));
        continue;
      }
      Expr restated = restated(candidate, operand, Op.EQ);
      if (restated != null) {
        lists.computeIfAbsent(operand(operand, restated), _ -> new ArrayList<>()).add(restated);
      } else if (!isRestatable(candidate, operand)) {
        terms.add(compare(Op.EQ, operand, candidate));
      }
    }
    lists.forEach((value, list) -> terms.add(new Expr.In(value, List.copyOf(list))));
    return terms.isEmpty()
        ? never(operand)
        : terms.size() == 1 ? terms.getFirst() : new Expr.Or(terms);
  }

  /**
   * A value as a key that has the same bits as the {@link #operand} of {@code firm} when the two
   * are equal, or is null.
   */
  public Expr asKeyFor(Expr value, Expr firm) {
    requireComparable(Op.EQ, value, firm);
    Expr shown = Decimals.shown(value);
    return shown.type() == DOUBLE && mayRoundAsDouble(firm) ? shown : inFormOf(shown, firm);
  }

  /** A value with the bits that it would have in the type of another, or null if that lacks it. */
  public Expr inFormOf(Expr given, Expr model) {
    Expr value = Decimals.shown(given);
    Expr firm = Decimals.shown(model);
    if (Exprs.isNull(value)) {
      return coercion.cast(value, firm.type());
    }
    if (Typed.isText(firm) != Typed.isText(value)) {
      throw textAgainst(Typed.isText(firm) ? value : firm);
    }
    Expr same = inSameForm(value, firm);
    return same != null ? same : fitted(value, firm, Op.EQ);
  }

  /** Whether two values are equal as keys only if they have the same bits. */
  public static boolean haveOneForm(Expr one, Expr other) {
    return one.type() == other.type()
        && Typed.typeOf(one) == Typed.typeOf(other)
        && Typed.typeOf(one) != DOUBLE
        && Decimals.scaleOf(one) == Decimals.scaleOf(other);
  }

  /** Whether several values of a decimal's type may have the same nearest double. */
  private static boolean mayRoundAsDouble(Expr number) {
    Decimal type = Typed.decimalOf(number);
    return type != null
        && type.precision() > Decimals.DOUBLE_DIGITS
        && (type.scale() > 0 || Decimals.isWide(number));
  }

  /** Whether this is a constant that at most one value of the firm side's type equals. */
  private boolean isRestatable(Expr value, Expr firm) {
    if (!Exprs.isConstant(value) || value.type() != DOUBLE || !mayRoundAsDouble(firm)) {
      return Exprs.isConstant(value);
    }
    double bound = Math.pow(10, Decimals.DOUBLE_DIGITS - Decimals.scaleOf(firm));
    Expr isSmall =
        new Compare(
            Op.LT, Exprs.call("ABS", DOUBLE, value), new Expr.Literal(Value.ofDouble(bound)));
    Expr ifSmall = new Expr.Case(List.of(isSmall), List.of(value), Exprs.nullOf(DOUBLE), DOUBLE);
    return !Decimals.isWide(firm) && !coercion.literals().isNull(ifSmall);
  }

  /** False, or null if the value is. */
  public static Expr never(Expr value) {
    return new Compare(Op.NE, Typed.bare(value), Typed.bare(value));
  }

  /** The less firm side of a comparison takes the other's type. */
  private static int firmness(Expr expr) {
    if (!Exprs.isConstant(expr) && !Exprs.isNull(expr)) {
      return 3;
    }
    return Exprs.isNull(expr) ? 0 : Typed.isText(expr) ? 1 : 2;
  }

  /** The firm side, in the form of what was restated for it. */
  public static Expr operand(Expr given, Expr restated) {
    Expr firm = Decimals.shown(given);
    if (restated.type() == DOUBLE && firm.type() != DOUBLE) {
      return fittedDouble(firm);
    }
    return firm.type() == BOOLEAN && restated.type() != BOOLEAN
        ? new Expr.Cast(firm, LONG)
        : Typed.bare(firm);
  }

  /** A value in the firm side's type that gives the same answers, or null if there is none. */
  private @Nullable Expr restated(Expr value, Expr firm, Op op) {
    if (Exprs.isNull(value)) {
      return coercion.cast(value, firm.type());
    }
    if (Typed.bare(value) instanceof Expr.Call(String name, List<Expr> parts, _)
        && name.equals(TIME_LITERAL)
        && firm.type() == TIMESTAMP
        && !Exprs.isConstant(firm)) {
      Expr text = parts.getFirst();
      Comparisons inZone =
          parts.getLast().equals(Exprs.of(Clocks.UTC))
              ? new Comparisons(new Coercion(Clocks.UTC, coercion.literals(), coercion.use()))
              : this;
      return op == Op.EQ || op == Op.NE
          ? inZone.restated(text, firm, op)
          : inZone.fitted(text, firm, op);
    }
    if (firm.type() == TIMESTAMP || value.type() == TIMESTAMP) {
      new Slips(coercion).checkAsTime(firm.type() == TIMESTAMP ? value : firm);
    } else {
      new Slips(coercion).checkBesideNumber(firm, value);
    }
    boolean constant = Exprs.isConstant(value);
    if (Typed.isText(firm) != Typed.isText(value) && !(constant && Typed.isText(value))) {
      throw textAgainst(Typed.isText(firm) ? value : firm);
    }
    if (Typed.typeOf(firm) == LONG || firm.type() == DOUBLE) {
      coercion.requireNumberInWrite(value);
    }
    Expr same = inSameForm(value, firm);
    if (same != null || !isRestatable(value, firm)) {
      return same;
    }
    Expr fitted = fitted(value, firm, op);
    Literals literals = coercion.literals();
    if (!literals.isNull(fitted) || literals.isNull(value)) {
      return fitted;
    }
    if (fitted.type() == BOOLEAN) {
      throw SqlErrors.invalid(
          "'" + literals.pin(value).text() + "' is not a BOOLEAN: write TRUE or FALSE");
    }
    return null;
  }

  /** The value, if its bits compare with those of the firm side as they are. Otherwise null. */
  private @Nullable Expr inSameForm(Expr value, Expr firm) {
    if (!Decimals.isExact(firm) || !Decimals.isExact(value)) {
      return Typed.typeOf(firm) == Typed.typeOf(value) ? value : null;
    }
    if (Decimals.isWide(firm)) {
      return Decimals.text(value);
    }
    if (Decimals.isWide(value) || Decimals.scaleOf(firm) != Decimals.scaleOf(value)) {
      return null;
    }
    boolean asNumber = firm.type() == BOOLEAN && value.type() != BOOLEAN;
    return coercion.cast(Typed.bare(value), asNumber ? LONG : firm.type());
  }

  /** Gives null at run time for a value that the firm side's type lacks. */
  private Expr fitted(Expr value, Expr firm, Op op) {
    RoundingMode mode =
        switch (op) {
          case EQ, NE -> RoundingMode.UNNECESSARY;
          case LT, GE -> RoundingMode.CEILING;
          case LE, GT -> RoundingMode.FLOOR;
        };
    if (Typed.isText(value) && firm.type() == TIMESTAMP) {
      int direction = mode == RoundingMode.CEILING ? 1 : mode == RoundingMode.FLOOR ? -1 : 0;
      return Exprs.call(
          "$TIME_BOUND", TIMESTAMP, value, Exprs.of(direction), Exprs.of(coercion.zone()));
    }
    if (Typed.isText(value) && firm.type() == BOOLEAN) {
      return coercion.castOrNull(value, BOOLEAN);
    }
    if (firm.type() == DOUBLE) {
      return fittedDouble(value);
    }
    if (Decimals.isWide(firm)) {
      return Decimals.text(value);
    }
    int scale = Decimals.scaleOf(firm);
    return Typed.isText(value) && scale == 0 && mode == RoundingMode.UNNECESSARY
        ? Exprs.call("$WHOLE", LONG, value)
        : Exprs.call(
            "$FIT",
            LONG,
            Typed.bare(value),
            Decimals.formOf(value),
            Exprs.of(scale),
            Exprs.of(mode.ordinal()));
  }

  private static Expr fittedDouble(Expr number) {
    return Exprs.call("$FIT_DOUBLE", DOUBLE, Typed.bare(number), Decimals.formOf(number));
  }

  /** Whether {@code '017'} is 17, and what {@code 'anon'} is, only the user knows. */
  public static VarveException textAgainst(Expr other) {
    return SqlErrors.invalid(
        "Cannot compare a VARCHAR with a %s: put the constant in quotes to compare text, or CAST one side"
            .formatted(Typed.typeName(other)));
  }
}
