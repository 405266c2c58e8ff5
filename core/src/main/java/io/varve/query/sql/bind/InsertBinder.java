package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.plan.Value;
import io.varve.query.sql.expr.AssignmentCast;
import io.varve.query.sql.expr.Exprs;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Operator.Scan;
import io.varve.query.sql.operator.Operator.Stage;
import io.varve.query.sql.parse.Parser;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.relation.LocalStages;
import io.varve.query.sql.relation.Schemas;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import io.varve.segment.column.RowBatch;
import io.varve.segment.column.RowBatchBuilder;
import io.varve.segment.column.Vector;
import io.varve.values.BadValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Fits the rows of an INSERT to the columns that take them, as a REPLACE's are fitted. */
public record InsertBinder(Binding binding, List<Column> targets) {

  /** Refuses a list of columns that lacks one which cannot be left null. */
  public static void requireGiven(TableSchema schema, Collection<String> names) {
    for (Column column : schema.listedColumns()) {
      boolean derived =
          schema.transform() != null && schema.transform().sqlOf(column.name()) != null;
      if ((derived || column.equals(Column.TIME)) && !names.contains(column.name())) {
        throw SqlErrors.invalid(
            "The INSERT must give the column "
                + column.name()
                + (derived ? ", whose 'expr' applies only to events" : ""));
      }
    }
  }

  /** The rows of a statement that is a VALUES. */
  public RowBatch values() {
    SqlNode list = ((Statement.Query) Parser.parse(binding.statement())).query();
    if (list.getKind() != SqlKind.VALUES) {
      throw SqlErrors.invalid("VALUES must end an INSERT");
    }
    var rows = new RowBatchBuilder(targets.stream().map(Column::type).toList());
    for (SqlNode row : ((SqlCall) list).getOperandList()) {
      List<SqlNode> cells = ((SqlCall) row).getOperandList();
      requireWidth(cells.size());
      for (int column = 0; column < cells.size(); column++) {
        ValuesBinder.put(valueOf(cells.get(column), targets.get(column)), column, rows);
      }
      rows.endRow();
    }
    return rows.build();
  }

  private Value valueOf(SqlNode cell, Column target) {
    Expr given = ExprBinder.ofRows(binding, "VALUES", Scope.EMPTY).bind(cell);
    if (!Exprs.isConstant(given)) {
      throw SqlErrors.invalid("VALUES takes only constants: use INSERT with a SELECT");
    }
    return binding
        .literals()
        .recipeOf(assigned(given, target))
        .apply(binding.literals().computation());
  }

  /** Gives each open parameter of a VALUES or a query the type of the column that takes it. */
  public void typeParameters(SqlNode rows, Schemas schemas) {
    if (rows.getKind() != SqlKind.VALUES) {
      typeParameters(new QueryBinder(binding, schemas).bind(rows).last().select().outputs());
      return;
    }
    ExprBinder cells = ExprBinder.ofRows(binding, "VALUES", Scope.EMPTY);
    for (SqlNode row : ((SqlCall) rows).getOperandList()) {
      typeParameters(cells.bindAll(((SqlCall) row).getOperandList()));
    }
  }

  private void typeParameters(List<Expr> row) {
    requireWidth(row.size());
    for (int i = 0; i < row.size(); i++) {
      var _ =
          binding
              .coercion()
              .blanks()
              .alike(List.of(row.get(i), Typed.reference(i, targets.get(i))));
    }
  }

  /** The rows that a query gave. A column of nulls fits any other. */
  public RowBatch fitted(List<Column> given, RowBatch rows) {
    requireWidth(given.size());
    List<Expr> outputs = new ArrayList<>();
    for (Column column : given) {
      int place = outputs.size();
      boolean empty = IntStream.range(0, rows.rows()).allMatch(rows.column(place)::isNull);
      outputs.add(
          assigned(empty ? Exprs.NULL : Typed.reference(place, column), targets.get(place)));
    }
    var query =
        new BoundQuery(
            Stage.projecting(Scan.of(rows), null, outputs),
            targets.stream().map(Column::name).toList());
    RowBatch fitted =
        LocalStages.runAll(binding.jobPlan(query).query(), binding.statement().limits());
    for (int column = 0; column < given.size(); column++) {
      if (targets.get(column).type() == ColumnType.TIMESTAMP) {
        requireAllRead(rows.column(column), fitted.column(column), targets.get(column));
      }
    }
    return fitted;
  }

  /** A cast gives null for text that is no time. */
  private static void requireAllRead(Vector given, Vector times, Column target) {
    for (int row = 0; given.type() == ColumnType.STRING && row < given.values().length; row++) {
      if (times.isNull(row) && !given.isNull(row)) {
        throw SqlErrors.invalid(
            "%s is not a time for the column %s: to store null instead, add a TRY_CAST"
                .formatted(
                    BadValue.quote(given.dictionary().get((int) given.values()[row])),
                    target.name()));
      }
    }
  }

  private Expr assigned(Expr given, Column target) {
    boolean spellsTime = target.type() == ColumnType.TIMESTAMP && Typed.isText(given);
    Expr value = spellsTime ? binding.coercion().castOrNull(given, ColumnType.TIMESTAMP) : given;
    return AssignmentCast.of(value, _ -> -1, target, binding.coercion());
  }

  private void requireWidth(int values) {
    if (values != targets.size()) {
      throw SqlErrors.invalid(
          "The INSERT gives %d values for the columns %s"
              .formatted(values, targets.stream().map(Column::name).toList()));
    }
  }
}
