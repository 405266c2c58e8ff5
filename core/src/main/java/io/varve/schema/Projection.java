package io.varve.schema;

import java.util.List;

/** A pre-aggregate by time and dimensions: the row count, and each measure's sum, min and max. */
public record Projection(Granularity granularity, List<String> dimensions, List<String> measures) {}
