package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A pre-aggregate by time and dimensions: the row count, and each measure's sum, min and max.
 *
 * @param clusterBy at most one of the dimensions, by which it is sorted and placed
 */
public record Projection(
    Granularity granularity,
    List<String> dimensions,
    List<String> measures,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> clusterBy) {

  /** Release 0.3.0 stored no {@code clusterBy}. */
  public Projection {
    clusterBy = Objects.requireNonNullElse(clusterBy, List.of());
  }

  public Projection(Granularity granularity, List<String> dimensions, List<String> measures) {
    this(granularity, dimensions, measures, List.of());
  }

  /** The index of its {@code clusterBy} column, or -1 if it has none but the table's. */
  public int ownKey(TableSchema table) {
    int column = clusterBy.isEmpty() ? -1 : table.indexOf(clusterBy.getFirst());
    return column == table.keyColumn() ? -1 : column;
  }

  /**
   * Time and the dimensions, in the order that groups are sorted by. A key leads, so that it can be
   * looked up. Time follows, unless it never varies.
   */
  public List<Integer> sortOrder(TableSchema table, boolean timeVaries) {
    List<Integer> named = dimensions.stream().map(table::indexOf).toList();
    int key = ownKey(table) < 0 ? table.keyColumn() : ownKey(table);
    List<Integer> order = new ArrayList<>();
    if (named.contains(key)) {
      order.add(key);
    }
    if (timeVaries) {
      order.add(0);
    }
    order.addAll(named);
    order.add(0);
    return order.stream().distinct().toList();
  }

  /** Whether it answers every query that another does. */
  public boolean serves(Projection other) {
    return granularity.compareTo(other.granularity) <= 0
        && dimensions.containsAll(other.dimensions)
        && other.measures.stream()
            .allMatch(each -> measures.contains(each) || dimensions.contains(each));
  }
}
