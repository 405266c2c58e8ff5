package io.varve.sim;

import io.varve.base.Interval;
import io.varve.query.sql.SqlPlanner;
import io.varve.query.sql.parse.Lexed;
import io.varve.query.sql.parse.SqlQuery;
import io.varve.query.sql.relation.PlannedQuery;
import io.varve.router.scatter.TableScan;
import java.util.List;

/**
 * A query whose right answer the ledger can tell.
 *
 * @param key the one key to read, or {@link #ANY_KEY}
 * @param source the one source to read, or {@link #ANY_SOURCE}
 */
record Question(Kind kind, Interval range, int key, int source, boolean live) {
  static final int ANY_SOURCE = -1;
  static final int ANY_KEY = -1;
  static final int TOP = 3;
  static final Question EVERYTHING =
      new Question(Kind.ROWS, Table.hours(0, Table.HOURS), ANY_KEY, true);

  private static final SqlPlanner PLANNER = new SqlPlanner();

  /** The shapes, which between them use raw rows, projections, partial groups and whole ones. */
  enum Kind {
    ROWS("SELECT id, rev", ""),
    TOTALS("SELECT src, TIME_FLOOR(__time, 'PT1H'), COUNT(*), SUM(id), SUM(rev)", " GROUP BY 1, 2"),
    TOP_KEYS("SELECT k, SUM(id)", " GROUP BY k ORDER BY 2 DESC LIMIT " + TOP);

    private final String head;
    private final String tail;

    Kind(String head, String tail) {
      this.head = head;
      this.tail = tail;
    }
  }

  Question(Kind kind, Interval range, int key, boolean live) {
    this(kind, range, key, ANY_SOURCE, live);
  }

  Question ofSource(int other) {
    return new Question(kind, range, key, other, live);
  }

  static Question random(World world) {
    Kind kind =
        world.oneOf(
            List.of(Kind.ROWS, Kind.ROWS, Kind.ROWS, Kind.TOTALS, Kind.TOTALS, Kind.TOP_KEYS));
    long grain = world.oneOf(List.of(1L, 1L, 60_000L, Table.HOUR / 4));
    long from = world.random.nextLong(2 * Table.HOUR / grain) * grain;
    Interval range =
        world.chance(0.7)
            ? world.oneOf(List.of(EVERYTHING.range, Table.hours(0, 24), Table.hours(0, 32 * 24)))
            : new Interval(from, from + world.random.nextLong(1, 2 * Table.HOUR / grain) * grain);
    int key = kind != Kind.TOP_KEYS && world.chance(0.3) ? world.between(1, Table.KEYS) : ANY_KEY;
    return new Question(kind, range, key, kind != Kind.TOP_KEYS && world.chance(0.75));
  }

  static Question committedIn(Interval range) {
    return new Question(Kind.ROWS, range, ANY_KEY, false);
  }

  boolean selects(Row row) {
    return range.contains(row.time)
        && (key == ANY_KEY || key == row.key)
        && (source == ANY_SOURCE || source == row.source);
  }

  TableScan plan() {
    String sql =
        kind.head
            + " FROM t WHERE "
            + Table.within(range)
            + (key == ANY_KEY ? "" : " AND k = " + key)
            + (source == ANY_SOURCE ? "" : " AND src = " + source)
            + kind.tail;
    return planOf(sql);
  }

  static TableScan planOf(String sql) {
    PlannedQuery planned =
        PLANNER.plan(
            Lexed.of(new SqlQuery(sql, List.of(), SqlQuery.DEFAULT_ZONE, 0)),
            _ -> Table.SCHEMA.columns());
    return new TableScan(Table.NAME, planned.stages().getFirst(), planned.params());
  }
}
