package io.varve.router.api;

import io.varve.base.ErrorCode;
import io.varve.base.VarveException;
import io.varve.query.plan.TransformStep;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.parse.Renaming;
import io.varve.schema.Column;
import io.varve.schema.TableSchema;
import io.varve.schema.Transform;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Completes an {@link io.varve.schema.Alteration}, which cannot parse SQL. */
final class RestatedTransform {
  private RestatedTransform() {}

  /**
   * The altered table, whose {@code expr} and {@code where} name the same columns as before. Throws
   * {@code CONFLICT} unless they compute the same values from them.
   */
  static TableSchema in(TableSchema old, TableSchema altered) {
    Transform kept = altered.transform();
    if (kept == null) {
      return altered;
    }
    List<TransformStep> before =
        SqlPlanner.planTransform(old).stream()
            .filter(
                step -> step.column() == TransformStep.WHERE || !altered.isDropped(step.column()))
            .toList();
    before.forEach(step -> requireSameKinds(step, old, altered));
    UnaryOperator<String> names = old.namesIn(altered.columns());
    TableSchema restated = altered.transformedBy(kept.withSql(sql -> Renaming.of(sql, names)));
    // Widening changes the check of a value's digits, so the two are compared with the old types.
    List<Column> renamed =
        IntStream.range(0, old.columns().size())
            .mapToObj(id -> {
              Column now = restated.columns().get(id);
              Column was = old.columns().get(id);
              return new Column(
                  now.name(), was.type(), was.decimal(), now.input(), was.nested(), now.past());
            })
            .toList();
    if (!Set.copyOf(SqlPlanner.planTransform(restated.withColumns(renamed)))
        .equals(Set.copyOf(before))) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "The table's 'expr' or 'where' would mean something else under the new names");
    }
    var _ = SqlPlanner.planTransform(restated);
    return restated;
  }

  private static void requireSameKinds(TransformStep step, TableSchema old, TableSchema altered) {
    String user =
        step.column() == TransformStep.WHERE
            ? "the table's 'where'"
            : "the 'expr' of " + Transform.asInput(old).columns().get(step.column()).name();
    for (int id : Exprs.columnsOf(step.expr()).get(0, old.columns().size()).stream().toArray()) {
      Column was = old.columns().get(id);
      Column now = altered.columns().get(id);
      if (now.dropped() || !now.kind().equals(was.kind())) {
        throw new VarveException(
            ErrorCode.CONFLICT,
            "Column %s cannot %s, since %s needs it"
                .formatted(
                    was.name(),
                    now.dropped() ? "be dropped" : "become " + now.spelledType(),
                    user));
      }
    }
  }
}
