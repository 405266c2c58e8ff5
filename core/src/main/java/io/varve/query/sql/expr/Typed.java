package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.SqlType.Clock.Origin;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value whose {@link SqlType} says more than the engine's type for it. Any other expression has
 * the {@link SqlType.Plain plain} type of its result.
 */
public record Typed(Expr value, SqlType sqlType) implements Expr.Planned {
  @Override
  public ColumnType type() {
    return value.type();
  }

  @Override
  public List<Expr> operands() {
    return List.of(value);
  }

  @Override
  public Expr withOperands(List<Expr> others) {
    return new Typed(others.getFirst(), sqlType);
  }

  public static SqlType of(Expr expr) {
    return expr instanceof Typed typed ? typed.sqlType : new SqlType.Plain(expr.type());
  }

  static Expr as(SqlType type, Expr value) {
    return new Typed(bare(value), type);
  }

  public static Expr decimal(Expr units, Decimal type) {
    return as(new SqlType.Exact(type), units);
  }

  public static Expr date(Expr midnight) {
    return as(new SqlType.Day(), midnight);
  }

  public static Expr clock(Expr time) {
    return as(new SqlType.Clock(Origin.TIMESTAMP), time);
  }

  public static Expr foreignClock(Expr time) {
    return as(new SqlType.Clock(Origin.OTHER_ZONE), time);
  }

  public static Expr timeOfDate(Expr time) {
    return as(new SqlType.Clock(Origin.DATE), time);
  }

  /** Whether this is a DATE, perhaps with some hours added. */
  public static boolean isFromDate(Expr expr) {
    return isDate(expr) || of(expr).equals(new SqlType.Clock(Origin.DATE));
  }

  static Expr skippedClock(Expr reading) {
    return as(new SqlType.Clock(Origin.SKIPPED), reading);
  }

  /** Whether this is a clock's time that is held as a {@linkplain Clocks reading}. */
  public static boolean isReading(Expr expr) {
    return of(expr) instanceof SqlType.Clock(Origin origin)
        && (origin == Origin.OTHER_ZONE || origin == Origin.SKIPPED);
  }

  static boolean isOfOtherZone(Expr expr) {
    return of(expr).equals(new SqlType.Clock(Origin.OTHER_ZONE));
  }

  /** Whether a time has no zone of its own. */
  public static boolean isClock(Expr expr) {
    return isDate(expr) || of(expr) instanceof SqlType.Clock;
  }

  /** A time that was computed from another, and so has no zone if that has none. */
  public static Expr timeFrom(Expr source, Expr time) {
    return isDate(source) ? clock(time) : isClock(source) ? like(source, time) : time;
  }

  /** For text that is known to be a value's only spelling. */
  public static Expr nested(Expr text, Nested type) {
    return as(new SqlType.Document(type), text);
  }

  /** Any text as a JSON value or an array. It fails for a row in which it is none. */
  public static Expr asNested(Expr text, Nested type) {
    Nested given = nestedOf(text);
    return nested(
        given == type || (given != null && type == Nested.JSON)
            ? text
            : Exprs.call("$NESTED_OF", ColumnType.STRING, bare(text), Exprs.of(type.name())),
        type);
  }

  public static @Nullable Nested nestedOf(Expr expr) {
    return of(expr) instanceof SqlType.Document(Nested kind) ? kind : null;
  }

  public static Expr sketch(Expr text, String hashed) {
    return as(new SqlType.Sketch(hashed), text);
  }

  /** Refuses values that are not all sketches of one type, and gives one of them. */
  public static Expr commonSketch(List<Expr> values) {
    if (!values.stream().allMatch(Typed::isSketch)
        || values.stream().map(Typed::of).distinct().count() > 1) {
      throw SqlErrors.invalid(
          "A sketch can meet only sketches of the same type of value: CAST the arguments of DS_THETA to one type");
    }
    return values.getFirst();
  }

  public static boolean isSketch(Expr expr) {
    return of(expr) instanceof SqlType.Sketch;
  }

  static Expr quoted(Expr text, List<Expr> quotes) {
    return as(new SqlType.Quoted(quotes), text);
  }

  /** So that a quoted constant is still known as one when it has become a column. */
  public static Expr markedIfQuoted(Expr expr) {
    return expr instanceof Expr.Param && expr.type() == ColumnType.STRING
        ? quoted(expr, List.of(expr))
        : expr;
  }

  static boolean isQuoted(Expr expr) {
    return of(expr) instanceof SqlType.Quoted;
  }

  /** The constants of {@link SqlType.Quoted quoted} text, or none for any other value. */
  static List<Expr> quotesOf(Expr expr) {
    return of(expr) instanceof SqlType.Quoted(List<Expr> quotes) ? quotes : List.of();
  }

  public static Expr quotient(Expr text) {
    return as(new SqlType.Quotient(), text);
  }

  public static boolean isQuotient(Expr expr) {
    return of(expr) instanceof SqlType.Quotient;
  }

  /** The type as users see it, whatever holds the values. A decimal counts as a LONG. */
  public static ColumnType typeOf(Expr expr) {
    return isDecimal(expr) ? ColumnType.LONG : isQuotient(expr) ? ColumnType.DOUBLE : expr.type();
  }

  public static boolean isText(Expr expr) {
    return typeOf(expr) == ColumnType.STRING;
  }

  static @Nullable Decimal decimalOf(Expr expr) {
    return of(expr) instanceof SqlType.Exact(Decimal digits) ? digits : null;
  }

  public static boolean isDecimal(Expr expr) {
    return of(expr) instanceof SqlType.Exact;
  }

  public static boolean isDate(Expr expr) {
    return of(expr) instanceof SqlType.Day;
  }

  /**
   * Whether this is {@link Exprs#NULL}, or stands in for it. Any other null has a type, as a value
   * would.
   */
  public static boolean isUntyped(Expr expr) {
    return expr instanceof Typed(_, SqlType type)
        && (type instanceof SqlType.Untyped || type instanceof SqlType.Open);
  }

  /** The same bits, with their plain type. */
  public static Expr bare(Expr expr) {
    return expr instanceof Typed typed ? typed.value : expr;
  }

  /** Gives a value the type of another, from whose values it is chosen. */
  public static Expr like(Expr model, Expr value) {
    if (isUntyped(model)) {
      return Exprs.NULL;
    }
    return model instanceof Typed typed ? as(typed.sqlType, value) : value;
  }

  /** A column in the place of an expression, with its type. Even two NULLs then differ. */
  public static Expr standIn(Expr expr, int index) {
    Expr column = new Expr.ColumnRef(index, expr.type());
    return expr instanceof Typed typed ? as(typed.sqlType, column) : column;
  }

  /** With plain types throughout, as the engine needs it. */
  public static Expr stripped(Expr expr) {
    return expr instanceof Typed typed
        ? stripped(typed.value)
        : Exprs.mapChildren(expr, Typed::stripped);
  }

  public static Expr reference(int index, Column column) {
    Expr reference = new Expr.ColumnRef(index, column.type());
    if (column.nested() != null) {
      return nested(reference, column.nested());
    }
    Decimal decimal = column.decimal();
    return decimal == null ? reference : decimal(reference, decimal);
  }

  public static Column column(String name, Expr output) {
    return new Column(name, output.type(), decimalOf(output), null, nestedOf(output));
  }

  public static String typeName(Expr expr) {
    return switch (of(expr)) {
      case SqlType.Document(Nested kind) -> kind.spelling();
      case SqlType.Sketch _ -> "sketch";
      case SqlType.Day _ -> "DATE";
      default -> SqlTypes.name(column("", Decimals.shown(expr)));
    };
  }
}
