package io.varve.query.sql.expr;

import static io.varve.schema.ColumnType.BOOLEAN;
import static io.varve.schema.ColumnType.DOUBLE;
import static io.varve.schema.ColumnType.LONG;
import static io.varve.schema.ColumnType.STRING;
import static io.varve.schema.ColumnType.TIMESTAMP;

import io.varve.query.function.Failures;
import io.varve.query.function.MixedDivision;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.schema.Nested;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Adds the casts that SQL leaves implicit. Text and times convert in the query's zone.
 *
 * @param postgres whether the text that is being bound means what it does in Postgres
 */
public record Coercion(String zone, Literals literals, Use use, boolean postgres) {
  public Coercion(String zone, Literals literals, Use use) {
    this(zone, literals, use, false);
  }

  /** What the SQL is for, which decides how much is refused. */
  public enum Use {
    QUERY,
    /** A statement that changes a table, or a new definition of one. */
    WRITE,
    /** An earlier release may have accepted it, and it must go on taking rows. */
    STORED_DEFINITION
  }

  static final String DATE_PATTERN = "yyyy-MM-dd";
  private static final int QUOTED_CHARS = 60;

  public Decimals decimals() {
    return literals.decimals();
  }

  public Clocks clocks() {
    return new Clocks(this);
  }

  public PostgresNumbers numbers() {
    return new PostgresNumbers(this);
  }

  public Blanks blanks() {
    return literals.blanks();
  }

  /** Whether a CAST that is written out fails for text that does not parse, as all others do. */
  public boolean castsStrictly() {
    return use != Use.QUERY || literals.castsStrictly();
  }

  /** As {@link #cast}, but text that does not parse gives null. */
  public Expr castOrNull(Expr given, ColumnType type) {
    if (!Typed.isText(given) || Exprs.isNull(given) || type == STRING) {
      return cast(given, type);
    }
    if (type == TIMESTAMP) {
      new Slips(this).checkAsTime(given);
    }
    return fromText(Typed.bare(given), type);
  }

  /** The result has a plain type. */
  public Expr cast(Expr given, ColumnType type) {
    if (type == TIMESTAMP) {
      new Slips(this).checkAsTime(given);
    }
    return converted(blanks().as(ParameterType.of(type), given), type);
  }

  /** The time of a number that is known to be epoch milliseconds. */
  public Expr timeOf(Expr millis) {
    new Slips(this).checkForDate(millis);
    return converted(cast(millis, LONG), TIMESTAMP);
  }

  private Expr converted(Expr given, ColumnType type) {
    if (Exprs.isNull(given)) {
      return new Expr.Literal(Value.nullOf(type));
    }
    if (Decimals.isFractional(given)) {
      return fromFractional(given, type);
    }
    boolean reading = Typed.isReading(given);
    Expr expr =
        reading && type != STRING ? clocks().instantOf(Typed.bare(given)) : Typed.bare(given);
    Expr operand =
        expr.type() != type && Exprs.isLongLike(type) ? Exprs.withoutRelabelling(expr) : expr;
    ColumnType from = operand.type();
    if (from == type) {
      return operand;
    }
    if (from == STRING) {
      Expr text = type == LONG || type == DOUBLE ? readAsNumber(operand) : operand;
      return unlessUnread(text, fromText(text, type));
    }
    if (postgres && type == STRING && from == DOUBLE) {
      return new PostgresTexts(this).ofDouble(operand);
    }
    if (postgres && type == STRING && from == TIMESTAMP && !Typed.isDate(given)) {
      return new PostgresTexts(this).ofTime(given);
    }
    if (from == TIMESTAMP && type == STRING) {
      String pattern = Typed.isDate(given) ? DATE_PATTERN : "yyyy-MM-dd HH:mm:ss";
      return Exprs.call(
          "TIME_FORMAT", STRING, operand, Exprs.of(pattern), Exprs.of(reading ? Clocks.UTC : zone));
    }
    return new Expr.Cast(operand, type);
  }

  private Expr fromText(Expr text, ColumnType type) {
    String function = Exprs.isOwnConstant(text) ? "$TIMESTAMP" : "$TIMESTAMP_OR_NULL";
    return type == TIMESTAMP
        ? Exprs.call(function, TIMESTAMP, text, Exprs.of(zone))
        : new Expr.Cast(text, type);
  }

  /** What was read from a value. Where text gave null it fails, unless that text is blank. */
  public Expr unlessUnread(Expr given, Expr read) {
    if (!Typed.isText(given)
        || Exprs.isNull(given)
        || (Exprs.isOwnConstant(given) && !literals.isNull(Typed.bare(read)))) {
      return read;
    }
    Expr text = Exprs.call("BTRIM", STRING, Typed.bare(given), Exprs.of(" \t\r\n"));
    Expr message =
        Exprs.call(
            "CONCAT",
            STRING,
            Exprs.of("'"),
            Exprs.call("LEFT", STRING, text, Exprs.of(QUOTED_CHARS)),
            Exprs.of(
                "' cannot be read as a %s: correct it, or use TRY_CAST to get null"
                    .formatted(Typed.typeName(read))));
    Expr failure =
        new Expr.Case(
            List.of(new Expr.Compare(Expr.Compare.Op.NE, text, Exprs.of(""))),
            List.of(Failures.withMessage(message, read.type())),
            Exprs.nullOf(read.type()),
            read.type());
    return Typed.like(read, new Expr.Coalesce(List.of(Typed.bare(read), failure), read.type()));
  }

  /** The value, which is about to be cast to a number. A write's own text is checked at once. */
  public Expr readAsNumber(Expr value) {
    if (Exprs.isOwnConstant(value)) {
      requireNumberInWrite(value);
    }
    return value;
  }

  /** A query takes text that is no number as null or unequal. A write would lose rows that way. */
  void requireNumberInWrite(Expr constant) {
    if (use != Use.QUERY
        && Typed.isText(constant)
        && !literals.isNull(constant)
        && literals.isNull(new Expr.Cast(Typed.bare(constant), DOUBLE))) {
      throw SqlErrors.invalid(
          "'%s' is not a number: give each number by itself, without separators, or CAST the other side to VARCHAR"
              .formatted(literals.pin(constant).text()));
    }
  }

  private Expr fromFractional(Expr number, ColumnType type) {
    return switch (type) {
      case DOUBLE -> Decimals.toDouble(number);
      case STRING ->
          Typed.isQuotient(number)
              ? cast(Decimals.toDouble(number), type)
              : Exprs.call(
                  "$DECIMAL_TEXT",
                  STRING,
                  Typed.bare(number),
                  Decimals.formOf(number),
                  Exprs.of(Decimals.scaleOf(number)));
      case BOOLEAN -> cast(Decimals.toDouble(number), type);
      case LONG, TIMESTAMP -> cast(Decimals.toLong(number), type);
    };
  }

  /**
   * A conversion that the user did not ask for fails the query rather than round what may be an id:
   * a BIGINT, a table's whole decimal, or text that spells one.
   */
  Expr losslessDouble(Expr expr) {
    return mayBeId(expr) ? Decimals.toSameDouble(expr) : cast(expr, DOUBLE);
  }

  private static boolean mayBeId(Expr expr) {
    boolean amount = Decimals.scaleOf(expr) > 0 || Decimals.isComputed(expr);
    return !amount && Typed.typeOf(expr) != DOUBLE && !Exprs.isNull(expr);
  }

  /** The same check for an exact number that becomes a quotient, and so is shown as a double. */
  private static Expr heldByDouble(Expr exact) {
    return mayBeId(exact) ? new Expr.Cast(Decimals.toSameDouble(exact), LONG) : exact;
  }

  /** Brings the values that one expression may yield to one type. */
  public List<Expr> alternatives(List<Expr> values) {
    List<Expr> given = new PostgresTexts(this).besideClocks(blanks().alike(values));
    if (given.stream().allMatch(Typed::isUntyped)) {
      return given;
    }
    if (postgres && all(given, PostgresNumbers::isSmall)) {
      return Exprs.map(given, value -> PostgresNumbers.small(cast(value, LONG)));
    }
    if (given.stream().anyMatch(Typed::isSketch)) {
      Expr model =
          Typed.commonSketch(given.stream().filter(value -> !Typed.isUntyped(value)).toList());
      return Exprs.map(given, value -> Typed.like(model, cast(value, STRING)));
    }
    for (Nested type : Nested.values()) {
      if (all(given, value -> Typed.nestedOf(value) == type)) {
        return Exprs.map(given, value -> Typed.nested(cast(value, STRING), type));
      }
    }
    Set<ColumnType> types = typesOf(given);
    if (all(given, Typed::isQuoted)) {
      List<Expr> quotes =
          given.stream().flatMap(value -> Typed.quotesOf(value).stream()).distinct().toList();
      return Exprs.map(given, value -> Typed.quoted(value, quotes));
    }
    List<Expr> typed =
        types.contains(STRING) && types.size() > 1
            ? Exprs.map(given, value -> new QuotedText(this).as(widest(types), value))
            : given;
    if (typesOf(typed).contains(STRING)) {
      return Exprs.map(given, value -> cast(value, STRING));
    }
    ColumnType type = widest(typesOf(typed));
    if (typed.stream().anyMatch(Decimals::isFractional)
        && all(typed, value -> Decimals.isExact(value) && value.type() != TIMESTAMP)) {
      List<Expr> numbers = Exprs.map(typed, value -> number(value, "A choice"));
      return decimals()
          .alternatives(type == DOUBLE ? Exprs.map(numbers, Coercion::heldByDouble) : numbers);
    }
    if (type == DOUBLE) {
      return Exprs.map(typed, this::losslessDouble);
    }
    boolean dates = all(typed, Typed::isDate);
    List<Expr> plain = Exprs.map(typed, value -> cast(value, type));
    boolean clocks = all(given, value -> Typed.isClock(value) || Typed.isText(value));
    if (clocks && typed.stream().anyMatch(Typed::isReading)) {
      return clocks().alternatives(typed);
    }
    if (!dates && all(typed, Typed::isFromDate)) {
      return Exprs.map(plain, Typed::timeOfDate);
    }
    return dates ? Exprs.map(plain, Typed::date) : clocks ? Exprs.map(plain, Typed::clock) : plain;
  }

  /** A number for arithmetic: text is read as a double, and a boolean as 0 or 1. */
  public Expr number(Expr given, String use) {
    Expr expr = blanks().byDefaultAs(ParameterType.DECIMAL, given);
    if (Typed.isUntyped(expr)) {
      return cast(expr, LONG);
    }
    if (Typed.isSketch(expr) || Typed.nestedOf(expr) != null) {
      throw SqlErrors.invalid(use + " needs a number, not a " + Typed.typeName(expr));
    }
    return switch (Typed.typeOf(expr)) {
      case LONG, DOUBLE -> expr;
      case BOOLEAN -> cast(expr, LONG);
      case STRING -> unlessUnread(expr, losslessDouble(readAsNumber(expr)));
      case TIMESTAMP ->
          throw SqlErrors.invalid(
              use
                  + " needs a number, not a TIMESTAMP: use an INTERVAL, TIMESTAMPDIFF or TIMESTAMP_TO_MILLIS");
    };
  }

  public Expr arithmetic(Expr.Arithmetic.Op op, Expr left, Expr right) {
    Expr one = number(left, "Arithmetic");
    Expr other = number(right, "Arithmetic");
    if (Decimals.isExact(one) && Decimals.isExact(other)) {
      return Decimals.isFractional(one) || Decimals.isFractional(other)
          ? decimals().arithmetic(op, one, other)
          : new Expr.Arithmetic(op, one, other, LONG);
    }
    return op == Expr.Arithmetic.Op.MODULO && (left.type() != DOUBLE || right.type() != DOUBLE)
        ? mixed(MixedDivision.REMAINDER, DOUBLE, left, right)
        : new Expr.Arithmetic(op, cast(one, DOUBLE), cast(other, DOUBLE), DOUBLE);
  }

  /** DIV: the whole part of a quotient. */
  public Expr wholeQuotient(List<Expr> given) {
    List<Expr> sides =
        Exprs.map(given, side -> side.type() == TIMESTAMP ? cast(side, LONG) : number(side, "DIV"));
    return sides.stream().allMatch(Decimals::isExact)
        ? cast(arithmetic(Expr.Arithmetic.Op.DIVIDE, sides.getFirst(), sides.getLast()), LONG)
        : mixed(MixedDivision.QUOTIENT, LONG, given.getFirst(), given.getLast());
  }

  private static Expr mixed(String function, ColumnType type, Expr left, Expr right) {
    Expr dividend = Decimals.shown(left);
    Expr divisor = Decimals.shown(right);
    return Exprs.call(
        function,
        type,
        Typed.bare(dividend),
        Decimals.formOf(dividend),
        Typed.bare(divisor),
        Decimals.formOf(divisor));
  }

  /** Prepares values that are compared with each other. */
  public List<Expr> comparable(List<Expr> values) {
    return clocks().alike(new PostgresTexts(this).besideClocks(blanks().alike(values)));
  }

  public Expr compare(Expr.Compare.Op op, Expr left, Expr right) {
    List<Expr> sides = comparable(List.of(left, right));
    return new Comparisons(this)
        .compare(op, Decimals.shown(sides.getFirst()), Decimals.shown(sides.getLast()));
  }

  public Expr condition(Expr expr, String use) {
    if (expr.type() != BOOLEAN && !Exprs.isNull(expr)) {
      throw SqlErrors.invalid(use + " needs a condition, not a " + Typed.typeName(expr));
    }
    return cast(expr, BOOLEAN);
  }

  static Set<ColumnType> typesOf(List<Expr> exprs) {
    Set<ColumnType> types = EnumSet.noneOf(ColumnType.class);
    exprs.stream()
        .filter(expr -> !Typed.isUntyped(expr))
        .forEach(expr -> types.add(Typed.typeOf(expr)));
    return types;
  }

  /** A bare NULL passes any test. */
  private static boolean all(List<Expr> exprs, Predicate<Expr> test) {
    return exprs.stream().allMatch(test.or(Typed::isUntyped));
  }

  private static ColumnType widest(Set<ColumnType> types) {
    return List.of(DOUBLE, TIMESTAMP, LONG, BOOLEAN).stream()
        .filter(types::contains)
        .findFirst()
        .orElse(STRING);
  }
}
