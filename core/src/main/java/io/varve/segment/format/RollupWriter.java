package io.varve.segment.format;

import io.varve.segment.bytes.Bits;
import io.varve.segment.bytes.ByteSink;
import io.varve.segment.bytes.HeapBudget;
import io.varve.segment.column.Chunk;
import io.varve.segment.column.Vector;
import io.varve.segment.rollup.Rollup;
import io.varve.segment.rollup.RollupRows;
import io.varve.segment.rollup.RollupShape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Lays out a rollup's lanes as {@link RollupBlock} describes. */
public final class RollupWriter {
  /** A cache line. Lanes that would make a row longer lie apart. */
  private static final int MAX_INTERLEAVED_BITS = 512;

  private final ByteSink body;
  private final int rows;
  private final Chunk chunk;

  /** By identity, so that a vector that fills two lanes is stored once. */
  private final IdentityHashMap<Vector, Long> places = new IdentityHashMap<>();

  private RollupWriter(ByteSink body, int rows) {
    this.body = body;
    this.rows = rows;
    chunk = new Chunk(rows);
  }

  /**
   * Writes a rollup, with the counts and sums of {@code favoured} measures beside its groups. A
   * {@code derived} one is there to be sought, and so always gets a key directory.
   */
  public static void write(
      RollupRows rollup,
      Set<Integer> favoured,
      boolean derived,
      ByteSink body,
      ByteSink contents,
      HeapBudget budget) {
    RollupShape shape = rollup.shape();
    List<Vector> lanes = rollup.lanes();
    RollupWriter writer = new RollupWriter(body, rollup.rows());
    try (HeapBudget listing = budget.scope()) {
      KeyList keys = new KeyList(rollup.rows(), derived, listing);
      for (int from = 0; from < rollup.rows(); from += Chunk.MAX_ROWS) {
        keys.add(writer.load(lanes.getFirst(), from));
      }
      StoredBlock.writeHead(rollup.rows(), shape.sortColumn(0), keys, body, contents);
    }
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
    writer.interleave(wanted);
    for (Vector lane : lanes) {
      contents.addLong(lane.bounds().min());
      contents.addLong(writer.places.computeIfAbsent(lane, writer::layApart));
      contents.addLong(lane.bounds().max());
      contents.addInt(body.addNulls(lane.nulls()));
    }
  }

  private void interleave(List<Vector> wanted) {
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
    for (int first = 0, end; first < chosen.size(); first = end) {
      int bits = 0;
      for (end = first; end < chosen.size(); end++) {
        Vector lane = chosen.get(end);
        if (bits + widthOf(lane) > Bits.MAX_UNALIGNED_WIDTH) {
          break;
        }
        places.put(
            lane, RollupBlock.place(firstBit + bits, stride, widthOf(lane), lane.nulls() != null));
        bits += widthOf(lane);
      }
      if (bits > 0) {
        store(chosen.subList(first, end), firstBit, stride);
      }
      firstBit += bits;
    }
  }

  /** Stores neighbouring lanes that fit one field together. */
  private void store(List<Vector> lanes, long firstBit, int stride) {
    long[] fields = new long[chunk.values.length];
    for (int from = 0; from < rows; from += Chunk.MAX_ROWS) {
      Arrays.fill(fields, 0);
      int shift = 0;
      for (Vector lane : lanes) {
        long[] values = loadWithoutNulls(lane, from).values;
        long base = lane.bounds().min();
        for (int row = 0; row < chunk.size; row++) {
          fields[row] |= (values[row] - base) << shift;
        }
        shift += widthOf(lane);
      }
      for (int row = 0; row < chunk.size; row++) {
        body.setBits(firstBit + (long) (from + row) * stride, fields[row]);
      }
    }
  }

  private long layApart(Vector lane) {
    int width = widthOf(lane);
    long firstBit = body.reserveBits(0);
    for (int from = 0; from < rows; from += Chunk.MAX_ROWS) {
      loadWithoutNulls(lane, from);
      body.pack(chunk.values, 0, chunk.size, lane.bounds().min(), width);
    }
    return RollupBlock.place(firstBit, width, width, lane.nulls() != null);
  }

  private Chunk load(Vector lane, int from) {
    chunk.load(lane, from, Math.min(Chunk.MAX_ROWS, rows - from));
    return chunk;
  }

  /** A null is stored as the lane's least value. */
  private Chunk loadWithoutNulls(Vector lane, int from) {
    load(lane, from);
    for (int row = 0; chunk.nullable && row < chunk.size; row++) {
      chunk.values[row] = chunk.nulls[row] ? lane.bounds().min() : chunk.values[row];
    }
    return chunk;
  }

  private static int widthOf(Vector lane) {
    return Bits.fieldWidth(lane.bounds().bits());
  }
}
