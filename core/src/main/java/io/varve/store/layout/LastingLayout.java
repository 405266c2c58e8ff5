package io.varve.store.layout;

import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import java.util.List;
import java.util.stream.Stream;

/**
 * A layout whose queries keep coming, so that its rollups may be worth storing.
 *
 * @param projection the least that would answer those queries
 * @param keyed whether they name the table's key
 * @param from the first bucket that they read without a stored rollup, or the greatest long
 * @param unrolledMillis the length of all such buckets together
 */
public record LastingLayout(
    long table, Projection projection, boolean keyed, long from, long unrolledMillis) {
  /** Queries on the table's key cannot read stored rollups that are placed by another. */
  public boolean isServedBy(Projection other, TableSchema schema) {
    return other.serves(projection) && !(keyed && other.ownKey(schema) >= 0);
  }

  static LastingLayout of(Layout layout, LayoutPlanner.Goal goal) {
    TableSchema schema = goal.table().schema();
    Granularity grain =
        Stream.of(Granularity.HOUR, Granularity.FIFTEEN_MINUTE)
            .filter(each -> goal.recent().stream().allMatch(query -> fits(each, query)))
            .findFirst()
            .orElse(Granularity.MINUTE);
    List<Integer> dimensions =
        layout.shape(1).groupedBy().stream().filter(each -> each != 0).toList();
    return new LastingLayout(
        layout.key().table(),
        new Projection(
            grain,
            names(dimensions, schema),
            names(layout.need().measures(), schema),
            names(
                layout.seeks() && !layout.keyed() ? dimensions.subList(0, 1) : List.of(), schema)),
        layout.keyed(),
        goal.wants().keySet().stream().min(Long::compare).orElse(Long.MAX_VALUE),
        goal.wants().size() * schema.segmentGranularity().millis());
  }

  /** Only a projection finer than an hour is stored at the grains that charts need. */
  private static boolean fits(Granularity grain, LayoutQuery query) {
    return grain == Granularity.HOUR
        ? query.alignment() == 0
        : query.alignment() % grain.millis() == 0;
  }

  private static List<String> names(List<Integer> columns, TableSchema schema) {
    return columns.stream().map(column -> schema.columns().get(column).name()).toList();
  }
}
