package io.varve.segment;

import io.varve.schema.ColumnType;
import io.varve.schema.Granularity;
import io.varve.schema.Projection;
import io.varve.schema.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which rollups a segment gets: the declared projections that shrink its rows, and two that
 * nobody declared, by key and by key and minute, where they shrink them a lot.
 */
final class RollupChooser {
  /** Fewer rows are read faster than a rollup is chosen. */
  static final int MIN_ROWS = 256;

  private static final double MAX_DECLARED_SHARE = 0.6;

  /** An implicit rollup holds every numeric column four times over, so it must be much shorter. */
  private static final double MAX_IMPLICIT_SHARE = 1.0 / 8;

  /** On the heap it costs no storage, and need only be quicker to read. */
  private static final double MAX_IMPLICIT_SHARE_ON_HEAP = 1.0 / 3;

  private static final int MAX_IMPLICIT_MEASURES = 32;

  private record Groups(long grain, List<Integer> groupedBy) {}

  private final TableSchema schema;
  private final RowBatch batch;
  private final Map<Long, Vector> timesByGrain = new HashMap<>();

  private RollupChooser(TableSchema schema, RowBatch batch) {
    this.schema = schema;
    this.batch = batch;
  }

  /** The rollups of a sorted batch, fewest rows first. */
  static List<RollupRows> choose(TableSchema schema, RowBatch batch) {
    return batch.rows() < MIN_ROWS
        ? List.of()
        : new RollupChooser(schema, batch).compute(MAX_IMPLICIT_SHARE);
  }

  /** The same, for rollups that are never stored. */
  static List<RollupRows> chooseForHeap(TableSchema schema, RowBatch batch) {
    return new RollupChooser(schema, batch).compute(MAX_IMPLICIT_SHARE_ON_HEAP);
  }

  private List<RollupRows> compute(double maxImplicitShare) {
    Map<Groups, List<String>> declared = new LinkedHashMap<>();
    for (Projection each : schema.projections()) {
      declared
          .computeIfAbsent(groups(each.granularity(), each.dimensions()), _ -> new ArrayList<>())
          .addAll(each.measures());
    }
    List<RollupRows> rollups = new ArrayList<>();
    declared.forEach((groups, measures) -> {
      Grouping grouping = group(groups);
      if (share(grouping) <= MAX_DECLARED_SHARE
          || grouping.weightedShrink() <= MAX_DECLARED_SHARE) {
        rollups.add(grouping.aggregate(numeric(measures.stream().mapToInt(schema::indexOf))));
      }
    });
    for (Groups groups : implicitGroups()) {
      if (!declared.containsKey(groups)) {
        Grouping grouping = group(groups);
        if (share(grouping) > maxImplicitShare) {
          break; // The next one is finer still.
        }
        rollups.add(grouping.aggregate(implicitMeasures()));
      }
    }
    rollups.sort(Comparator.comparingInt(RollupRows::rows));
    return rollups;
  }

  private List<Groups> implicitGroups() {
    List<String> key = schema.clusterBy().stream().limit(1).toList();
    return Stream.of(schema.segmentGranularity(), Granularity.MINUTE)
        .map(granularity -> groups(granularity, key))
        .distinct()
        .toList();
  }

  private List<Integer> implicitMeasures() {
    List<Integer> all =
        numeric(IntStream.range(1, batch.width()).filter(column -> column != schema.keyColumn()));
    return all.subList(0, Math.min(all.size(), MAX_IMPLICIT_MEASURES));
  }

  /** The key leads, so that it can be looked up. Time follows, unless it never varies. */
  private Groups groups(Granularity granularity, List<String> dimensions) {
    long bucket = schema.segmentGranularity().millis();
    long grain = Math.min(granularity.millis(), bucket);
    List<Integer> named = dimensions.stream().map(schema::indexOf).toList();
    List<Integer> columns = new ArrayList<>();
    if (named.contains(schema.keyColumn())) {
      columns.add(schema.keyColumn());
    }
    if (grain < bucket) {
      columns.add(0);
    }
    columns.addAll(named);
    columns.add(0);
    return new Groups(grain, columns.stream().distinct().toList());
  }

  private Grouping group(Groups groups) {
    Vector times = timesByGrain.computeIfAbsent(groups.grain(), this::inGrains);
    return new Grouping(batch, groups.grain(), times, groups.groupedBy());
  }

  private Vector inGrains(long grain) {
    long[] times = batch.column(0).values();
    long[] grains = new long[times.length];
    long current = 0;
    for (int row = 0; row < times.length; row++) {
      // Neighbours mostly share a grain, which spares the division.
      if (Long.compareUnsigned(times[row] - current * grain, grain) >= 0) {
        current = Math.floorDiv(times[row], grain);
      }
      grains[row] = current;
    }
    return Vector.of(ColumnType.TIMESTAMP, grains);
  }

  private double share(Grouping grouping) {
    return (double) grouping.groups() / batch.rows();
  }

  private List<Integer> numeric(IntStream columns) {
    return columns
        .distinct()
        .filter(column ->
            batch.type(column) == ColumnType.LONG || batch.type(column) == ColumnType.DOUBLE)
        .boxed()
        .toList();
  }
}
