package io.varve.query.sql.run;

import io.varve.query.function.RangeStarts;
import io.varve.query.plan.Expr;
import io.varve.query.rows.LookupTable;
import io.varve.query.rows.Nearest;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes an ASOF join with rows that are at hand a join on unique keys. Each row is the nearest from
 * some value on, so that start is one more key, as in a {@link RangeKey}.
 *
 * @param rows the keys, the start, and the other columns of each row that can be the nearest
 * @param keys the same keys of the other side
 */
record NearestKey(RowBatch rows, List<Expr> keys) {
  /**
   * Fails as {@code TOO_LARGE} if stores cannot be sent the starts.
   *
   * @param given its keys, and then the value that is the right one of {@code order}
   */
  static NearestKey of(RowBatch given, List<Expr> keys, Expr.Compare order) {
    RowBatch rows = new Nearest(given, keys.size(), order.op()).withStarts();
    String table = LookupTable.encode(rows, keys.size(), keys.size());
    if (table.length() > LookupTable.MAX_BYTES) {
      throw SqlErrors.pastLimit("size in bytes of a lookup", LookupTable.MAX_BYTES);
    }
    Expr value =
        switch (order.left().type()) {
          case DOUBLE -> Exprs.call(RangeStarts.ORDINAL, ColumnType.LONG, order.left());
          case BOOLEAN -> new Expr.Cast(order.left(), ColumnType.LONG);
          default -> order.left();
        };
    List<Expr> arguments = new ArrayList<>(List.of(Exprs.of(table)));
    arguments.addAll(keys);
    arguments.add(
        Nearest.looksBack(order.op())
            ? value
            : new Expr.Arithmetic(
                Expr.Arithmetic.Op.SUBTRACT, Exprs.of(-1), value, ColumnType.LONG));
    List<Expr> all = new ArrayList<>(keys);
    all.add(new Expr.Call(RangeStarts.NAME, arguments, ColumnType.LONG));
    return new NearestKey(rows, all);
  }
}
