package io.varve.query.exec.group;

import io.netty.buffer.ByteBuf;
import io.varve.query.exec.kernel.Cells;
import io.varve.query.exec.kernel.Meter;
import io.varve.query.exec.kernel.StringPool;
import io.varve.query.plan.Aggregate;
import io.varve.query.plan.ThetaText;
import io.varve.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.apache.datasketches.common.ResizeFactor;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.HllUnion;
import org.apache.datasketches.kll.KllDoublesSketch;
import org.apache.datasketches.theta.ThetaSetOperation;
import org.apache.datasketches.theta.ThetaUnion;
import org.jspecify.annotations.Nullable;

/** An approximate aggregate: one DataSketches sketch for each group that has a value. */
abstract sealed class Sketches<S> implements Accumulator {
  private static final int EMPTY_SKETCH_BYTES = 400;

  /** A sketch grows by up to so many times the bytes that it is given. */
  private static final long GROWTH = 4;

  private final List<@Nullable S> sketches = new ArrayList<>();
  private final Meter meter;
  private final long newBytes;
  private final long fullBytes;
  private long created;
  private long offeredBytes;

  /** A sketch's arrays start with {@code firstBytes}, and grow to {@code fullBytes}. */
  Sketches(long firstBytes, long fullBytes, Meter meter) {
    this.meter = meter;
    newBytes = EMPTY_SKETCH_BYTES + firstBytes;
    this.fullBytes = EMPTY_SKETCH_BYTES + fullBytes;
  }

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

  /** Call before a group's sketch takes in another of so many bytes. */
  final void expectSketchOf(long length) {
    long before = bytes();
    offeredBytes += GROWTH * length;
    meter.grew(bytes() - before);
  }

  private S sketchOf(int group) {
    S sketch = sketches.get(group);
    if (sketch == null) {
      meter.expect(newBytes);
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
    offeredBytes += GROWTH * groups.rows() * Long.BYTES;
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
        S sketch = sketchOf(group);
        expectSketchOf(bytes.length);
        mergeBytes(sketch, bytes);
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
    return Math.min(created * newBytes + offeredBytes, created * fullBytes);
  }

  /** HyperLogLog. */
  static final class DistinctCount extends Sketches<HllUnion> {
    private final int logRegisters;
    private final @Nullable StringPool strings;

    /** {@code strings} has the values if they are strings. */
    DistinctCount(@Nullable StringPool strings, int logRegisters, Meter meter) {
      super(0, 2L << logRegisters, meter);
      this.logRegisters = logRegisters;
      this.strings = strings;
    }

    @Override
    HllUnion create() {
      return new HllUnion(logRegisters);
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
      // The library's usual estimate counts the updates that it saw, so a sample would make it far
      // too low.
      out.values[row] = sketch == null ? 0 : Math.round(sketch.getCompositeEstimate());
    }
  }

  /** A theta sketch of values, or of other such sketches. */
  static final class Theta extends Sketches<ThetaUnion> {
    private final Aggregate aggregate;
    private final boolean text;
    private final StringPool strings;

    Theta(Aggregate aggregate, StringPool strings, Meter meter) {
      super(0, (2L * Long.BYTES) << aggregate.size(), meter);
      this.aggregate = aggregate;
      this.strings = strings;
      text = aggregate.argumentType() == ColumnType.STRING;
    }

    @Override
    ThetaUnion create() {
      return ThetaSetOperation.builder()
          .setLogNominalEntries(aggregate.size())
          .setResizeFactor(ResizeFactor.X2)
          .buildUnion();
    }

    @Override
    void update(ThetaUnion sketch, long value) {
      if (!text) {
        sketch.update(value);
      } else if (aggregate.kind() == Aggregate.Kind.THETA_UNION) {
        expectSketchOf(strings.text(value).length());
        sketch.union(ThetaText.read(strings.text(value)));
      } else if (strings.text(value).isEmpty()) {
        sketch.update(0L);
      } else {
        sketch.update(strings.text(value));
      }
    }

    @Override
    byte[] toBytes(ThetaUnion sketch) {
      return sketch.getResult().toByteArray();
    }

    @Override
    void mergeBytes(ThetaUnion sketch, byte[] other) {
      sketch.union(MemorySegment.ofArray(other));
    }

    @Override
    void result(@Nullable ThetaUnion sketch, Cells out, int row) {
      out.values[row] =
          strings.idOf(ThetaText.of(sketch == null ? ThetaText.EMPTY : sketch.getResult()));
    }
  }

  /** KLL. */
  static final class Quantile extends Sketches<KllDoublesSketch> {
    /** A sketch that has given a result keeps each value a second time, with its weight. */
    private static final long BYTES_A_VALUE = 3 * Double.BYTES;

    /** A level has room for at least 8, and each doubling of the rows adds one. */
    private static final int VALUES_IN_LEAST_LEVELS = 8 * 40;

    private final boolean doubles;
    private final double fraction;
    private final int size;

    Quantile(ColumnType type, double fraction, int size, Meter meter) {
      super(
          (long) Double.BYTES * size, BYTES_A_VALUE * (3L * size + VALUES_IN_LEAST_LEVELS), meter);
      this.size = size;
      this.doubles = type == ColumnType.DOUBLE;
      this.fraction = fraction;
    }

    @Override
    KllDoublesSketch create() {
      return KllDoublesSketch.newHeapInstance(size);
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
