package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.Decimals;
import io.varve.query.sql.expr.Deferred;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Stage;
import java.util.List;

/** A query's operators before any rule has rewritten them, and the names of its outputs. */
public record BoundQuery(Stage last, List<String> names) {
  /** How many stages end it, one after another. */
  int depth() {
    int depth = 0;
    for (Operator operator = last; operator instanceof Stage stage; operator = stage.input()) {
      depth++;
    }
    return depth;
  }

  public BoundQuery limitedTo(long rows) {
    return endingIn(last.select().outputs(), Math.min(last.select().limit(), rows));
  }

  /** This query with its columns as a user gets them. */
  public BoundQuery shown(Coercion coercion) {
    return endingIn(
        Exprs.map(
            last.select().outputs(), column -> coercion.clocks().shown(Decimals.shown(column))),
        last.select().limit());
  }

  /** This query with its columns as the query around it gets them. */
  BoundQuery nested(Coercion coercion) {
    return endingIn(
        Exprs.map(last.select().outputs(), coercion.clocks()::asColumn), last.select().limit());
  }

  private BoundQuery endingIn(List<Expr> outputs, long limit) {
    Select own = last.select();
    Select other =
        new Select(
            own.filter(),
            own.groupBy(),
            own.aggregates(),
            own.having(),
            outputs,
            own.order(),
            own.offset(),
            limit);
    return new BoundQuery(new Stage(last.input(), other), names);
  }

  /**
   * This query as a subquery. One that only filters and computes columns dissolves into the outer
   * one, so that stores aggregate its rows instead of sending them all to the router.
   */
  Relation asRelation(List<String> qualifier) {
    Select own = last.select();
    boolean whole = Stages.keepsAll(own);
    if (whole && !own.grouped()) {
      return new Relation(
          last.input(), own.filter(), new Scope(qualifier, names, own.outputs()), own.order());
    }
    if (whole && own.order().isEmpty() && own.outputs().stream().anyMatch(Exprs::mayFail)) {
      Deferred deferred = Deferred.of(own.outputs());
      return Relation.of(
          new Stage(last.input(), Stages.withOutputs(own, deferred.early())),
          new Scope(qualifier, names, deferred.late()));
    }
    return Relation.of(last, new Scope(qualifier, names, Exprs.references(own.outputs())));
  }
}
