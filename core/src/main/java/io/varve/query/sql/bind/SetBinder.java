package io.varve.query.sql.bind;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Expr;
import io.varve.query.plan.Select;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.operator.Operator;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.operator.Operator.Union;
import io.varve.query.sql.operator.Operator.Unnest;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSetOperator;
import org.jspecify.annotations.Nullable;

/** Binds UNION, and INTERSECT and EXCEPT as groups of a union. */
record SetBinder(QueryBinder queries) {
  BoundQuery bind(SqlCall set, @Nullable SqlOrderBy ending) {
    boolean all = ((SqlSetOperator) set.getOperator()).isAll();
    if (set.getKind() == SqlKind.UNION) {
      return new SelectBinder(queries, united(set, OperatorBinder.terms(set), false))
          .bindAll(!all, ending);
    }
    Relation rows = compared(set.getKind(), all, united(set, set.getOperandList(), true));
    return new SelectBinder(queries, rows).bindAll(false, ending);
  }

  /**
   * Brings each column of the branches to one type. If they are {@code numbered}, the rows have one
   * more column than their scope, with the number of their branch.
   */
  private Relation united(SqlCall set, List<SqlNode> branches, boolean numbered) {
    List<BoundQuery> bound = branches.stream().map(queries::bind).toList();
    List<String> names = bound.getFirst().names();
    if (bound.stream().anyMatch(query -> query.names().size() != names.size())) {
      throw SqlErrors.invalid(
          "The queries of a %s must have the same number of columns".formatted(set.getKind()));
    }
    List<Relation> given = bound.stream().map(query -> query.asRelation(List.of())).toList();
    List<List<Expr>> columns = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      int place = i;
      columns.add(
          queries
              .binding()
              .coercion()
              .alternatives(
                  given.stream().map(branch -> branch.scope().exprs().get(place)).toList()));
    }
    if (numbered) {
      columns.add(IntStream.range(0, given.size()).mapToObj(Exprs::of).toList());
    }
    Union all =
        new Union(
            IntStream.range(0, given.size())
                .<Operator>mapToObj(i ->
                    given.get(i).giving(columns.stream().map(column -> column.get(i)).toList()))
                .toList());
    return Relation.of(
        all, new Scope(List.of(), names, Exprs.references(all.columns()).subList(0, names.size())));
  }

  /** Counts each distinct row on both sides, and keeps it as often as those counts say. */
  private static Relation compared(SqlKind kind, boolean all, Relation both) {
    Scope columns = both.scope();
    Grouping rows = new Grouping(columns, null);
    columns.exprs().forEach(rows::addKey);
    Expr side = new Expr.ColumnRef(columns.exprs().size(), ColumnType.LONG);
    Expr right = rows.add(Aggregate.of(Aggregate.Kind.SUM, side));
    Expr left = minus(rows.add(Aggregate.countRows()), right);
    Expr copies =
        kind == SqlKind.INTERSECT
            ? Exprs.call("LEAST", ColumnType.LONG, left, right)
            : minus(all ? left : Exprs.of(1), right);
    List<Expr> outputs = new ArrayList<>(columns.exprs());
    outputs.add(copies);
    outputs.replaceAll(value -> rows.regroup(value, " cannot be compared"));
    Stage groups =
        new Stage(
            both.rows(),
            new Select(
                null,
                rows.groupBy(rows.keys()),
                rows.aggregates(rows.keys()),
                new Expr.Compare(Expr.Compare.Op.GT, outputs.getLast(), Exprs.of(0)),
                List.copyOf(outputs),
                List.of(),
                0,
                Select.NO_LIMIT));
    return Relation.of(all ? repeated(groups) : groups, columns);
  }

  private static Expr minus(Expr one, Expr other) {
    return new Expr.Arithmetic(Expr.Arithmetic.Op.SUBTRACT, one, other, ColumnType.LONG);
  }

  /** Each row, as often as its last column says. */
  private static Operator repeated(Stage rows) {
    return new Unnest(
        rows, Exprs.call("$ZEROS", ColumnType.STRING, rows.columns().getLast()), ColumnType.LONG);
  }
}
