package io.varve.query.sql.expr;

import io.varve.base.VarveException;
import io.varve.query.plan.Expr;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.Decimal;
import java.math.RoundingMode;

/** Fits a query's output to the column that stores it. Only what loses nothing is implicit. */
public final class AssignmentCast {
  private AssignmentCast() {}

  public static Expr of(Expr value, Column column, Coercion coercion) {
    ColumnType to = column.type();
    Decimal decimal = column.decimal();
    if (Exprs.isNull(value)) {
      return coercion.cast(value, to);
    }
    if (decimal != null) {
      Expr exact = Decimals.exactIfWritten(value, coercion.literals());
      if (exact.type() != ColumnType.LONG || Decimals.scaleOf(exact) > decimal.scale()) {
        throw needsCast(exact, column);
      }
      return Decimals.rounded(exact, decimal, RoundingMode.UNNECESSARY);
    }
    ColumnType from = value.type();
    if (from == ColumnType.LONG && to == ColumnType.DOUBLE) {
      return coercion.losslessDouble(value);
    }
    boolean relabels =
        Exprs.isLongLike(to)
            && (Exprs.isLongLike(from) || (from == ColumnType.BOOLEAN && to == ColumnType.LONG));
    if ((from != to && !relabels) || Decimals.scaleOf(value) > 0) {
      throw needsCast(value, column);
    }
    boolean computed = to == ColumnType.DOUBLE && !(value instanceof Expr.ColumnRef);
    return computed
        ? Exprs.call("$FINITE", to, value, Exprs.of(column.name()))
        : coercion.cast(value, to);
  }

  private static VarveException needsCast(Expr value, Column column) {
    String scale = Labels.isDecimal(value) ? " of scale " + Decimals.scaleOf(value) : "";
    return SqlErrors.invalid(
        "Column %s is a %s, but the query gives a %s%s: add a CAST"
            .formatted(
                column.name(),
                column.decimal() == null ? SqlTypes.name(column) : column.decimal(),
                Labels.typeName(value),
                scale));
  }
}
