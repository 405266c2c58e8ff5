package io.varve.query.sql.relation;

import static io.varve.schema.ColumnType.LONG;

import io.varve.query.exec.kernel.Repeater;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Labels;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Stages;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.relation.BoundQuery.Relation;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * CROSS JOIN UNNEST: the columns of some rows, and then an element of their array. Joins and unions
 * rewrite stages as if each expression had one value in a row, so the stage that repeats rows is
 * made only after them.
 *
 * @param array over the reachable columns of {@code rows}
 */
public record UnnestSource(Relation rows, Expr array, ColumnType type) implements DerivedSource {
  /** With the element as the one column of a table. */
  public Relation named(List<String> table, String column) {
    List<Expr> columns = Exprs.references(rows.scope().reachable());
    Expr element = new Expr.ColumnRef(columns.size(), type);
    Scope both =
        Scope.joined(
            rows.scope().with(columns),
            new Scope(table, List.of(column), List.of(element)),
            List.of(),
            List.of());
    List<ColumnType> types =
        Stream.concat(columns.stream(), Stream.of(element)).map(Expr::type).toList();
    return Relation.of(this, Stages.unnamed(types)).with(null, both);
  }

  @Override
  public Step resolve(Select stage, Evaluation evaluation) {
    if (rows.stages().isEmpty()
        && (rows.source() instanceof UnionSource || rows.source() instanceof JoinSource)) {
      return new UnnestSource(gathered(stage), array, type).resolve(stage, evaluation);
    }
    List<Expr> columns = new ArrayList<>(rows.scope().reachable());
    Expr own = Exprs.substitute(array, columns::get);
    if (Exprs.isConstant(array)) {
      throw SqlErrors.unsupported("UNNEST of a constant array");
    }
    if (Exprs.isConstant(own)) {
      // A joined table of one row gives constants. As a stage's outputs they are columns again.
      return new UnnestSource(gathered(stage), array, type).resolve(stage, evaluation);
    }
    Expr length = Exprs.call("$ARRAY_LENGTH", LONG, own);
    Expr filter = rows.filter();
    // A store of protocol 4 counts the elements before it applies any of the filter.
    Expr times =
        filter == null || !Exprs.mayFail(own)
            ? length
            : new Expr.Case(List.of(filter), List.of(length), Exprs.of(0), LONG);
    Expr position = Exprs.call(Repeater.POSITION, LONG, times, Exprs.of(depth()));
    columns.add(Exprs.call("$ELEMENT", type, own, position));
    Expr repeats = new Expr.Not(new Expr.IsNull(position));
    Relation repeated =
        rows.with(
            filter == null ? repeats : Exprs.and(List.of(filter, repeats)), Scope.unnamed(columns));
    return new Step(repeated, repeated.over(stage));
  }

  /** Tells two uses of one array apart. */
  private int depth() {
    return rows.source() instanceof UnnestSource inner ? inner.depth() + 1 : 0;
  }

  /** The rows as a stage of their own, with only what the stage above needs of them. */
  private Relation gathered(Select stage) {
    List<Expr> all = Exprs.references(rows.scope().reachable());
    BitSet read = Stages.columnsRead(stage);
    read.or(Exprs.columnsOf(array));
    List<Expr> outputs =
        IntStream.range(0, all.size())
            .mapToObj(i -> read.get(i) ? Labels.bare(all.get(i)) : Exprs.nullOf(all.get(i).type()))
            .toList();
    List<Expr> terms =
        Stream.ofNullable(stage.filter())
            .flatMap(filter -> Exprs.conjuncts(filter).stream())
            .filter(term -> Exprs.columnsOf(term).length() <= all.size() && !Exprs.mayFail(term))
            .toList();
    BoundQuery query = rows.running(Stages.project(Exprs.andIfAny(terms), outputs));
    return new Relation(query.source(), query.input(), query.stages(), null, Scope.unnamed(all));
  }
}
