package io.varve.schema;

import io.varve.base.Since;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a swap has made of the names by which tenants' filters know a column. A filter goes by its
 * table's name, so it may have been written for the table that had that name before.
 *
 * @param inherited those that meant the column's namesake in that table
 * @param withheld those of its own that meant something else there
 */
@Since(7)
public record FilterNames(List<String> inherited, List<String> withheld) {
  /** What a name means if it is a dropped column's, or has been several columns'. */
  public static final int UNUSABLE = -1;

  static final FilterNames NONE = new FilterNames(List.of(), List.of());

  /**
   * The id of the column that each name means. Nothing says when a filter was written. So a name
   * means the only column that ever had it, and one that several have had needs its generation.
   */
  public static Map<String, Integer> meaningsIn(List<Column> columns) {
    Map<String, Integer> meanings = new LinkedHashMap<>();
    for (int id = 0; id < columns.size(); id++) {
      Column column = columns.get(id);
      FilterNames swapped = column.history().inFilters();
      for (String name : Stream.concat(own(column).stream(), swapped.inherited.stream()).toList()) {
        meanings.merge(
            name,
            column.dropped() || swapped.withheld.contains(name) ? UNUSABLE : id,
            (one, other) -> one.equals(other) ? one : UNUSABLE);
      }
    }
    return meanings;
  }

  /** A table that takes another's name. No filter then means another column than it did. */
  public static TableSchema inPlaceOf(TableSchema former, TableSchema table) {
    Map<String, Integer> meant = meaningsIn(former.columns());
    List<Column> columns = new ArrayList<>(table.columns());
    for (int id = 1; id < columns.size(); id++) {
      Column column = columns.get(id);
      FilterNames names =
          column.dropped() ? NONE : of(column, namesakeOf(column, table, former), meant);
      columns.set(id, column.named(column.name(), column.history().with(names)));
    }
    return table.withColumns(columns);
  }

  private static FilterNames of(Column column, int namesake, Map<String, Integer> meant) {
    List<String> own = own(column);
    List<String> withheld =
        own.stream()
            .filter(name ->
                meant.containsKey(name) && (namesake < 0 || !meant.get(name).equals(namesake)))
            .toList();
    Stream<String> inherited =
        namesake >= 0
            ? meant.keySet().stream()
                .filter(
                    name -> meant.getOrDefault(name, UNUSABLE) == namesake && !own.contains(name))
            : withheld.isEmpty() ? Stream.empty() : Stream.of(nextGeneration(column, meant));
    return new FilterNames(inherited.toList(), withheld);
  }

  /** So that a column whose name was an unrelated one's can still be named. */
  private static String nextGeneration(Column column, Map<String, Integer> meant) {
    return Stream.iterate(column.history().generation(), generation -> generation + 1)
        .map(generation -> new ColumnPast.Name(column.name(), generation, 0).numbered())
        .filter(name -> !meant.containsKey(name))
        .findFirst()
        .orElseThrow();
  }

  /** The former table's column of its name, or else of one that it has given up for good, or -1. */
  private static int namesakeOf(Column column, TableSchema table, TableSchema former) {
    return column.names().reversed().stream()
        .map(ColumnPast.Name::text)
        .filter(name -> name.equals(column.name()) || table.indexOf(name) < 0)
        .mapToInt(former::indexOf)
        .filter(id -> id >= 0)
        .findFirst()
        .orElse(-1);
  }

  private static List<String> own(Column column) {
    return column.names().stream()
        .flatMap(name -> Stream.of(name.text(), name.numbered()))
        .distinct()
        .toList();
  }
}
