package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Slips;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Subquery;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.Source;
import io.varve.schema.ColumnType;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;

/**
 * Binds the expressions that read another query's rows. Only EXISTS may refer to the query around
 * it.
 */
record SubqueryBinder(ExprBinder exprs) {
  Expr scalar(SqlNode node) {
    BoundQuery query = oneColumn(node);
    Select select = query.last().select();
    Expr output = select.outputs().getFirst();
    if (query.last().input() instanceof Scan(Source.Nothing _, _)
        && select.equals(Stages.project(null, select.outputs()))) {
      return output;
    }
    Expr value =
        new Subquery(Subquery.Kind.SCALAR, query.limitedTo(2).last(), List.of(), output.type());
    return Typed.like(output, value);
  }

  Expr exists(SqlNode node) {
    return new ExistsBinder(exprs).bind(node);
  }

  Expr in(SqlNode tested, SqlNode node) {
    Expr given = exprs.bind(tested);
    Relation values = oneColumn(node).asRelation(List.of());
    List<Expr> sides =
        exprs
            .coercion()
            .comparable(List.of(given, Exprs.references(values.scope().exprs()).getFirst()));
    Expr operand = sides.getFirst();
    Expr column = sides.getLast();
    if (OperatorBinder.isCondition(tested, operand)) {
      new Slips(exprs.coercion()).checkBesideCondition(column, false);
    }
    Expr typed =
        Exprs.isNull(operand)
            ? Typed.like(column, exprs.coercion().cast(operand, column.type()))
            : Decimals.shown(operand);
    Expr key = new Comparisons(exprs.coercion()).asKeyFor(column, typed);
    // A key is also null for a value that the operand's type lacks, which is no reason for doubt.
    Aggregate nulls = new Aggregate(Aggregate.Kind.COUNT, null, false, new Expr.IsNull(column), 0);
    return new Subquery(
        Subquery.Kind.IN,
        values.running(Stages.group(null, List.of(key), List.of(nulls))),
        Stream.of(Comparisons.operand(typed, key), Typed.bare(typed)).distinct().toList(),
        ColumnType.BOOLEAN);
  }

  /**
   * Druid's {@code LOOKUP(key, 'table'[, default])}. A key is matched as text if either side is
   * text.
   */
  Expr lookup(List<SqlNode> operands) {
    FunctionBinder.checkArity("LOOKUP", operands, 2, 3);
    Relation table =
        exprs
            .queries()
            .lookupTable(
                exprs
                    .blanks()
                    .withValues(
                        () -> exprs.constantText(operands.get(1), "", "The table of LOOKUP")));
    Coercion coercion = exprs.coercion();
    List<Expr> columns = Exprs.references(table.scope().exprs());
    Expr given = exprs.bind(operands.getFirst());
    boolean text = Typed.isText(given) || Typed.isText(columns.getFirst());
    Expr probe = text ? coercion.cast(given, ColumnType.STRING) : coercion.clocks().shown(given);
    Expr key =
        new Comparisons(coercion)
            .asKeyFor(
                text ? coercion.cast(columns.getFirst(), ColumnType.STRING) : columns.getFirst(),
                probe);
    Expr value =
        Typed.like(
            columns.getLast(),
            new Subquery(
                Subquery.Kind.LOOKUP,
                table.running(Stages.project(null, List.of(key, columns.getLast()))),
                List.of(Comparisons.operand(probe, key)),
                columns.getLast().type()));
    return operands.size() == 2
        ? value
        : FunctionBinder.coalesce(List.of(value, exprs.bind(operands.get(2))), coercion);
  }

  private BoundQuery subquery(SqlNode node) {
    return exprs.queries().inside(exprs.input(), exprs.sharing()).bind(node);
  }

  private BoundQuery oneColumn(SqlNode node) {
    BoundQuery query = subquery(node);
    if (query.names().size() != 1) {
      throw SqlErrors.invalid(
          "A subquery in " + exprs.clause() + " must give one column, not " + query.names().size());
    }
    return query;
  }
}
