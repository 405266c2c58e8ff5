package io.varve.worker.rollup;

import io.varve.base.Interval;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.timeline.Archives;
import io.varve.timeline.Rollups;
import io.varve.timeline.StoredRollup;
import io.varve.timeline.StoredRollup.Shape;
import io.varve.timeline.TableView;
import io.varve.worker.env.Capacity;
import java.util.LinkedHashSet;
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
 * @param archived those that a day must have before its rows can go. See {@link Archives}.
 * @param fingerprint of the shapes, and the same in every process. Kept rows add one to it.
 */
public record RollupPlan(List<Shape> shapes, List<Shape> archived, int fingerprint) {
  private RollupPlan(List<Shape> shapes, List<Shape> archived) {
    this(
        shapes,
        archived,
        (shapes.stream().anyMatch(Shape::keepsRows) ? 1 : 0)
            + (archived.isEmpty() ? 0 : archived.toString().hashCode())
            + shapes.stream()
                .filter(shape -> !shape.keepsRows())
                .map(shape ->
                    List.of(shape.grain(), shape.groupedBy(), shape.measures(), shape.ownKey()))
                .toList()
                .toString()
                .hashCode());
  }

  /** All that a plan follows from, besides the table's definition. */
  record Wish(long length, List<Projection> chosen, boolean rows, boolean overArchive) {
    static Wish of(TableView table, Interval span, Capacity capacity) {
      if (!table.rollups().archivesIn(span).isEmpty()) {
        return new Wish(Rollups.lengthOf(span), List.of(), false, true);
      }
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
          rows,
          false);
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
      return new RollupPlan(List.of(), List.of());
    }

    boolean rows =
        wish.rows && schema.keyColumn() > 0 && length > schema.segmentGranularity().millis();
    Archives archives = new Archives(schema);
    List<Shape> archived = length == Rollups.DAY ? archives.shapes() : List.of();
    Set<Shape> shapes = new LinkedHashSet<>();
    for (Projection declared : wish.overArchive ? archives.projections() : schema.projections()) {
      declared
          .parts()
          .forEach(
              part -> shapes.addAll(shapesOf(schema, part, length, declared.retention() != null)));
    }
    wish.chosen.forEach(each -> shapes.addAll(shapesOf(schema, each, length, false)));
    shapes.addAll(archived);
    if (rows) {
      shapes.add(Shape.ofRows(schema.keyColumn()));
    }
    return new RollupPlan(List.copyOf(shapes), archived);
  }

  /** Whether a build with some fingerprint has tried to make one of this plan's shapes. */
  boolean wasTriedBy(int other, Shape shape) {
    return other == fingerprint
        || (!shape.keepsRows() && other == fingerprint + (keepsRows() ? -1 : 1));
  }

  boolean keepsRows() {
    return shapes.stream().anyMatch(Shape::keepsRows);
  }

  private static List<Shape> shapesOf(
      TableSchema schema, Projection part, long length, boolean lasts) {
    return grainsOf(schema, part.granularity().millis(), length, lasts)
        .map(grain -> Shape.of(schema, part, grain, length))
        .toList();
  }

  /** A projection that {@code lasts} has no segments to draw its charts from. */
  private static Stream<Long> grainsOf(TableSchema schema, long own, long length, boolean lasts) {
    long shortest = Math.max(Rollups.LENGTHS.getFirst(), schema.segmentGranularity().millis());
    if ((own >= shortest && !lasts) || length == shortest) {
      return Stream.of(length, own < shortest ? own : length);
    }
    return Stream.concat(
        Stream.of(length),
        Archives.CHART_GRAINS.stream().map(grain -> Math.max(own, grain.millis())));
  }
}
