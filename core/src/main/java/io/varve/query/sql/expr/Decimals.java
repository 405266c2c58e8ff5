package io.varve.query.sql.expr;

import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;

import io.varve.query.function.ExactNumbers;
import io.varve.query.function.Formula;
import io.varve.query.function.Formula.Op;
import io.varve.query.function.Formula.Step;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Expr.Arithmetic;
import io.varve.query.plan.Rational;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Decimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Exact arithmetic. A result's type follows from its operands' types alone: BIGINT, DECIMAL or a
 * quotient.
 *
 * <p>A decimal is narrow, as a long that counts its last digit, or wide, as {@link Rational#text}.
 * Both give the same answers, but narrow arithmetic fails where a long overflows. A quotient is
 * always wide.
 *
 * @param wide whether every computed decimal is wide, so that nothing overflows
 */
public record Decimals(boolean wide) {
  /** A double holds every decimal of so many digits. */
  static final int DOUBLE_DIGITS = 15;

  /** Enough for a percentage of micros, and a long still holds a total of 92 billion. */
  private static final int SHORT_SCALE = 8;

  /** Whether this is anything but a double or text. */
  public static boolean isExact(Expr expr) {
    return expr.type() != DOUBLE && !Typed.isText(expr);
  }

  /** Whether this is a decimal or a quotient. */
  public static boolean isFractional(Expr expr) {
    return Typed.isDecimal(expr) || Typed.isQuotient(expr);
  }

  public static boolean isWide(Expr expr) {
    return expr.type() == STRING && isFractional(expr);
  }

  public static int scaleOf(Expr exact) {
    Decimal type = Typed.decimalOf(exact);
    return type == null ? 0 : type.scale();
  }

  /** What follows a number's bare value in the arguments of {@link ExactNumbers}. No quotient's. */
  public static Expr formOf(Expr number) {
    return Exprs.of(
        switch (number.type()) {
          case STRING -> isWide(number) ? ExactNumbers.WIDE : ExactNumbers.TEXT;
          case DOUBLE -> ExactNumbers.REAL;
          default -> scaleOf(number);
        });
  }

  /** Both sides must be exact. */
  public Expr arithmetic(Arithmetic.Op op, Expr left, Expr right) {
    List<Expr> sides = List.of(left, right);
    Step step = Step.of(Op.valueOf(op.name()));
    if (op == Arithmetic.Op.DIVIDE || Typed.isQuotient(left) || Typed.isQuotient(right)) {
      return Typed.quotient(Formulas.of(STRING, sides, step));
    }
    boolean product = op == Arithmetic.Op.MULTIPLY;
    int scale = product ? scaleOf(left) + scaleOf(right) : Math.max(scaleOf(left), scaleOf(right));
    if (scale > Rational.MAX_DIGITS) {
      throw SqlErrors.pastLimit("number of digits after a product's point", Rational.MAX_DIGITS);
    }
    Expr value =
        !staysNarrow(sides, scale)
            ? Formulas.of(STRING, sides, step)
            : product
                ? new Arithmetic(op, Typed.bare(left), Typed.bare(right), LONG)
                : new Arithmetic(op, units(left, scale), units(right, scale), LONG);
    return Typed.decimal(value, Decimal.ofScale(scale));
  }

  public static Expr quotient(Expr dividend, Expr divisor) {
    return Typed.quotient(Formulas.of(STRING, List.of(dividend, divisor), Step.of(Op.DIVIDE)));
  }

  private boolean staysNarrow(List<Expr> operands, int scale) {
    return !wide && scale <= Decimal.MAX_PRECISION && operands.stream().noneMatch(Decimals::isWide);
  }

  /** A narrow number's long, at a scale no smaller than its own. */
  private static Expr units(Expr narrow, int scale) {
    int more = scale - scaleOf(narrow);
    return more == 0
        ? Typed.bare(narrow)
        : new Arithmetic(
            Arithmetic.Op.MULTIPLY, Typed.bare(narrow), Exprs.of(Math.powExact(10L, more)), LONG);
  }

  /** Any number or text as {@link Rational#text}. */
  static Expr text(Expr number) {
    return isWide(number) ? Typed.bare(number) : Formulas.of(STRING, List.of(number));
  }

  /** A value whose bits, if it has a fraction, do not depend on whether it was computed. */
  public Expr inOneForm(Expr value) {
    return wide && Typed.isDecimal(value) && scaleOf(value) > 0 ? widened(value) : value;
  }

  /** The same decimal, wide. */
  public static Expr widened(Expr decimal) {
    return Typed.like(decimal, text(decimal));
  }

  /** The same number, narrow if it is a decimal. One that no long holds fails the query. */
  public static Expr narrowed(Expr number) {
    return isWide(number) && Typed.isDecimal(number)
        ? Typed.like(number, Formulas.of(LONG, List.of(number), Step.of(Op.SHIFT, scaleOf(number))))
        : number;
  }

  /** Brings exact numbers, of which one expression may yield any, to one type. */
  List<Expr> alternatives(List<Expr> values) {
    if (values.stream().anyMatch(Typed::isQuotient)) {
      return Exprs.map(values, value -> Typed.quotient(text(value)));
    }
    int scale = values.stream().mapToInt(Decimals::scaleOf).max().orElse(0);
    boolean alike = values.stream().allMatch(value -> !isWide(value) && scaleOf(value) == scale);
    boolean narrow = alike || staysNarrow(values, scale);
    return Exprs.map(
        values,
        value -> Typed.decimal(narrow ? units(value, scale) : text(value), Decimal.ofScale(scale)));
  }

  /**
   * A decimal and another, or a BIGINT, as longs that count the same digit. One that no long then
   * holds fails the query. Any other two values stay as they are.
   */
  public List<Expr> inOneScale(Expr one, Expr other) {
    List<Expr> both = List.of(one, other);
    return both.stream().anyMatch(Typed::isDecimal)
            && both.stream().allMatch(value -> Typed.typeOf(value) == LONG)
        ? Exprs.map(alternatives(both), Decimals::narrowed)
        : both;
  }

  /** The double that is nearest to an exact number. */
  public static Expr toDouble(Expr exact) {
    return isWide(exact) || scaleOf(exact) > 0
        ? Formulas.of(DOUBLE, List.of(exact))
        : new Expr.Cast(Typed.bare(exact), DOUBLE);
  }

  /** A long or text as a double with the same digits. If there is none, the query fails. */
  static Expr toSameDouble(Expr number) {
    return Exprs.call("$EXACT_DOUBLE", DOUBLE, Typed.bare(number), formOf(number));
  }

  /** Whether this is a decimal of a type that no table has, such as a literal's or a product's. */
  static boolean isComputed(Expr expr) {
    Decimal type = Typed.decimalOf(expr);
    return type != null && type.precision() > Decimal.MAX_PRECISION;
  }

  /** A quotient as the double that is shown, compared and sorted. Anything else is unchanged. */
  public static Expr shown(Expr expr) {
    return Typed.isQuotient(expr) ? toDouble(expr) : expr;
  }

  /** An exact number's whole part. One that no long holds fails the query. */
  static Expr toLong(Expr exact) {
    return isWide(exact) || scaleOf(exact) > 0
        ? Formulas.of(LONG, List.of(exact), Step.of(Op.ROUND, 0, RoundingMode.DOWN))
        : Typed.bare(exact);
  }

  /** Any number or text as a decimal. One that doesn't fit fails the query. */
  public Expr cast(Expr number, Decimal type) {
    Decimal from = Typed.decimalOf(number);
    if (from != null
        && !isWide(number)
        && from.precision() <= Decimal.MAX_PRECISION
        && type.precision() <= Decimal.MAX_PRECISION
        && from.scale() <= type.scale()
        && from.precision() - from.scale() <= type.precision() - type.scale()) {
      return Typed.decimal(units(number, type.scale()), type);
    }
    boolean narrow =
        type.precision() <= Decimal.MAX_PRECISION || staysNarrow(List.of(), type.scale());
    Step round = Step.of(Op.ROUND, type.scale(), RoundingMode.HALF_UP);
    return Typed.decimal(
        narrow
            ? Formulas.of(
                LONG, List.of(number), round, Step.fitting(type), Step.of(Op.SHIFT, type.scale()))
            : Formulas.of(STRING, List.of(number), round, Step.fitting(type)),
        type);
  }

  /** Whether {@link #cast} takes a number, or text. */
  public static Expr fits(Expr number, Decimal type) {
    Expr excess =
        Formulas.of(
            LONG,
            List.of(number),
            Step.of(Op.ROUND, type.scale(), RoundingMode.HALF_UP),
            Step.of(Op.SHIFT, type.scale() - type.precision()),
            Step.of(Op.ROUND, 0, RoundingMode.DOWN),
            Step.of(Op.OR_NULL));
    return new Expr.Compare(Expr.Compare.Op.EQ, excess, Exprs.of(0));
  }

  /** Whether a long holds the whole part of a double, a decimal or a quotient. */
  public static Expr fitsLong(Expr number) {
    if (isFractional(number)) {
      Step whole = Step.of(Op.ROUND, 0, RoundingMode.DOWN);
      return new Expr.Not(
          new Expr.IsNull(Formulas.of(LONG, List.of(number), whole, Step.of(Op.OR_NULL))));
    }
    return new Expr.And(
        List.of(
            new Expr.Compare(Expr.Compare.Op.GE, number, new Expr.Literal(Value.ofDouble(-0x1p63))),
            new Expr.Compare(
                Expr.Compare.Op.LT, number, new Expr.Literal(Value.ofDouble(0x1p63)))));
  }

  /** ROUND and its kin, for any number or text. The digits may be negative. */
  public Expr rounded(Expr number, long digits, RoundingMode mode) {
    int most = Typed.isDecimal(number) ? scaleOf(number) : Formula.MAX_ROUNDING;
    if (Typed.isDecimal(number) && digits >= most) {
      return number;
    }
    int kept = Math.clamp(digits, -Formula.MAX_ROUNDING, most);
    int scale = Math.max(0, kept);
    Step round = Step.of(Op.ROUND, kept, mode);
    return Typed.decimal(
        staysNarrow(List.of(), scale)
            ? Formulas.of(LONG, List.of(number), round, Step.of(Op.SHIFT, scale))
            : Formulas.of(STRING, List.of(number), round),
        Decimal.ofScale(scale));
  }

  /** The same for digits that differ from row to row, which leave the number's type as it is. */
  public static Expr rounded(Expr number, Expr digits, RoundingMode mode) {
    Expr value = Formulas.of(STRING, List.of(number, digits), Step.of(Op.ROUND_TO, 0, mode));
    return Typed.isQuotient(number)
        ? Typed.quotient(value)
        : Typed.decimal(value, Decimal.ofScale(scaleOf(number)));
  }

  /** ABS or SIGN. */
  public Expr signed(Op op, Expr number) {
    Expr value =
        staysNarrow(List.of(number), 0)
            ? Exprs.call(op.name(), LONG, Typed.bare(number))
            : Formulas.of(STRING, List.of(number), Step.of(op));
    return op == Op.SIGN && Typed.isDecimal(number)
        ? Typed.decimal(value, Decimal.ofScale(0))
        : Typed.like(number, value);
  }

  /** -1, 0 or 1, as one exact number is less than, equal to or greater than another. */
  static Expr compared(Expr left, Expr right) {
    return Formulas.of(LONG, List.of(left, right), Step.of(Op.COMPARE));
  }

  /** A SUM of decimals. {@code place} computes an aggregate somewhere. */
  public Expr sum(Aggregate sum, Function<Aggregate, Expr> place) {
    Expr decimal = Objects.requireNonNull(sum.argument());
    int scale = scaleOf(decimal);
    Decimal type = Decimal.ofScale(scale);
    if (staysNarrow(List.of(decimal), 0) || (isWide(decimal) && sum.distinct())) {
      return Typed.decimal(place.apply(sum), type);
    }
    if (!isWide(decimal)) {
      return Typed.decimal(sumOfUnits(sum, Typed.bare(decimal), scale, place), type);
    }
    // Most rows fit in a long all the same, and only the others need to become text.
    Expr units = Formulas.of(LONG, List.of(decimal), Step.of(Op.SHIFT, scale), Step.of(Op.OR_NULL));
    Expr isLarge = new Expr.IsNull(units);
    Expr filter = sum.filter() == null ? isLarge : Exprs.and(List.of(sum.filter(), isLarge));
    Expr small = Typed.decimal(sumOfUnits(sum, units, scale, place), type);
    Expr large =
        Typed.decimal(
            place.apply(new Aggregate(Aggregate.Kind.SUM, decimal, false, filter, 0)), type);
    Expr both = Formulas.of(STRING, List.of(small, large), Step.of(Op.ADD));
    return Typed.decimal(
        new Expr.Coalesce(List.of(both, Typed.bare(small), Typed.bare(large)), STRING), type);
  }

  /**
   * A SUM or AVG of quotients, which is a DOUBLE. Terms that are short decimals are added exactly,
   * and the others as doubles.
   *
   * @param total computes a SUM of decimals or doubles, with its SQL type
   * @param count of the terms for an AVG, or 1
   */
  public static Expr ofQuotients(Expr term, UnaryOperator<Expr> total, Expr count) {
    Expr units =
        Formulas.of(
            LONG, List.of(term), Step.of(Op.IF_SHORT, SHORT_SCALE), Step.of(Op.SHIFT, SHORT_SCALE));
    Expr exact = total.apply(Typed.decimal(units, Decimal.ofScale(SHORT_SCALE)));
    Expr rest =
        total.apply(Formulas.of(DOUBLE, List.of(term), Step.of(Op.UNLESS_SHORT, SHORT_SCALE)));
    return new Arithmetic(
        Arithmetic.Op.ADD,
        toDouble(quotient(exact, count)),
        new Arithmetic(Arithmetic.Op.DIVIDE, rest, toDouble(count), DOUBLE),
        DOUBLE);
  }

  private static Expr sumOfUnits(
      Aggregate sum, Expr units, int scale, Function<Aggregate, Expr> place) {
    Expr total =
        place.apply(new Aggregate(Aggregate.Kind.WIDE_SUM, units, sum.distinct(), sum.filter(), 0));
    return Formulas.of(
        STRING, List.of(Typed.decimal(total, Decimal.ofScale(0))), Step.of(Op.SHIFT, -scale));
  }
}
