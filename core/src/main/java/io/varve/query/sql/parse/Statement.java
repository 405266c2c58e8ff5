package io.varve.query.sql.parse;

import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** A parsed shape. Nothing changes its nodes, so threads share it. */
public sealed interface Statement {
  record Query(SqlNode query, boolean explain) implements Statement {}

  /** {@code overwrite} is null for OVERWRITE ALL. */
  record Replace(SqlNode target, @Nullable SqlNode overwrite, SqlNode query) implements Statement {}

  /** A DELETE or an UPDATE. */
  record Edit(SqlNode statement) implements Statement {}
}
