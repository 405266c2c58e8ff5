package io.varve.query.sql;

import io.varve.query.function.Lookups;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.segment.RowBatch;
import io.varve.segment.RowBatchBuilder;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns a filter on looked-up values into one on their key: {@code a.name = 'Acme'} becomes {@code
 * advertiser_id IN (42)}. Stores can then skip rows by it, and need no lookup table.
 */
record LookupFilters(Evaluation evaluation) {
  Expr reversed(Expr filter) {
    return Exprs.and(Exprs.map(Exprs.conjuncts(filter), this::reversedTerm));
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
    List<RowBatch> candidates = new ArrayList<>();
    calls.forEach(call -> candidates.add(Lookup.tableOf(call).keys()));
    // Null stands for every key that has no row.
    RowBatchBuilder absent = new RowBatchBuilder(candidates.getFirst().types());
    absent.endRow();
    candidates.add(absent.build());
    Select passing = Stages.group(withKey(term, column), List.of(column), List.of());
    RowBatch found = evaluation.rows(Step.over(RowBatch.concat(candidates), passing).query());
    return found.hasNulls(0) ? term : new Lookup(found, keys).matches();
  }

  private static Expr withKey(Expr expr, Expr key) {
    return Lookup.isCall(expr)
        ? Exprs.call(Lookups.NAME, expr.type(), expr.children().getFirst(), key)
        : Exprs.mapChildren(expr, child -> withKey(child, key));
  }
}
