package io.varve.segment;

import java.util.List;

/** A computed rollup on the heap, with its columns in {@link RollupShape#laneOf} order. */
record RollupRows(RollupShape shape, List<Vector> lanes) {
  int rows() {
    return lanes.getFirst().values().length;
  }
}
