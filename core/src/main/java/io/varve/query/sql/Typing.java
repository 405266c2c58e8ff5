package io.varve.query.sql;

import io.varve.query.sql.bind.Binding;
import io.varve.query.sql.bind.BoundQuery;
import io.varve.query.sql.bind.InsertBinder;
import io.varve.query.sql.bind.QueryBinder;
import io.varve.query.sql.expr.Blanks;
import io.varve.query.sql.expr.Coercion;
import io.varve.query.sql.expr.ParameterType;
import io.varve.query.sql.operator.Plan;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.Parser;
import io.varve.query.sql.parse.SqlErrors;
import io.varve.query.sql.parse.Statement;
import io.varve.query.sql.relation.Schemas;
import io.varve.schema.Column;
import java.util.List;
import java.util.Map;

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
    BoundQuery bound =
        new QueryBinder(binding, schemas).bind(statement.query()).shown(binding.coercion());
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
    new InsertBinder(binding, targets).typeParameters(parsed(rows).query(), schemas);
    return blanks.inferred();
  }

  private static Statement.Query parsed(Lexed query) {
    if (Parser.parse(query) instanceof Statement.Query statement) {
      return statement;
    }
    throw SqlErrors.runsAsJob();
  }
}
