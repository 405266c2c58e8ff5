package io.varve.client;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.Column;
import io.varve.schema.ColumnType;
import io.varve.schema.TableSchema;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Splits rows into pages by their values, never by their positions. Every possible row fits the
 * filter of at most one page, so merges and appends between two queries cannot shift a row from one
 * page to another.
 */
record Pager(TableQueries queries, List<Column> columns, long pageRows, Consumer<Page> pages) {
  private static final int SLICES = 512;

  /** How many times fewer rows to ask for, after a query that was too large. */
  static final int SHRINK = 4;

  /**
   * The rows that a filter selects.
   *
   * @param time the interval that the filter keeps to
   * @param fixed how many of the first columns the filter gives a single value. With all of them
   *     fixed, the rows are copies of one.
   */
  record Page(Filter filter, Interval time, int fixed, long rows) {
    static Page of(Interval time, long rows) {
      return new Page(Filter.of(time), time, time.end() - time.start() == 1 ? 1 : 0, rows);
    }
  }

  /** Filters on the {@code clusterBy} columns go straight to their rows. Others scan them all. */
  static List<Column> splitOrder(TableSchema schema) {
    Stream<Column> keys =
        schema.clusterBy().stream().map(schema::indexOf).map(schema.columns()::get);
    return Stream.of(Stream.of(schema.columns().getFirst()), keys, schema.columns().stream())
        .flatMap(columns -> columns)
        .distinct()
        .toList();
  }

  void split(Page page) {
    if (page.rows() == 0) {
      return;
    }
    if (page.rows() <= pageRows || page.fixed() == columns.size()) {
      pages.accept(page);
    } else if (page.fixed() == 0) {
      splitByTime(page);
    } else {
      splitByValue(page);
    }
  }

  /** Counts thin slices of time, and joins neighbours while they fit a page. */
  private void splitByTime(Page page) {
    long start = page.time().start();
    long width = Math.ceilDiv(page.time().end() - start, SLICES);
    String slice = "(TIMESTAMP_TO_MILLIS(__time) - (%s)) / %s".formatted(start, width);
    Page joined = Page.of(new Interval(start, start), 0);
    for (Json counted :
        queries.select(slice + ", COUNT(*)", page.filter(), "GROUP BY 1 ORDER BY 1").list()) {
      long from = start + counted.at(0).number() * width;
      long rows = counted.at(1).number();
      if (joined.rows() == 0 || joined.rows() + rows > pageRows) {
        split(joined);
        joined = Page.of(new Interval(from, from), 0);
      }
      joined =
          Page.of(
              new Interval(joined.time().start(), Math.min(from + width, page.time().end())),
              joined.rows() + rows);
    }
    split(joined);
  }

  /**
   * For a millisecond with more than a page, as when the times are dates: walks the next column.
   */
  private void splitByValue(Page page) {
    Column column = columns.get(page.fixed());
    boolean whole =
        (column.type() == ColumnType.LONG && column.decimal() == null)
            || column.type() == ColumnType.TIMESTAMP;
    // As text, NaN equals itself and the two zeros differ.
    String key =
        whole || column.type() == ColumnType.STRING
            ? TableQueries.selected(column)
            : "CAST(" + TableQueries.selected(column) + " AS VARCHAR)";
    split(part(page, page.filter().and(key + " IS NULL"), 1));
    Filter rest = page.filter().and(key + " IS NOT NULL");
    long step = pageRows;
    while (true) {
      List<Json> found;
      try {
        found = queries.select(key, rest, "ORDER BY 1 LIMIT 1 OFFSET " + step).list();
      } catch (VarveException failure) {
        if (failure.code() != ErrorCode.TOO_LARGE || step == 0) {
          throw failure;
        }
        step /= SHRINK; // The query holds all the values that it skips.
        continue;
      }
      if (found.isEmpty()) {
        split(part(page, rest, 0));
        return;
      }
      Object pivot =
          whole ? (Object) found.getFirst().at(0).number() : found.getFirst().at(0).text();
      split(part(page, rest.and(key + " <", pivot), 0));
      split(part(page, page.filter().and(key + " =", pivot), 1));
      rest = page.filter().and(key + " >", pivot);
    }
  }

  private Page part(Page whole, Filter filter, int newlyFixed) {
    return new Page(filter, whole.time(), whole.fixed() + newlyFixed, queries.count(filter));
  }
}
