package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.rows.Match;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Join;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operators;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.SqlTrees;
import io.varve.query.sql.relation.Source;
import io.varve.schema.ColumnType;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/**
 * Binds EXISTS. One whose WHERE reads the query around it is a {@link Subquery.Kind#CORRELATED join
 * with that query's row}.
 */
record ExistsBinder(ExprBinder exprs) {
  Expr bind(SqlNode node) {
    QueryBinder queries = exprs.queries().inside(exprs.input(), exprs.sharing());
    SqlOrderBy ending = node instanceof SqlOrderBy ordered ? ordered : null;
    if (!((ending == null ? node : ending.query) instanceof SqlSelect select)) {
      return ofAnyRow(queries.bind(node));
    }
    Relation from = queries.from(select.getFrom());
    SqlNode where = select.getWhere();
    Expr correlated =
        where != null && onlyFilters(select, ending) && mayReadOuter(where, from.scope())
            ? correlated(queries, from, select, where)
            : null;
    return correlated != null ? correlated : ofAnyRow(queries.select(select, from, ending));
  }

  private static Expr ofAnyRow(BoundQuery query) {
    Stage any = query.asRelation(List.of()).giving(List.of(Exprs.of(1)));
    return new Subquery(
        Subquery.Kind.EXISTS,
        new BoundQuery(any, List.of("")).limitedTo(1).last(),
        List.of(),
        ColumnType.BOOLEAN);
  }

  private boolean onlyFilters(SqlSelect select, @Nullable SqlOrderBy ending) {
    return select.getGroup() == null
        && select.getHaving() == null
        && select.getQualify() == null
        && (ending == null
            || (ending.orderList.isEmpty()
                && ending.offset == null
                && (ending.fetch == null
                    || exprs.constant(ending.fetch, ColumnType.LONG, "LIMIT").bits() > 0)));
  }

  private boolean mayReadOuter(SqlNode where, Scope own) {
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(where));
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      if (node instanceof SqlIdentifier id && exprs.input().has(id.names) && !own.has(id.names)) {
        return true;
      }
      SqlTrees.partsOf(node).forEach(pending::push);
    }
    return false;
  }

  /** Null if the names turn out to be those of its own subqueries. */
  private @Nullable Expr correlated(
      QueryBinder queries, Relation from, SqlSelect select, SqlNode where) {
    Scan anyOuter = new Scan(new Source.Outer(), List.of());
    List<Expr> outer = exprs.input().reachable();
    int split = outer.size();
    JoinSide own = JoinSide.of(from, split, false, false);
    Scope names = own.matched().inside(exprs.input().with(Exprs.references(outer)));
    JoinTerms terms = new JoinTerms(exprs.coercion(), split, false);
    terms.add(where, ExprBinder.ofRows(queries, "WHERE", names));
    Join join = terms.join(anyOuter, own.rows(), true, false, Match.ANY);
    BitSet read = new BitSet();
    Operators.exprsOf(join)
        .map(Exprs::columnsOf)
        .forEach(columns -> read.or(columns.get(0, split)));
    if (read.isEmpty()) {
      return null;
    }
    ExprBinder items = ExprBinder.ofRows(queries, "a correlated EXISTS", names);
    for (SqlNode item : select.getSelectList()) {
      if (!(item instanceof SqlIdentifier name && name.isStar())) {
        Expr _ = items.bind(item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item);
      }
    }

    List<Expr> operands = read.stream().mapToObj(outer::get).map(Typed::bare).toList();
    Scan row =
        new Scan(new Source.Outer(), Stages.unnamed(operands.stream().map(Expr::type).toList()));
    IntUnaryOperator place =
        column ->
            column < split ? read.get(0, column).cardinality() : column - split + operands.size();
    Expr present = new Expr.ColumnRef(operands.size() + own.present(), ColumnType.LONG);
    return new Subquery(
        Subquery.Kind.CORRELATED,
        Stage.projecting(
            Operators.mapExprs(join.of(row, own.rows()), expr -> Exprs.renumbered(expr, place)),
            null,
            List.of(new Expr.Not(new Expr.IsNull(present)))),
        operands,
        ColumnType.BOOLEAN);
  }
}
