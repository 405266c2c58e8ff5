package io.varve.schema;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a table computes and drops as rows come in.
 *
 * @param unstored columns that only feed the expressions
 * @param where SQL that a row must make true to be stored
 */
public record Transform(List<Column> unstored, List<Derived> derived, @Nullable String where) {
  public static final Transform NONE = new Transform(List.of(), List.of(), null);

  /** The field that tells an exported row from a new event. */
  public static final Column EXPORT_MARK = new Column("__varve_export", ColumnType.BOOLEAN);

  /**
   * Where a record has a derived value whose name is that of a field which another column reads.
   */
  private static final String DERIVED_PATH = "$.__derived";

  /** A column whose value some SQL gives. */
  public record Derived(String column, String sql) {}

  /** Null if it would do nothing. */
  public static @Nullable Transform of(
      List<Column> unstored, List<Derived> derived, @Nullable String where) {
    return unstored.isEmpty() && derived.isEmpty() && where == null
        ? null
        : new Transform(List.copyOf(unstored), List.copyOf(derived), where);
  }

  public @Nullable String sqlOf(String column) {
    return derived.stream()
        .filter(each -> each.column.equals(column))
        .map(Derived::sql)
        .findFirst()
        .orElse(null);
  }

  /** A plain table with the columns of an export: the stored ones, and then the mark. */
  public static TableSchema asExported(TableSchema table) {
    return widened(table, false);
  }

  /** The same with the unstored columns at its end, which makes all that input may have. */
  public static TableSchema asInput(TableSchema table) {
    return widened(table, true);
  }

  /** Whether a column of {@link #asInput} is derived, and has the name of another's field. */
  public static boolean isNamesake(Column column) {
    return column.input() != null && pathOf(column).equals(column.input().path());
  }

  private static String pathOf(Column column) {
    return DERIVED_PATH + "['" + column.name() + "']";
  }

  private static TableSchema widened(TableSchema table, boolean withUnstored) {
    Transform own = table.transform();
    if (own == null) {
      return table;
    }
    List<Column> given =
        Stream.concat(table.columns().stream(), own.unstored.stream())
            .filter(column -> own.sqlOf(column.name()) == null)
            .toList();
    FieldPaths read =
        FieldPaths.of(
            new TableSchema(
                table.time(), given, table.segmentGranularity(), List.of(), List.of(), null));
    List<Column> columns =
        Stream.of(
                table.columns(),
                List.of(EXPORT_MARK),
                withUnstored ? own.unstored : List.<Column>of())
            .flatMap(List::stream)
            .map(column ->
                own.sqlOf(column.name()) == null || read.member(column.name()) == null
                    ? column
                    : column.readFrom(
                        new InputField(
                            pathOf(column), column.input() != null && column.input().required())))
            .toList();
    return new TableSchema(
            table.time(),
            columns,
            table.segmentGranularity(),
            table.clusterBy(),
            List.of(),
            table.retention())
        .uniqueBy(table.unique());
  }
}
