package io.varve.timeline;

import io.varve.base.ErrorCode;
import io.varve.base.Interval;
import io.varve.base.VarveException;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import io.varve.timeline.StoredRollup.Shape;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a definition keeps of a day once retention has dropped its rows: the day's rollup, with the
 * layers of the projections that have a retention of their own. Such a rollup is an <i>archive</i>.
 */
public record Archives(TableSchema schema) {
  /** The grains that fit the days of any time zone. */
  public static final List<Granularity> CHART_GRAINS =
      List.of(Granularity.FIFTEEN_MINUTE, Granularity.HOUR, Granularity.DAY);

  /** The projections that have a retention. */
  public List<Projection> projections() {
    return schema.projections().stream().filter(each -> each.retention() != null).toList();
  }

  /** The layers that an archive may have. */
  public List<Shape> shapes() {
    return projections().stream().flatMap(this::shapesOf).distinct().toList();
  }

  /** How long after a day's end its archive has a layer. Zero if it never does. */
  public Duration retentionOf(Shape shape) {
    return projections().stream()
        .filter(projection -> shapesOf(projection).anyMatch(shape::equals))
        .map(projection -> Objects.requireNonNull(projection.retention()))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO);
  }

  private Stream<Shape> shapesOf(Projection projection) {
    long own = projection.granularity().millis();
    return projection
        .parts()
        .flatMap(part ->
            Stream.concat(Stream.of(own), CHART_GRAINS.stream().map(Granularity::millis))
                .filter(grain -> grain >= own)
                .map(grain -> Shape.of(schema, part, grain, Rollups.DAY)));
  }

  /** The days whose rows are due to go, and stay because their rollups lack a layer. */
  public static List<Interval> stuckDaysOf(TableView table) {
    List<Shape> shapes = new Archives(table.schema()).shapes();
    return shapes.isEmpty() || table.schema().retention() == null
        ? List.of()
        : table.rollups().built().stream()
            .filter(day -> day.forArchive() && !day.isArchive())
            .filter(day -> !shapes.stream().allMatch(day::has))
            .map(StoredRollup::span)
            .toList();
  }

  /** Fails if the filter of a final erasure reaches an archive. */
  public static void requireErasable(TableView table, Interval times) {
    List<StoredRollup> archives = table.rollups().archivesIn(times);
    if (!archives.isEmpty()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "Nothing was changed: table %s has only rollups before %s, from which single rows cannot be erased. Give the erasure a lower bound on __time. If the rollups must go too, DELETE the table's /archives"
              .formatted(table.name(), Instant.ofEpochMilli(archives.getLast().span().end())));
    }
  }

  /** Fails if some times reach an archive, for a reader that reads only rows. */
  public static void requireRowsIn(TableView table, Interval times) {
    List<StoredRollup> archives = table.rollups().archivesIn(times);
    if (!archives.isEmpty()) {
      throw new VarveException(
          ErrorCode.CONFLICT,
          "Jobs and exports read rows, and table %s has only rollups before %s. Give each use of it a lower bound on __time"
              .formatted(table.name(), Instant.ofEpochMilli(archives.getLast().span().end())));
    }
  }
}
