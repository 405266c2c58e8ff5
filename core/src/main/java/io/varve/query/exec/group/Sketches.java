package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.StringPool;
import io.varve.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.kll.KllDoublesSketch;
import org.jspecify.annotations.Nullable;

/** An approximate aggregate: one DataSketches sketch for each group that has a value. */
abstract sealed class Sketches<S> implements Accumulator {
  private static final int EMPTY_SKETCH_BYTES = 400;
  private static final int FULL_SKETCH_BYTES = 8192;

  private final List<@Nullable S> sketches = new ArrayList<>();
  private long created;
  private long offeredBytes;

  abstract S create();

  abstract void update(S sketch, long value);

  abstract byte[] toBytes(S sketch);

  abstract void mergeBytes(S sketch, byte[] other);

  /** Puts a group's result in a row of {@code out}. */
  abstract void result(@Nullable S sketch, Cells out, int row);

  @Override
  public void grow(int capacity) {
    while (sketches.size() < capacity) {
      sketches.add(null);
    }
  }

  private S sketchOf(int group) {
    S sketch = sketches.get(group);
    if (sketch == null) {
      sketch = create();
      sketches.set(group, sketch);
      created++;
    }
    return sketch;
  }

  @Override
  public void add(GroupsOfRows groups, Operands operands) {
    int[] groupOfRow = groups.groupOfRow();
    for (int row = 0; row < groups.rows(); row++) {
      if (operands.takes(row)) {
        update(sketchOf(groupOfRow[row]), operands.values()[row]);
      }
    }
    offeredBytes += (long) groups.rows() * Long.BYTES;
  }

  @Override
  public void write(int[] groups, ByteBuf out) {
    for (int group : groups) {
      S sketch = sketches.get(group);
      byte[] bytes = sketch == null ? new byte[0] : toBytes(sketch);
      out.writeIntLE(bytes.length).writeBytes(bytes);
    }
  }

  @Override
  public void merge(ByteBuf in, Renumbering renumbering) {
    for (int group : renumbering.groups()) {
      byte[] bytes = new byte[in.readIntLE()];
      in.readBytes(bytes);
      if (bytes.length > 0) {
        mergeBytes(sketchOf(group), bytes);
        offeredBytes += 2L * bytes.length;
      }
    }
  }

  @Override
  public void results(int from, int count, Cells out) {
    for (int row = 0; row < count; row++) {
      result(sketches.get(from + row), out, row);
    }
  }

  @Override
  public long bytes() {
    return created * EMPTY_SKETCH_BYTES + Math.min(offeredBytes, created * FULL_SKETCH_BYTES);
  }

  /** HyperLogLog with 4,096 registers: a standard error of about 1.6%. */
  static final class DistinctCount extends Sketches<HllUnion> {
    private static final int LOG_REGISTERS = 12;

    private final @Nullable StringPool strings;

    /** {@code strings} has the values if they are strings. */
    DistinctCount(@Nullable StringPool strings) {
      this.strings = strings;
    }

    @Override
    HllUnion create() {
      return new HllUnion(LOG_REGISTERS);
    }

    @Override
    void update(HllUnion sketch, long value) {
      if (strings == null) {
        sketch.update(value);
      } else if (strings.text(value).isEmpty()) {
        sketch.update(0L); // The library would ignore the empty string.
      } else {
        sketch.update(strings.text(value));
      }
    }

    @Override
    byte[] toBytes(HllUnion sketch) {
      return sketch.getResult().toCompactByteArray();
    }

    @Override
    void mergeBytes(HllUnion sketch, byte[] other) {
      sketch.update(HllSketch.heapify(other));
    }

    @Override
    void result(@Nullable HllUnion sketch, Cells out, int row) {
      out.values[row] = sketch == null ? 0 : Math.round(sketch.getEstimate());
    }
  }

  /** A KLL sketch of the default size: a rank error of about 1.3%. */
  static final class Quantile extends Sketches<KllDoublesSketch> {
    private final boolean doubles;
    private final double fraction;

    Quantile(ColumnType type, double fraction) {
      this.doubles = type == ColumnType.DOUBLE;
      this.fraction = fraction;
    }

    @Override
    KllDoublesSketch create() {
      return KllDoublesSketch.newHeapInstance();
    }

    @Override
    void update(KllDoublesSketch sketch, long value) {
      sketch.update(doubles ? Double.longBitsToDouble(value) : (double) value);
    }

    @Override
    byte[] toBytes(KllDoublesSketch sketch) {
      return sketch.toByteArray();
    }

    @Override
    void mergeBytes(KllDoublesSketch sketch, byte[] other) {
      sketch.merge(KllDoublesSketch.heapify(MemorySegment.ofArray(other)));
    }

    @Override
    void result(@Nullable KllDoublesSketch sketch, Cells out, int row) {
      out.writableNulls(row)[row] = sketch == null || sketch.isEmpty();
      if (sketch != null && !sketch.isEmpty()) {
        out.values[row] = Double.doubleToLongBits(sketch.getQuantile(fraction));
      }
    }
  }
}
