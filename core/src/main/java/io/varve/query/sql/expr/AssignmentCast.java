package io.varve.query.sql.expr;

import io.varve.base.VarveException;
import io.varve.query.function.NotNull;
import io.varve.query.plan.Expr;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import io.varve.schema.InputField;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Fits a query's output to the column that stores it. Only what loses nothing is implicit. */
public final class AssignmentCast {
  private static final Set<String> CHECKS = Set.of("$FINITE", "$STORABLE_TIME", NotNull.NAME);

  private AssignmentCast() {}

  /**
   * {@code stored} gives the place of a table's own column, whose values were checked on their way
   * in, or -1 for any other value.
   */
  public static Expr of(Expr given, ToIntFunction<Expr> stored, Column column, Coercion coercion) {
    Expr value = coercion.clocks().shown(Decimals.shown(given));
    ColumnType to = column.type();
    Decimal decimal = column.decimal();
    if (Exprs.isNull(value)) {
      return coercion.cast(value, to);
    }
    if (Typed.isSketch(value)) {
      throw SqlErrors.invalid(
          "Column "
              + column.name()
              + " cannot keep a sketch: give a projection 'sketches' instead");
    }
    if (column.nested() != null && Typed.isText(value)) {
      return Typed.asNested(value, column.nested());
    }
    if (decimal != null) {
      if (Typed.typeOf(value) != ColumnType.LONG || Decimals.scaleOf(value) > decimal.scale()) {
        throw needsCast(value, column);
      }
      return coercion.decimals().cast(value, decimal);
    }
    ColumnType from = Typed.typeOf(value);
    if (from == ColumnType.LONG && to == ColumnType.DOUBLE) {
      return Decimals.isComputed(value)
          ? Exprs.call("$FINITE", to, Decimals.toDouble(value), Exprs.of(column.name()))
          : Decimals.toSameDouble(value);
    }
    boolean relabels =
        Exprs.isLongLike(to)
            && (Exprs.isLongLike(from) || (from == ColumnType.BOOLEAN && to == ColumnType.LONG));
    if ((from != to && !relabels) || Decimals.scaleOf(value) > 0) {
      throw needsCast(value, column);
    }
    Expr fitted = coercion.cast(value, to);
    boolean isTime = column.name().equals(Column.TIME.name());
    // Other columns of times allow more years than __time, which comes first.
    int place = stored.applyAsInt(value);
    if (from == to && (isTime ? place == 0 : place >= 0)) {
      return fitted;
    }
    return switch (to) {
      case DOUBLE -> Exprs.call("$FINITE", to, fitted, Exprs.of(column.name()));
      case TIMESTAMP -> Exprs.call("$STORABLE_TIME", to, fitted, Exprs.of(column.name()));
      default -> fitted;
    };
  }

  /** A fitted value, which fails for a null if its column is NOT NULL. */
  public static Expr present(Expr fitted, Column column) {
    InputField input = column.input();
    if (input == null || !input.required()) {
      return fitted;
    }
    Expr checked =
        Exprs.call(NotNull.NAME, fitted.type(), Typed.bare(fitted), Exprs.of(column.name()));
    return Typed.isUntyped(fitted) ? checked : Typed.like(fitted, checked);
  }

  /** A value without the checks that a column can store it, which change none. */
  public static Expr unchecked(Expr value) {
    return Typed.bare(value) instanceof Expr.Call call && CHECKS.contains(call.name())
        ? unchecked(call.children().getFirst())
        : value;
  }

  private static VarveException needsCast(Expr value, Column column) {
    String scale = Typed.isDecimal(value) ? " of scale " + Decimals.scaleOf(value) : "";
    return SqlErrors.invalid(
        "Column %s is a %s, but the query gives a %s%s: add a CAST"
            .formatted(
                column.name(),
                column.decimal() == null && column.nested() == null
                    ? SqlTypes.name(column)
                    : column.spelledType(),
                Typed.typeName(value),
                scale));
  }
}
