package io.varve.query.sql.relation;

import io.varve.query.rows.HashJoin;
import io.varve.segment.column.RowBatch;
import io.varve.timeline.NamedSnapshot;
import org.jspecify.annotations.Nullable;

/** Where a query's first stage gets its rows. */
public sealed interface Source {
  /**
   * A table of the timeline. SQL sees these in the schema {@code druid}.
   *
   * @param name for a table {@code AT SNAPSHOT}, as {@link io.varve.timeline.Timeline#withTablesAt}
   *     gives it
   */
  record Table(String name) implements Source {
    public static final String SCHEMA = "druid";

    /** Its name without that of a snapshot. */
    public String table() {
      int at = name.indexOf(NamedSnapshot.AT);
      return at < 0 ? name : name.substring(0, at);
    }

    public @Nullable String snapshot() {
      int at = name.indexOf(NamedSnapshot.AT);
      return at < 0 ? null : name.substring(at + 1);
    }

    /** As a statement names it. */
    public String spelled() {
      return snapshot() == null ? name : table() + " AT SNAPSHOT '" + snapshot() + "'";
    }

    @Override
    public String toString() {
      return name;
    }
  }

  /** A table that the router makes up, such as {@code sys.segments}. */
  record SystemTable(String schema, String name) implements Source {
    @Override
    public String toString() {
      return schema + "." + name;
    }
  }

  /** The one row of a SELECT without FROM. */
  record Nothing() implements Source {}

  /** The rows of the query around a correlated subquery. Only that query can read them. */
  record Outer() implements Source {
    @Override
    public String toString() {
      return "the outer row";
    }
  }

  /**
   * The rows of a join that the runner is to carry out, since neither side is small.
   *
   * @param condition if any, one stage that says of each joined row whether it is a match
   */
  record Joined(
      HashJoin.Shape shape, PlannedQuery left, PlannedQuery right, @Nullable PlannedQuery condition)
      implements Source {}

  /** Rows that earlier parts of the query gave. */
  record Rows(RowBatch rows) implements Source {}

  /** Stands for a compound plan, whose last stages are known only once its parts have run. */
  record Compound() implements Source {}
}
