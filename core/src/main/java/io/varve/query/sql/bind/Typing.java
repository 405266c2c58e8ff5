package io.varve.query.sql.bind;

import io.varve.query.plan.Expr;
import io.varve.query.sql.expr.Blanks;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.expr.Scope;
import io.varve.query.sql.expr.Typed;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.Parser;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.relation.Schemas;
import io.varve.schema.Column;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/**
 * What the binder finds in a query that has {@link Blanks} for its parameters.
 *
 * @param inferred the types of the open parameters
 * @param plan it cannot be run. It tells which tables were read and, if no parameter was open, the
 *     result's columns
 * @param ofAnyValues false if a parameter has named a table or a snapshot
 */
public record Typing(Map<Integer, ParameterType> inferred, Plan plan, boolean ofAnyValues) {
  public static Typing ofQuery(Lexed query, List<Blanks.Mark> marks, Schemas schemas) {
    Blanks blanks = Blanks.of(query, marks);
    Binding binding = Binding.of(query, Coercion.Use.QUERY, blanks);
    Statement.Query statement = parsed(query);
    BoundQuery bound = new QueryBinder(binding, schemas).bind(statement.query()).shown();
    return new Typing(
        blanks.inferred(),
        binding.plan(bound, statement.explain()),
        !blanks.hasShownValues() && query.snapshots.isEmpty());
  }

  /** For an INSERT's query or VALUES, in which an open parameter takes the type of its column. */
  public static Map<Integer, ParameterType> ofInserted(
      Lexed rows, List<Blanks.Mark> marks, List<Column> targets, Schemas schemas) {
    Blanks blanks = Blanks.of(rows, marks);
    Binding binding = Binding.of(rows, Coercion.Use.WRITE, blanks);
    SqlNode query = parsed(rows).query();
    if (query.getKind() == SqlKind.VALUES) {
      ExprBinder cells = ExprBinder.ofRows(binding, "VALUES", Scope.EMPTY);
      for (SqlNode row : ((SqlCall) query).getOperandList()) {
        assign(cells.bindAll(((SqlCall) row).getOperandList()), targets, blanks);
      }
    } else {
      assign(
          new QueryBinder(binding, schemas).bind(query).last().select().outputs(), targets, blanks);
    }
    return blanks.inferred();
  }

  /** A row of another width is refused when the statement runs. */
  private static void assign(List<Expr> row, List<Column> targets, Blanks blanks) {
    for (int i = 0; i < Math.min(row.size(), targets.size()); i++) {
      var _ = blanks.alike(List.of(row.get(i), Typed.reference(i, targets.get(i))));
    }
  }

  private static Statement.Query parsed(Lexed query) {
    if (Parser.parse(query) instanceof Statement.Query statement) {
      return statement;
    }
    throw SqlErrors.runsAsJob();
  }
}
