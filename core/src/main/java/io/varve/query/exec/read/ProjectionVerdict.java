package io.varve.query.exec.read;

import io.varve.query.plan.Aggregate;
import io.varve.query.plan.Select;
import io.varve.query.plan.TimeBuckets;
import io.varve.schema.Projection;
import io.varve.schema.Slots;
import io.varve.schema.TableSchema;
import io.varve.segment.rollup.RollupShape;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says why a stage can't be answered from one of its table's projections. */
public final class ProjectionVerdict {
  /** Ragged ends are read from raw rows, so a few buckets show whether the rest line up. */
  private static final int SAMPLED_BUCKETS = 4;

  private ProjectionVerdict() {}

  /** Null if nothing in the stage stands in the way. {@code time} is any that the query reads. */
  public static @Nullable String obstacle(
      Select stage, TableSchema table, Projection projection, long time) {
    ReadPlan plan = new ReadPlan(stage, table.columns().size(), true);
    if (!stage.grouped()) {
      return "The query does not group or aggregate.";
    }
    for (Aggregate aggregate : stage.aggregates()) {
      if (aggregate.needsRawRows()) {
        return aggregate.kind() + " needs raw rows.";
      }
    }
    if (!plan.usesProjections()) {
      return "The query uses __time other than by flooring it or comparing it with a constant.";
    }
    long grain = projection.granularity().millis();
    List<Integer> dimensions = projection.sortOrder(table, true);
    List<Integer> measures = projection.measures().stream().map(table::indexOf).toList();
    if (projection
        .parts()
        .noneMatch(part ->
            plan.canRead(
                RollupShape.of(
                    grain,
                    part.sortOrder(table, true),
                    part.sketches().isEmpty() ? measures : List.of(),
                    true,
                    Slots.ALL)))) {
      return lacks(plan.need(), table, dimensions, measures);
    }
    return plan.floors().stream().allMatch(floor -> linesUp(floor, time, grain))
        ? null
        : "The query's periods of time cut through its buckets.";
  }

  private static String lacks(
      @Nullable RollupNeed need,
      TableSchema table,
      List<Integer> dimensions,
      List<Integer> measures) {
    if (need == null) {
      return "The query groups by, filters on or computes with a double.";
    }
    List<String> missing = new ArrayList<>();
    Stream.concat(need.sought().stream(), need.others().stream())
        .filter(column -> !dimensions.contains(column))
        .forEach(column ->
            missing.add(
                (measures.contains(column) ? "each row's " : "the dimension ")
                    + table.columns().get(column).name()));
    need.measures().stream()
        .filter(column -> !measures.contains(column) && !dimensions.contains(column))
        .forEach(column -> missing.add("the measure " + table.columns().get(column).name()));
    return "It lacks " + String.join(" and ", missing) + ".";
  }

  private static boolean linesUp(TimeBuckets periods, long time, long grain) {
    return LongStream.iterate(periods.floor(time), periods::next)
        .limit(SAMPLED_BUCKETS)
        .allMatch(start -> Math.floorMod(start, grain) == 0);
  }
}
