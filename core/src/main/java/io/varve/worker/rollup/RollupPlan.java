package io.varve.worker.rollup;

import io.varve.base.Interval;
import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Shape;
import io.varve.timeline.TableView;
import io.varve.worker.env.Capacity;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The shapes that the rollup of one span should have.
 *
 * <p>Every projection is added up over the whole span. An hour also keeps a finer projection's own
 * grain. Such a projection draws charts, so longer spans keep it at the grains that fit any time
 * zone's days. Days and months may also keep the rows themselves.
 *
 * @param fingerprint of the shapes, and the same in every process. Kept rows add one to it.
 */
public record RollupPlan(List<Shape> shapes, int fingerprint) {
  private static final List<Granularity> CHART_GRAINS =
      List.of(Granularity.FIFTEEN_MINUTE, Granularity.HOUR, Granularity.DAY);

  private static final Set<ColumnType> NUMBERS = Set.of(ColumnType.LONG, ColumnType.DOUBLE);

  private RollupPlan(List<Shape> shapes) {
    this(
        shapes,
        (shapes.stream().anyMatch(Shape::keepsRows) ? 1 : 0)
            + shapes.stream()
                .filter(shape -> !shape.keepsRows())
                .map(shape ->
                    List.of(shape.grain(), shape.groupedBy(), shape.measures(), shape.ownKey()))
                .toList()
                .toString()
                .hashCode());
  }

  /** All that a plan follows from, besides the table's definition. */
  record Wish(long length, List<Projection> chosen, boolean rows) {
    static Wish of(TableView table, Interval span, Capacity capacity) {
      List<Rollups.Chosen> wanted =
          table.rollups().chosen().stream().filter(each -> each.isWantedIn(span)).toList();
      long length = Rollups.lengthOf(span);
      boolean rows =
          wanted.stream().anyMatch(each -> each.projection() == null)
              && (length == Rollups.MONTH
                  || (length == Rollups.DAY && !isInSmallMonth(table, span, capacity)));
      return new Wish(
          length,
          wanted.stream().map(Rollups.Chosen::projection).filter(Objects::nonNull).toList(),
          rows);
    }

    /** A larger month is made from its days' rows, so those stay. */
    private static boolean isInSmallMonth(TableView table, Interval day, Capacity capacity) {
      StoredRollup month =
          table.rollups().builtIndex().find(Rollups.spanOf(day.start(), Rollups.MONTH));
      return month != null
          && month.keepsRows()
          && month.times().encloses(day)
          && month.coveredRows() <= capacity.rowsCopiedAtOnce();
    }
  }

  static RollupPlan of(TableView table, Interval span, Capacity capacity) {
    return of(table.schema(), Wish.of(table, span, capacity));
  }

  static RollupPlan of(TableSchema schema, Wish wish) {
    long length = wish.length;
    // With time as the key, a row's slot depends on what no rollup has.
    if (schema.keyColumn() == 0 || length < schema.segmentGranularity().millis()) {
      return new RollupPlan(List.of());
    }

    boolean rows =
        wish.rows && schema.keyColumn() > 0 && length > schema.segmentGranularity().millis();
    Stream<Shape> projections =
        Stream.concat(
                schema.projections().stream().flatMap(Projection::parts), wish.chosen.stream())
            .flatMap(each ->
                grainsOf(schema, each, length).map(grain -> shapeOf(schema, each, grain, length)))
            .distinct();
    return new RollupPlan(
        Stream.concat(projections, rows ? Stream.of(Shape.ofRows(schema.keyColumn())) : Stream.of())
            .toList());
  }

  /** Whether a build with some fingerprint has tried to make one of this plan's shapes. */
  boolean wasTriedBy(int other, Shape shape) {
    return other == fingerprint
        || (!shape.keepsRows() && other == fingerprint + (keepsRows() ? -1 : 1));
  }

  boolean keepsRows() {
    return shapes.stream().anyMatch(Shape::keepsRows);
  }

  private static Stream<Long> grainsOf(TableSchema schema, Projection projection, long length) {
    long own = projection.granularity().millis();
    long shortest = Math.max(Rollups.LENGTHS.getFirst(), schema.segmentGranularity().millis());
    if (own >= shortest || length == shortest) {
      return Stream.of(length, own < shortest ? own : length);
    }
    return Stream.concat(
        Stream.of(length), CHART_GRAINS.stream().map(grain -> Math.max(own, grain.millis())));
  }

  private static Shape shapeOf(TableSchema schema, Projection projection, long grain, long length) {
    List<Integer> measures =
        projection.measures().stream()
            .map(schema::indexOf)
            .filter(column -> NUMBERS.contains(schema.columns().get(column).type()))
            .distinct()
            .toList();
    return new Shape(
        grain,
        projection.sortOrder(schema, grain < length),
        measures,
        projection.ownKey(schema) >= 0);
  }
}
