package io.varve.input;

import io.varve.query.plan.TransformStep;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.schema.TableSchema;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Which fields a table's {@code expr} and {@code where} read, also through derived columns. */
public final class TransformInputs {
  private final Map<Integer, BitSet> byStep = new HashMap<>();
  private final BitSet all = new BitSet();

  TransformInputs(TableSchema table) {
    for (TransformStep step : SqlPlanner.planTransform(table)) {
      BitSet read = new BitSet();
      Exprs.columnsOf(step.expr()).stream().forEach(column -> read.or(of(column)));
      byStep.put(step.column(), read);
      all.or(read);
    }
  }

  /** The derived columns that tell no rows apart, since all their inputs are stored too. */
  public static BitSet implied(TableSchema table) {
    BitSet implied = new BitSet();
    if (table.transform() != null) {
      new TransformInputs(table)
          .byStep.forEach((column, read) -> {
            if (column != TransformStep.WHERE && read.length() <= table.columns().size()) {
              implied.set(column);
            }
          });
    }
    return implied;
  }

  /** The columns whose fields make a column: itself, unless it is derived. */
  BitSet of(int column) {
    BitSet read = byStep.get(column);
    if (read == null) {
      read = new BitSet();
      read.set(column);
    }
    return read;
  }

  BitSet ofWhere() {
    return byStep.getOrDefault(TransformStep.WHERE, new BitSet());
  }

  BitSet ofAll() {
    return all;
  }
}
