package io.varve.query.sql;

/** Where a query's first stage gets its rows. */
public sealed interface Source {
  /** A table of the timeline. SQL sees these in the schema {@code druid}. */
  record Table(String name) implements Source {
    public static final String SCHEMA = "druid";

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
}
