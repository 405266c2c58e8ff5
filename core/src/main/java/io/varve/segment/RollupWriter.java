package io.varve.segment;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Lays out a rollup's lanes as {@link RollupBlock} describes. */
final class RollupWriter {
  /** A cache line. Lanes that would make a row longer lie apart. */
  private static final int MAX_INTERLEAVED_BITS = 512;

  private final ByteSink body;

  /** By identity, so that a vector that fills two lanes is stored once. */
  private final IdentityHashMap<Vector, Long> places = new IdentityHashMap<>();

  private RollupWriter(ByteSink body) {
    this.body = body;
  }

  /** Writes a rollup, with the counts and sums of {@code favoured} measures beside its groups. */
  static void write(RollupRows rollup, Set<Integer> favoured, ByteSink body, ByteSink contents) {
    RollupShape shape = rollup.shape();
    List<Vector> lanes = rollup.lanes();
    StoredBlock.writeHead(shape.sortColumn(0), lanes.getFirst(), body, contents);
    contents.addLong(shape.grainMillis());
    contents.addInts(shape.groupedBy());
    contents.addInts(shape.measures());

    List<Vector> wanted = new ArrayList<>(lanes.subList(0, shape.laneOf(Rollup.ROW_COUNT) + 1));
    for (int measure : shape.measures()) {
      if (favoured.contains(measure)) {
        wanted.add(lanes.get(shape.laneOf(Rollup.sumOf(measure))));
        wanted.add(lanes.get(shape.laneOf(Rollup.countOf(measure))));
      }
    }
    RollupWriter writer = new RollupWriter(body);
    writer.interleave(wanted, rollup.rows());
    for (Vector lane : lanes) {
      contents.addLong(lane.bounds().min());
      contents.addLong(writer.places.computeIfAbsent(lane, writer::layApart));
      contents.addLong(lane.bounds().max());
      contents.addInt(body.addNulls(lane));
    }
  }

  private void interleave(List<Vector> wanted, int rows) {
    List<Vector> chosen = new ArrayList<>();
    int stride = 0;
    for (Vector lane : wanted) {
      int width = widthOf(lane);
      if (width < Long.SIZE && stride + width <= MAX_INTERLEAVED_BITS && !chosen.contains(lane)) {
        chosen.add(lane);
        stride += width;
      }
    }
    long firstBit = body.reserveBits((long) rows * stride);
    for (Vector lane : chosen) {
      int width = widthOf(lane);
      long base = lane.bounds().min();
      long[] values = lane.values();
      for (int row = 0; width > 0 && row < rows; row++) {
        body.setBits(firstBit + (long) row * stride, lane.isNull(row) ? 0 : values[row] - base);
      }
      places.put(lane, RollupBlock.place(firstBit, stride, width, lane.nulls() != null));
      firstBit += width;
    }
  }

  private long layApart(Vector lane) {
    int width = widthOf(lane);
    long firstBit = body.pack(lane, 0, lane.values().length, lane.bounds().min(), width);
    return RollupBlock.place(firstBit, width, width, lane.nulls() != null);
  }

  private static int widthOf(Vector lane) {
    return Bits.fieldWidth(lane.bounds().bits());
  }
}
