package io.varve.query.sql.parse;

import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** A parsed shape. Nothing changes its nodes, so threads share it. */
public sealed interface Statement {
  record Query(SqlNode query, boolean explain) implements Statement {}

  /** {@code overwrite} is null for OVERWRITE ALL. */
  record Replace(SqlNode target, @Nullable SqlNode overwrite, SqlNode query) implements Statement {}

  /**
   * A MERGE, or a DELETE or an UPDATE as one with a single action.
   *
   * @param target a table's name, perhaps with AS and an alias
   * @param source what its rows are matched with, as in FROM
   * @param condition what makes a match
   */
  record Edit(
      SqlNode target, @Nullable SqlNode source, @Nullable SqlNode condition, List<Action> actions)
      implements Statement {}

  /** A WHEN clause. An INSERT without columns gives them all. */
  record Action(
      Rows rows,
      @Nullable SqlNode condition,
      Verb verb,
      List<SqlNode> columns,
      List<SqlNode> values) {
    public enum Rows {
      MATCHED,
      ONLY_IN_SOURCE,
      ONLY_IN_TARGET
    }

    public enum Verb {
      UPDATE,
      DELETE,
      INSERT,
      NOTHING
    }
  }
}
