package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Labels;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Carries comparisons of one side's join key with constants over to the other side's. */
final class KeyFilters {
  private KeyFilters() {}

  /** The terms of a WHERE that compare one of a join's columns with literals. */
  static List<Expr> termsOf(@Nullable SqlNode where, ExprBinder exprs) {
    List<Expr> terms = new ArrayList<>();
    if (where instanceof SqlCall all) {
      for (SqlNode term :
          all.getKind() == SqlKind.AND ? OperatorBinder.terms(all) : List.<SqlNode>of(all)) {
        if (term instanceof SqlCall call
            && (call.isA(SqlKind.COMPARISON) || call.getKind() == SqlKind.BETWEEN)
            && call.getOperandList().stream()
                .allMatch(each ->
                    isLiteral(each)
                        || (each instanceof SqlIdentifier name && exprs.input().has(name.names)))) {
          terms.addAll(Exprs.conjuncts(exprs.condition(call)));
        }
      }
    }
    return terms;
  }

  private static boolean isLiteral(SqlNode node) {
    return node instanceof SqlLiteral
        || (node instanceof SqlNodeList list
            && list.stream().allMatch(SqlLiteral.class::isInstance));
  }

  /**
   * What some terms say of a key, said of another that has the same bits wherever the two match. A
   * null passes none of them.
   */
  static List<Expr> carried(List<Expr> terms, Expr key, Expr other) {
    Expr from = Labels.stripped(key);
    if (Exprs.mayFail(other) || Exprs.isConstant(key) || key.type() != other.type()) {
      return List.of();
    }
    return terms.stream()
        .filter(term -> term instanceof Expr.Compare || term instanceof Expr.In)
        .filter(term ->
            Labels.stripped(term.children().getFirst()).equals(from)
                && term.children().stream().skip(1).allMatch(Exprs::isConstant))
        .map(term ->
            Exprs.mapChildren(term, child -> Exprs.isConstant(child) ? child : Labels.bare(other)))
        .toList();
  }
}
