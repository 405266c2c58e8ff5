package io.varve.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.varve.base.Since;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pre-aggregate by time and dimensions: the row count, and each measure's sum, min and max.
 *
 * @param clusterBy at most one of the dimensions, by which it is sorted and placed
 * @param sketches the columns whose distinct values it can estimate
 * @param retention how long its rollups are kept, even without their rows, or null
 */
public record Projection(
    Granularity granularity,
    List<String> dimensions,
    List<String> measures,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> clusterBy,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> sketches,
    @Since(6) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration retention) {
  /** Beyond any table's columns. */
  private static final int FIRST_SAMPLE = 1 << 10;

  /** Release 0.3.0 stored no {@code clusterBy}. */
  public Projection {
    clusterBy = Objects.requireNonNullElse(clusterBy, List.of());
    sketches = Objects.requireNonNullElse(sketches, List.of());
  }

  public Projection(
      Granularity granularity,
      List<String> dimensions,
      List<String> measures,
      List<String> clusterBy,
      List<String> sketches) {
    this(granularity, dimensions, measures, clusterBy, sketches, null);
  }

  public Projection(
      Granularity granularity,
      List<String> dimensions,
      List<String> measures,
      List<String> clusterBy) {
    this(granularity, dimensions, measures, clusterBy, List.of());
  }

  public Projection(Granularity granularity, List<String> dimensions, List<String> measures) {
    this(granularity, dimensions, measures, List.of());
  }

  /** The index under which a rollup has a sample of a column's values. */
  public static int sampleOf(int column) {
    return FIRST_SAMPLE + column;
  }

  public static boolean isSample(int column) {
    return column >= FIRST_SAMPLE && column < 2 * FIRST_SAMPLE;
  }

  /** The table's column that a dimension or a sample takes its values from. */
  public static int sourceOf(int column) {
    return isSample(column) ? column - FIRST_SAMPLE : column;
  }

  /** What is stored for it. Each sketch is a rollup of its own, so that it slows no other query. */
  public Stream<Projection> parts() {
    return Stream.concat(
        Stream.of(new Projection(granularity, dimensions, measures, clusterBy)),
        sketches.stream()
            .map(each ->
                new Projection(granularity, dimensions, List.of(), clusterBy, List.of(each))));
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
    sketches.forEach(each -> order.add(sampleOf(table.indexOf(each))));
    return order.stream().distinct().toList();
  }

  public boolean reads(String column) {
    return dimensions.contains(column) || measures.contains(column) || sketches.contains(column);
  }

  /** The same, with other names for its columns. */
  public Projection renamed(UnaryOperator<String> names) {
    UnaryOperator<List<String>> all = list -> list.stream().map(names).toList();
    return new Projection(
        granularity,
        all.apply(dimensions),
        all.apply(measures),
        all.apply(clusterBy),
        all.apply(sketches),
        retention);
  }

  public Projection keptFor(@Nullable Duration time) {
    return new Projection(granularity, dimensions, measures, clusterBy, sketches, time);
  }

  /** Whether it answers every query that another does. */
  public boolean serves(Projection other) {
    return granularity.compareTo(other.granularity) <= 0
        && dimensions.containsAll(other.dimensions)
        && other.measures.stream()
            .allMatch(each -> measures.contains(each) || dimensions.contains(each));
  }
}
