package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Comparisons;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Labels;
import io.varve.query.sql.expr.Lookup;
import io.varve.query.sql.expr.Slips;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.BoundQuery;
import io.varve.query.sql.relation.BoundQuery.Relation;
import io.varve.schema.ColumnType;
import io.varve.segment.column.RowBatch;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/** Binds the expressions that read another query's rows. None may refer to the query around it. */
record SubqueryBinder(ExprBinder exprs) {
  Expr scalar(SqlNode node) {
    BoundQuery query = oneColumn(node);
    RowBatch rows = exprs.binding().evaluation().lookup(query.limitedTo(2));
    if (rows.rows() > 1) {
      throw SqlErrors.invalid("A subquery that stands for one value gives several rows");
    }
    Expr output = query.stages().getLast().outputs().getFirst();
    Expr value =
        rows.rows() == 0 ? new Expr.Literal(Value.nullOf(output.type())) : Lookup.only(rows, 0);
    // A null literal compares with any type, which would let the rows decide what is refused.
    return Labels.like(
        output, Exprs.isNull(value) ? new Expr.Coalesce(List.of(value), value.type()) : value);
  }

  Expr exists(SqlNode node) {
    BoundQuery any =
        subquery(node).asRelation(List.of()).running(Stages.project(null, List.of(Exprs.of(1))));
    return new Expr.Literal(
        Value.ofBoolean(exprs.binding().evaluation().lookup(any.limitedTo(1)).rows() > 0));
  }

  /**
   * Null, and not false, if the operand is null or the subquery gives one, unless it has no rows.
   */
  Expr in(SqlNode tested, SqlNode node) {
    Expr operand = exprs.bind(tested);
    Relation values = oneColumn(node).asRelation(List.of());
    Expr column = Exprs.references(values.scope().exprs()).getFirst();
    var slips = new Slips(exprs.coercion());
    if (OperatorBinder.isCondition(tested, operand)) {
      slips.checkBesideCondition(column, false);
    }
    Expr listed = values.scope().exprs().getFirst();
    if (operand.type() == ColumnType.TIMESTAMP && Exprs.isOwnConstant(listed)) {
      slips.checkAsTime(listed);
    } else if (Exprs.isOwnConstant(listed)) {
      slips.checkBesideNumber(operand, listed);
    }
    Expr typed =
        Exprs.isNull(operand)
            ? Labels.like(column, exprs.coercion().cast(operand, column.type()))
            : Decimals.shown(operand);
    Expr key = new Comparisons(exprs.coercion()).asKeyFor(column, typed);
    // A key is also null for a value that the operand's type lacks, which is no reason for doubt.
    Aggregate nulls = new Aggregate(Aggregate.Kind.COUNT, null, false, new Expr.IsNull(column), 0);
    RowBatch rows =
        exprs
            .binding()
            .evaluation()
            .lookup(values.running(Stages.group(null, List.of(key), List.of(nulls))));
    if (rows.rows() == 0) {
      return Exprs.FALSE;
    }
    Expr probe = Comparisons.operand(typed, key);
    Expr found = exprs.binding().evaluation().matching(rows, List.of(probe)).matches();
    // A probe of another type is null for a number that no double holds.
    if (found instanceof Expr.In && !rows.hasNulls(0) && probe.type() == typed.type()) {
      return found;
    }
    Expr unknown = new Expr.Literal(Value.nullOf(ColumnType.BOOLEAN));
    Expr otherwise = rows.max(1) > 0 ? unknown : Comparisons.never(typed);
    return new Expr.Coalesce(List.of(found, otherwise), ColumnType.BOOLEAN);
  }

  /**
   * Druid's {@code LOOKUP(key, 'table'[, default])}. A key is matched as text if either side is
   * text.
   */
  Expr lookup(List<SqlNode> operands) {
    FunctionBinder.checkArity("LOOKUP", operands, 2, 3);
    Relation table =
        exprs.queries().lookupTable(exprs.constantText(operands.get(1), "The table of LOOKUP"));
    Coercion coercion = exprs.coercion();
    List<Expr> columns = Exprs.references(table.scope().exprs());
    Expr given = exprs.bind(operands.getFirst());
    boolean text = Labels.isText(given) || Labels.isText(columns.getFirst());
    Expr probe = text ? coercion.cast(given, ColumnType.STRING) : given;
    Expr key =
        new Comparisons(coercion)
            .asKeyFor(
                text ? coercion.cast(columns.getFirst(), ColumnType.STRING) : columns.getFirst(),
                probe);
    RowBatch rows =
        exprs
            .binding()
            .evaluation()
            .lookup(table.running(Stages.project(null, List.of(key, columns.getLast()))));
    Expr value =
        Labels.like(
            columns.getLast(),
            exprs
                .binding()
                .evaluation()
                .matching(rows, List.of(Comparisons.operand(probe, key)))
                .value(1));
    return operands.size() == 2
        ? value
        : FunctionBinder.coalesce(List.of(value, exprs.bind(operands.get(2))), coercion);
  }

  private BoundQuery subquery(SqlNode node) {
    return exprs.queries().inside(exprs.input()).bind(node);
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
