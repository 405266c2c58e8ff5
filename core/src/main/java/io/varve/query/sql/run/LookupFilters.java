package io.varve.query.sql.run;

import io.varve.base.VarveException;
import io.varve.query.function.Lookups;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.plan.Value;
import io.varve.query.rows.LookupTable;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.segment.column.RowBatch;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Turns a filter on looked-up values into one on their key: {@code a.name = 'Acme'} becomes {@code
 * advertiser_id IN (42)}. Stores can then skip rows by it, and need no lookup table.
 */
record LookupFilters(Executor executor) {
  Select reversed(Select stage) {
    return Stages.withFilter(
        stage, Exprs.andIfAny(Exprs.map(Exprs.termsOf(stage.filter()), this::reversedIfPossible)));
  }

  /**
   * The term is tried on every row of the table, so it may fail on one that the query never meets.
   */
  private Expr reversedIfPossible(Expr term) {
    try {
      return reversedTerm(term);
    } catch (VarveException failure) {
      if (!failure.code().isOfValues()) {
        throw failure;
      }
      return term;
    }
  }

  private Expr reversedTerm(Expr term) {
    List<Expr> calls = Lookup.callsIn(term).distinct().toList();
    List<Expr> keys =
        calls.stream().flatMap(call -> Lookup.keysOf(call).stream()).distinct().toList();
    if (keys.size() != 1 || calls.stream().anyMatch(call -> call.children().size() != 2)) {
      return term;
    }
    Expr column = new Expr.ColumnRef(0, keys.getFirst().type());
    // A lookup by itself says only which keys there are.
    if (calls.contains(term) || !Exprs.isConstant(withKey(term, Exprs.NULL))) {
      return term;
    }
    // Null stands for every key that has no row.
    Value forAbsent =
        executor
            .coercion()
            .literals()
            .pin(withKey(term, new Expr.Literal(Value.nullOf(column.type()))));
    if (forAbsent.bits() != 0) {
      return term;
    }
    RowBatch found = executor.rows(passing(term, calls, column));
    return executor.matching(found, keys).matches();
  }

  /**
   * A term on one table's values is a filter on its rows, which is far cheaper than looking up
   * each.
   */
  private static Stage passing(Expr term, List<Expr> calls, Expr key) {
    Expr call = calls.getFirst();
    LookupTable table = Lookup.tableOf(call);
    if (calls.size() == 1 && table.values() != null) {
      Expr filter = replaced(term, _ -> new Expr.ColumnRef(1, call.type()));
      return new Stage(
          Scan.of(table.rows()),
          Stages.project(
              Exprs.and(List.of(filter, new Expr.Not(new Expr.IsNull(key)))), List.of(key)));
    }
    RowBatch candidates =
        RowBatch.concat(calls.stream().map(each -> Lookup.tableOf(each).keys()).toList());
    return new Stage(
        Scan.of(candidates), Stages.group(withKey(term, key), List.of(key), List.of()));
  }

  private static Expr withKey(Expr expr, Expr key) {
    return replaced(
        expr, call -> Exprs.call(Lookups.NAME, call.type(), call.children().getFirst(), key));
  }

  private static Expr replaced(Expr expr, UnaryOperator<Expr> ofCall) {
    return Lookup.isCall(expr)
        ? ofCall.apply(expr)
        : Exprs.mapChildren(expr, child -> replaced(child, ofCall));
  }
}
