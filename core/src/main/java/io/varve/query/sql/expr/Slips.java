package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.Stream;

/**
 * Refuses numbers that implicit casts would give a meaning which their writer cannot have meant.
 * Such a condition is true of every row, or of none.
 */
public record Slips(Coercion coercion) {
  /** In 1980. Epoch seconds, 20261101 and 202611011200 are all nearer to 0. */
  private static final double LEAST_MILLIS = 3.2e11;

  /** In 2286. Epoch microseconds and 20261101120000 are further. */
  private static final double MOST_MILLIS = 1e13;

  private static final double YEAR_9999_MILLIS = 2.5337e14;
  private static final double YEAR_10000_MILLIS = 2.5341e14;

  /** Druid's end of time. */
  private static final double HALF_THE_LARGEST_LONG = 0x1p62;

  /** No difference or quotient of a date's three numbers is larger. */
  private static final double MOST_OF_A_DATE = 9999;

  /** For a value that is compared with a time, or cast to one. */
  public void checkAsTime(Expr value) {
    checkForDate(value);
    if (value.type() == ColumnType.BOOLEAN && isChecked(value)) {
      throw SqlErrors.invalid("A BOOLEAN is no time, and cannot be compared with one");
    }
    for (Expr number : Outcomes.of(value)) {
      if (isUnlikely(number, 1)) {
        throw SqlErrors.invalid(
            "The number %s is no likely time in epoch milliseconds: put a date in quotes, as in '2026-11-01', or write MILLIS_TO_TIMESTAMP(%1$s)"
                .formatted(shown(number)));
      }
    }
  }

  /** For a value that is compared with a number, which may be a time counted from 1970. */
  public void checkBesideNumber(Expr number, Expr value) {
    if (EpochCount.isPlain(number)) {
      checkForDate(value);
    }
    if (coercion.use() == Coercion.Use.WRITE) {
      Outcomes.of(value).stream()
          .filter(Exprs::isConstant)
          .forEach(constant -> checkUnit(number, constant));
    }
  }

  private void checkUnit(Expr number, Expr value) {
    Expr given = Typed.isText(value) ? new Expr.Cast(Typed.bare(value), ColumnType.DOUBLE) : value;
    OptionalDouble unit = new EpochCount(coercion).unitMillisOf(number);
    if (unit.isEmpty()) {
      return;
    }
    checkForDate(value);
    if (isUnlikely(given, unit.getAsDouble())) {
      throw SqlErrors.invalid(
          "The number %s is no likely time in the unit of the other side, which counts from 1970: compare the time itself with a date in quotes, as in '2026-11-01'"
              .formatted(shown(value)));
    }
  }

  private boolean isUnlikely(Expr time, double unitMillis) {
    return coercion.use() == Coercion.Use.WRITE
        && isGivenNumber(time)
        && !isOpenStart(time)
        && likelySizes(unitMillis).noneMatch(sizes -> hasSize(time, sizes.least, sizes.most));
  }

  private record Sizes(double least, double most) {}

  /** The first and the last two stand for the open end of a range. */
  private static Stream<Sizes> likelySizes(double unitMillis) {
    return Stream.of(
        new Sizes(0, 0),
        new Sizes(LEAST_MILLIS / unitMillis, MOST_MILLIS / unitMillis),
        new Sizes(YEAR_9999_MILLIS / unitMillis, YEAR_10000_MILLIS / unitMillis),
        new Sizes(HALF_THE_LARGEST_LONG, Double.POSITIVE_INFINITY));
  }

  /** Whether it is a written 0 or -1, which as a time stands for the open start of a range. */
  public boolean isOpenStart(Expr value) {
    return isGivenNumber(value)
        && !isMadeOfDate(value)
        && holds(
            new Expr.In(coercion.cast(value, ColumnType.DOUBLE), List.of(literal(0), literal(-1))));
  }

  private String shown(Expr constant) {
    return String.valueOf(
        coercion.literals().pin(coercion.cast(constant, ColumnType.STRING)).text());
  }

  /** The same for a write's parameter, which is a time by the time that SQL sees it. */
  public static void checkParameter(long millis) {
    double size = Math.abs((double) millis);
    if (likelySizes(1).noneMatch(sizes -> sizes.least <= size && size <= sizes.most)) {
      throw SqlErrors.invalid(
          "The parameter %d is no likely time in epoch milliseconds: give it as text, as in \"2026-11-01\""
              .formatted(millis));
    }
  }

  /** Also for one that is parsed as a time: 2026-11-01 is 2014, and 11/01/2026 is 0. */
  public void checkForDate(Expr value) {
    if (coercion.use() != Coercion.Use.STORED_DEFINITION
        && Outcomes.of(value).stream().anyMatch(this::isMadeOfDate)) {
      throw SqlErrors.invalid(
          "A date needs quotes, as in '2026-11-01': without them it is arithmetic on its numbers");
    }
  }

  /** Whether a constant has a date in it, and nothing of a time's size. */
  private boolean isMadeOfDate(Expr value) {
    return Exprs.isConstant(value)
        && Exprs.contains(value, part -> part instanceof Expr.Arithmetic sum && readsAsDate(sum))
        && isGivenNumber(value)
        && hasSize(value, 0, MOST_OF_A_DATE);
  }

  private boolean readsAsDate(Expr.Arithmetic numbers) {
    var op = numbers.op();
    if ((op != Expr.Arithmetic.Op.SUBTRACT && op != Expr.Arithmetic.Op.DIVIDE)
        || !(numbers.right() instanceof Expr.Param last)) {
      return false;
    }
    return switch (numbers.left()) {
      case Expr.Param first -> isMonthBeside(first, last) || isMonthBeside(last, first);
      case Expr.Arithmetic start ->
          start.op() == op && start.children().stream().allMatch(Expr.Param.class::isInstance);
      default -> false;
    };
  }

  private boolean isMonthBeside(Expr month, Expr dayOrYear) {
    return hasSize(month, 1, 12) && (hasSize(dayOrYear, 1, 99) || hasSize(dayOrYear, 1900, 2199));
  }

  /**
   * For arithmetic on three written numbers. A write takes none that reads as a date.
   *
   * @param assigned whether it is part of a new value, where {@code 30-5-10} is likelier an amount
   */
  public void checkWritten(Expr arithmetic, boolean assigned) {
    if (coercion.use() == Coercion.Use.WRITE
        && arithmetic instanceof Expr.Arithmetic(var op, Expr.Arithmetic start, Expr last, _)
        && isDate(
            start.left(), start.right(), last, !assigned || op == Expr.Arithmetic.Op.DIVIDE)) {
      checkForDate(arithmetic);
    }
  }

  /** Its year comes first or last. */
  private boolean isDate(Expr first, Expr second, Expr last, boolean shortYears) {
    return (hasSize(first, 1900, 2199) && isMonthAndDay(second, last))
        || ((hasSize(last, 1900, 2199) || (shortYears && hasSize(last, 10, 99)))
            && (isMonthAndDay(first, second) || isMonthAndDay(second, first)));
  }

  private boolean isMonthAndDay(Expr month, Expr day) {
    return hasSize(month, 1, 12) && hasSize(day, 1, 31);
  }

  /**
   * For a value that is compared with the result of an operator such as {@code <}, BETWEEN or IN.
   *
   * @param chained whether it follows a comparison, where even 0 and 1 read as {@code 0 < x < 1}
   */
  public void checkBesideCondition(Expr value, boolean chained) {
    if (value.type() == ColumnType.BOOLEAN || !isChecked(value)) {
      return;
    }
    boolean isWord =
        Typed.isText(value)
            && Exprs.isConstant(value)
            && coercion.literals().isNull(new Expr.Cast(Typed.bare(value), ColumnType.DOUBLE));
    if (!isWord
        && (chained
            || !Exprs.isConstant(value)
            || !(hasSize(value, 0, 0) || hasSize(value, 1, 1)))) {
      throw SqlErrors.invalid(
          "Comparisons cannot be chained: write a < b AND b < c, or compare a condition with TRUE or FALSE");
    }
  }

  /**
   * For the sides of any comparison. A boolean meets a constant number if that tells 0 from 1.
   * Otherwise it may only be tested for equality: in a query with any number, and in a write with
   * one that is not constant.
   */
  void checkCompared(Expr.Compare.Op op, Expr left, Expr right) {
    if (left.type() != ColumnType.BOOLEAN) {
      if (right.type() == ColumnType.BOOLEAN) {
        checkCompared(op.mirrored(), /* left= */ right, /* right= */ left);
      }
      return;
    }
    if (right.type() == ColumnType.BOOLEAN
        || Typed.isText(right)
        || !isChecked(left)
        || !isChecked(right)) {
      return;
    }
    if (right.type() == ColumnType.TIMESTAMP) {
      checkAsTime(left);
    }
    boolean equality = op == Expr.Compare.Op.EQ || op == Expr.Compare.Op.NE;
    boolean safe =
        Exprs.isConstant(right)
            ? (equality && coercion.use() == Coercion.Use.QUERY) || !isAlikeForBoth(op, right)
            : equality;
    if (!safe) {
      throw SqlErrors.invalid(
          "A BOOLEAN is only 0 or 1 beside a number: compare it with TRUE or FALSE, or CAST it to BIGINT");
    }
  }

  private boolean isAlikeForBoth(Expr.Compare.Op op, Expr number) {
    Expr given = coercion.cast(number, ColumnType.DOUBLE);
    return holds(
        new Expr.Compare(
            Expr.Compare.Op.EQ,
            new Expr.Compare(op, literal(0), given),
            new Expr.Compare(op, literal(1), given)));
  }

  private boolean isChecked(Expr value) {
    return coercion.use() != Coercion.Use.STORED_DEFINITION && !Exprs.isNull(value);
  }

  private boolean isGivenNumber(Expr value) {
    ColumnType type = Typed.typeOf(value);
    return (type == ColumnType.LONG || type == ColumnType.DOUBLE)
        && Exprs.isConstant(value)
        && !coercion.literals().isNull(value);
  }

  private boolean hasSize(Expr number, double least, double most) {
    Expr size = Exprs.call("ABS", ColumnType.DOUBLE, coercion.cast(number, ColumnType.DOUBLE));
    return holds(
        Exprs.and(
            List.of(
                new Expr.Compare(Expr.Compare.Op.GE, size, literal(least)),
                new Expr.Compare(Expr.Compare.Op.LE, size, literal(most)))));
  }

  /** It asks only whether a constant is null, so that a cached plan still serves other values. */
  private boolean holds(Expr condition) {
    return !coercion
        .literals()
        .isNull(
            new Expr.Case(
                List.of(condition),
                List.of(Exprs.of(1)),
                Exprs.nullOf(ColumnType.LONG),
                ColumnType.LONG));
  }

  private static Expr literal(double number) {
    return new Expr.Literal(Value.ofDouble(number));
  }
}
