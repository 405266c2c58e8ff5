package io.varve.bench.workload;

import io.varve.base.Mappers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A table, its events and its dashboards. The generator and the checker know nothing else.
 *
 * @param dimensions the key first; among them is {@code columns.flag()}
 * @param clustered whether the table is clustered by the key
 */
public record Workload(
    String table,
    Columns columns,
    List<Dimension> dimensions,
    Measure measure,
    Lateness lateness,
    boolean clustered,
    List<Rollup> projections,
    List<QueryShape> queries) {

  /**
   * The columns that every workload has, under names of its own.
   *
   * @param id unique
   * @param source uniform over {@code sources} values; it chooses the partition or producer
   * @param flag 0 or 1; a backfill sets the measure of flagged rows to 0
   * @param generation 0, until a backfill sets its own number
   */
  public record Columns(
      String time, String id, String source, int sources, Dimension flag, String generation) {}

  /** The log-normal long column that queries sum. */
  public record Measure(String name, double median, double sigma) {}

  /** A projection of the measure. With {@code ownKey}, it is clustered by its first dimension. */
  public record Rollup(
      Grain grain, List<Dimension> dimensions, boolean ownKey, List<Dimension> summed) {
    public static Rollup of(Grain grain, Dimension... dimensions) {
      return new Rollup(grain, List.of(dimensions), false, List.of());
    }

    public Rollup withOwnKey() {
      return new Rollup(grain, dimensions, true, summed);
    }

    /** With these long columns as further measures. No query of the bench reads their sums. */
    public Rollup alsoSumming(Dimension... columns) {
      return new Rollup(grain, dimensions, ownKey, List.of(columns));
    }
  }

  public Dimension key() {
    return dimensions.getFirst();
  }

  public Workload named(String name) {
    return new Workload(
        name, columns, dimensions, measure, lateness, clustered, projections, queries);
  }

  public Workload with(Lateness other) {
    return new Workload(
        table, columns, dimensions, measure, other, clustered, projections, queries);
  }

  public Workload declaring(List<Rollup> others) {
    return new Workload(table, columns, dimensions, measure, lateness, clustered, others, queries);
  }

  public Workload asking(List<QueryShape> others) {
    return new Workload(
        table, columns, dimensions, measure, lateness, clustered, projections, others);
  }

  public Dimension dimension(String name) {
    return dimensions.stream()
        .filter(dimension -> dimension.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(table + " has no column " + name));
  }

  /** The type of each column but the time, in the order that rows are written. */
  public Map<String, String> columnTypes() {
    Map<String, String> types = new LinkedHashMap<>();
    types.put(columns.id(), "long");
    dimensions.forEach(dimension -> types.put(dimension.name(), dimension.type()));
    types.put(columns.source(), "long");
    types.put(measure.name(), "long");
    types.put(columns.generation(), "long");
    return types;
  }

  /** The body that creates this table. */
  public String tableSpec() {
    List<Object> declared = new ArrayList<>();
    columnTypes().forEach((name, type) -> declared.add(Map.of("name", name, "type", type)));
    return Mappers.JSON.writeValueAsString(
        Map.of(
            "time",
            Map.of("field", columns.time(), "format", "millis"),
            "columns",
            declared,
            "segmentGranularity",
            "hour",
            "clusterBy",
            clustered ? List.of(key().name()) : List.of(),
            "projections",
            projections.stream().map(this::projectionSpec).toList()));
  }

  private Map<String, Object> projectionSpec(Rollup rollup) {
    Map<String, Object> spec = new LinkedHashMap<>();
    spec.put("granularity", rollup.grain().name().toLowerCase(Locale.ROOT));
    spec.put("dimensions", rollup.dimensions().stream().map(Dimension::name).toList());
    spec.put(
        "measures",
        Stream.concat(Stream.of(measure.name()), rollup.summed().stream().map(Dimension::name))
            .toList());
    if (rollup.ownKey()) {
      spec.put("clusterBy", List.of(rollup.dimensions().getFirst().name()));
    }
    return spec;
  }
}
