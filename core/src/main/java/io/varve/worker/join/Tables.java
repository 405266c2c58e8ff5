package io.varve.worker.join;

import io.varve.query.sql.relation.PlannedQuery;
import io.varve.segment.Segment;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The segments that chains of stages read, all of one commit. Its methods wait. */
public interface Tables {
  /** The clustering key of the table that a chain reads, or -1. */
  int keyColumn(PlannedQuery scan);

  /** About how many rows it looks at. */
  long rows(PlannedQuery scan);

  /** Hands over its segments, as many at a time as there is room for. */
  void inPasses(PlannedQuery scan, Consumer<List<Segment>> pass);

  /** Hands over all the segments of two chains, or returns false if there is no room for that. */
  boolean atOnce(
      PlannedQuery left, PlannedQuery right, BiConsumer<List<Segment>, List<Segment>> use);
}
