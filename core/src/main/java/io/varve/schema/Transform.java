package io.varve.schema;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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

  /** The field that tells which table a row was exported from. */
  public static final Column EXPORT_MARK = new Column("__varve_export", ColumnType.STRING);

  /**
   * Where a record has a derived value whose name is that of a field which another column reads.
   */
  public static final String DERIVED_KEY = "__derived";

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
    return widened(table.withoutFields(), false);
  }

  /**
   * All that input may have. If the table has a transform, that is the same and then the unstored
   * columns.
   */
  public static TableSchema asInput(TableSchema table) {
    return table.transform() == null ? table : widened(table, true);
  }

  /** For a table whose columns have other names or are dropped. Its SQL stays as it is. */
  @Nullable Transform renamed(UnaryOperator<String> names, Predicate<String> dropped) {
    return of(
        unstored,
        derived.stream()
            .filter(each -> !dropped.test(each.column))
            .map(each -> new Derived(names.apply(each.column), each.sql))
            .toList(),
        where);
  }

  public Transform withSql(UnaryOperator<String> restated) {
    return new Transform(
        unstored,
        derived.stream().map(each -> new Derived(each.column, restated.apply(each.sql))).toList(),
        where == null ? null : restated.apply(where));
  }

  /** For a column {@link #asInput}: whether it is derived, and named like another's field. */
  static boolean isSetApart(Column column) {
    return column.input() != null && pathOf(column).equals(column.input().path());
  }

  private static String pathOf(Column column) {
    return "$." + DERIVED_KEY + "['" + column.name() + "']";
  }

  private static TableSchema widened(TableSchema table, boolean withUnstored) {
    Transform own = Objects.requireNonNullElse(table.transform(), NONE);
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
