package io.varve.query.sql.expr;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.Nested;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL types that the engine lacks. A DECIMAL or a quotient is {@link Decimals a long or a
 * string}, a DATE is a timestamp, JSON, arrays and sketches are strings, and a NULL of no type is a
 * null string, each wrapped in a call that only the binder sees. So is text that can only be a
 * quoted constant or null, to take the type beside it. A label counts only at the top of an
 * expression.
 */
public final class Labels {
  private static final String DECIMAL = "$DECIMAL";
  private static final String DATE = "$DATE";
  private static final String QUOTIENT = "$QUOTIENT";
  private static final String QUOTED = "$QUOTED";
  private static final String NESTED = "$NESTED";
  private static final String SKETCH = "$SKETCH";
  static final String UNTYPED = "$UNTYPED";

  private Labels() {}

  public static Expr decimal(Expr units, Decimal type) {
    return Exprs.call(
        DECIMAL, units.type(), bare(units), Exprs.of(type.precision()), Exprs.of(type.scale()));
  }

  public static Expr date(Expr midnight) {
    return Exprs.call(DATE, ColumnType.TIMESTAMP, bare(midnight));
  }

  /** Labels text that is known to be a value's only spelling. */
  public static Expr nested(Expr text, Nested type) {
    return Exprs.call(NESTED, ColumnType.STRING, bare(text), Exprs.of(type.name()));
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
    return expr instanceof Expr.Call(String name, List<Expr> parts, _)
            && name.equals(NESTED)
            && parts.getLast() instanceof Expr.Literal(Value type)
        ? Nested.valueOf(Objects.requireNonNull(type.text()))
        : null;
  }

  /** {@code hashed} names the type of its values, since equal ones of two types hash apart. */
  public static Expr sketch(Expr text, String hashed) {
    return Exprs.call(SKETCH, ColumnType.STRING, bare(text), Exprs.of(hashed));
  }

  /** Refuses values that are not all sketches of one type, and gives one of them. */
  public static Expr commonSketch(List<Expr> values) {
    if (!values.stream().allMatch(Labels::isSketch)
        || values.stream().map(each -> each.children().getLast()).distinct().count() > 1) {
      throw SqlErrors.invalid(
          "A sketch can meet only sketches of the same type of value: CAST the arguments of DS_THETA to one type");
    }
    return values.getFirst();
  }

  public static boolean isSketch(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(SKETCH);
  }

  /** Text that is one of some quoted constants, or null. */
  static Expr quoted(Expr text, List<Expr> quotes) {
    return new Expr.Call(
        QUOTED, Stream.concat(Stream.of(bare(text)), quotes.stream()).toList(), ColumnType.STRING);
  }

  /** Labels a quoted constant, so that it is still known as one when it has become a column. */
  public static Expr markedIfQuoted(Expr expr) {
    return expr instanceof Expr.Param && expr.type() == ColumnType.STRING
        ? quoted(expr, List.of(expr))
        : expr;
  }

  static boolean isQuoted(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(QUOTED);
  }

  /** The constants of {@link #quoted} text, or none for any other value. */
  static List<Expr> quotesOf(Expr expr) {
    return isQuoted(expr) ? expr.children().subList(1, expr.children().size()) : List.of();
  }

  /** An exact fraction, which users see as a DOUBLE. */
  public static Expr quotient(Expr text) {
    return Exprs.call(QUOTIENT, ColumnType.STRING, bare(text));
  }

  public static boolean isQuotient(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(QUOTIENT);
  }

  /** The type as SQL has it, whatever holds the values. A decimal counts as a LONG. */
  public static ColumnType typeOf(Expr expr) {
    return isDecimal(expr) ? ColumnType.LONG : isQuotient(expr) ? ColumnType.DOUBLE : expr.type();
  }

  public static boolean isText(Expr expr) {
    return typeOf(expr) == ColumnType.STRING;
  }

  static @Nullable Decimal decimalOf(Expr expr) {
    return expr instanceof Expr.Call(String name, List<Expr> parts, _)
            && name.equals(DECIMAL)
            && parts.get(1) instanceof Expr.Literal(Value precision)
            && parts.get(2) instanceof Expr.Literal(Value scale)
        ? new Decimal((int) precision.bits(), (int) scale.bits())
        : null;
  }

  public static boolean isDecimal(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(DECIMAL);
  }

  public static boolean isDate(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(DATE);
  }

  /**
   * Whether this is {@link Exprs#NULL}, or stands in for it. Any other null has a type, as a value
   * would.
   */
  public static boolean isUntyped(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(UNTYPED);
  }

  public static boolean isLabelled(Expr expr) {
    return isDecimal(expr)
        || isDate(expr)
        || isUntyped(expr)
        || isQuoted(expr)
        || isQuotient(expr)
        || isSketch(expr)
        || nestedOf(expr) != null;
  }

  public static Expr bare(Expr expr) {
    return isLabelled(expr) ? expr.children().getFirst() : expr;
  }

  /** Gives a value the label of another, from whose values it is chosen. */
  public static Expr like(Expr model, Expr value) {
    if (isUntyped(model)) {
      return Exprs.NULL;
    }
    if (isQuoted(model)) {
      return quoted(value, quotesOf(model));
    }
    if (isQuotient(model)) {
      return quotient(value);
    }
    if (isSketch(model)) {
      return Exprs.call(SKETCH, ColumnType.STRING, bare(value), model.children().getLast());
    }
    Nested nested = nestedOf(model);
    if (nested != null) {
      return nested(value, nested);
    }
    Decimal decimal = decimalOf(model);
    return decimal != null ? decimal(value, decimal) : isDate(model) ? date(value) : value;
  }

  /** A column in the place of an expression, with its label. Even two NULLs then differ. */
  public static Expr standIn(Expr expr, int index) {
    Expr column = new Expr.ColumnRef(index, expr.type());
    return isUntyped(expr) ? Exprs.call(UNTYPED, expr.type(), column) : like(expr, column);
  }

  /** Without a label anywhere, as the engine needs it. */
  public static Expr stripped(Expr expr) {
    return Exprs.mapChildren(bare(expr), Labels::stripped);
  }

  static Expr reference(int index, Column column) {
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
    Nested nested = nestedOf(expr);
    if (nested != null) {
      return nested.spelling();
    }
    return isSketch(expr)
        ? "sketch"
        : isDate(expr) ? "DATE" : SqlTypes.name(column("", Decimals.shown(expr)));
  }
}
