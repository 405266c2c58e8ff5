package io.varve.schema;

import io.varve.base.Since;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What has become of the names by which tenants' filters know a column, as its table took another's
 * place. A filter goes by its table's name, so it may have been written for the table that had that
 * name before.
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
      List<String> withheld = column.history().inFilters().withheld;
      for (String name : namesOf(column)) {
        meanings.merge(
            name,
            column.dropped() || withheld.contains(name) ? UNUSABLE : id,
            (one, other) -> one.equals(other) ? one : UNUSABLE);
      }
    }
    return meanings;
  }

  /** A table that takes another's name. No filter then means another column than it did. */
  public static TableSchema inPlaceOf(TableSchema former, TableSchema table) {
    Map<String, Integer> meant = meaningsIn(former.columns());
    List<Column> columns = new ArrayList<>(table.columns());
    for (int id : table.liveIds()) {
      Column column = columns.get(id);
      FilterNames names = of(column, namesakeOf(column, table, former, meant), meant);
      columns.set(id, column.named(column.name(), column.history().with(names)));
    }
    return table.withColumns(columns);
  }

  private static FilterNames of(Column column, int namesake, Map<String, Integer> meant) {
    List<String> own = namesOf(column);
    List<String> kept =
        meant.keySet().stream()
            .filter(name -> namesake >= 0 && meant.getOrDefault(name, UNUSABLE) == namesake)
            .toList();
    List<String> misleading =
        own.stream().filter(name -> meant.containsKey(name) && !kept.contains(name)).toList();
    Stream<String> gained =
        kept.isEmpty() && !misleading.isEmpty()
            ? Stream.of(nextGeneration(column, meant))
            : kept.stream();
    FilterNames before = column.history().inFilters();
    return new FilterNames(
        Stream.concat(before.inherited.stream(), gained.filter(name -> !own.contains(name)))
            .toList(),
        Stream.concat(before.withheld.stream(), misleading.stream()).distinct().toList());
  }

  /** So that a column whose names were all others' can still be named. */
  private static String nextGeneration(Column column, Map<String, Integer> meant) {
    return Stream.iterate(column.history().generation(), generation -> generation + 1)
        .map(generation -> new ColumnPast.Name(column.name(), generation, 0).numbered())
        .filter(name -> !meant.containsKey(name))
        .findFirst()
        .orElseThrow();
  }

  /** The former table's column of its name, or else the one that a rename parts it from, or -1. */
  private static int namesakeOf(
      Column column, TableSchema table, TableSchema former, Map<String, Integer> meant) {
    int same = former.indexOf(column.name());
    return same >= 0
        ? same
        : column.names().reversed().stream()
            .filter(name -> name.text().equals(column.name()) || table.indexOf(name.text()) < 0)
            .mapToInt(name -> meant.getOrDefault(name.text(), UNUSABLE))
            .filter(id -> id >= 0 && table.indexOf(former.columns().get(id).name()) < 0)
            .findFirst()
            .orElse(-1);
  }

  /** All that it has had or inherited. */
  private static List<String> namesOf(Column column) {
    return Stream.concat(
            column.names().stream().flatMap(name -> Stream.of(name.text(), name.numbered())),
            column.history().inFilters().inherited.stream())
        .distinct()
        .toList();
  }
}
