package io.varve.bench.workload;

import static io.varve.bench.workload.Dimension.PROBE_KEYS;
import static io.varve.bench.workload.Layout.HOUR;

import io.varve.base.Interval;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/**
 * Every event of a run, numbered in the order of sending, history first. Each field is a pure
 * function of the seed and that index, so the generator keeps nothing and the checker can look at
 * any field of any event afterwards.
 *
 * <p>At a fixed stride an event is a <i>probe</i>: it has one of a few keys that no dashboard asks
 * for, is flagged, and names its lane in the source column. The first rows of each history hour are
 * probes too, in a lane of their own.
 */
public final class Events {
  /** How far back probes are spread evenly, to land beside the late events of every writer. */
  public static final int RECENT_HOURS = 6;

  private static final int OLD_HOURS_AT_ONCE = 8;
  private static final double RECENT_PROBES = 0.25;
  private static final double OLD_PROBES = 0.05;
  private static final int MIN_PROBE_STRIDE = 5;
  private static final int QUANTILE_BITS = 14;

  // Independent streams of random bits; dimension d uses DIMENSIONS + d.
  private static final int KIND = 0;
  private static final int AGE = 1;
  private static final int OLD_HOUR = 2;
  private static final int SOURCE = 3;
  private static final int MEASURE = 4;
  private static final int DIMENSIONS = 5;

  private final Workload workload;
  private final Layout layout;
  private final long salt;
  private final int historyRows;
  private final int probeStride;
  private final Dimension key;
  private final double[] quantiles;

  public Events(Workload workload, Layout layout, long seed) {
    this.workload = workload;
    this.layout = layout;
    this.salt = new SplittableRandom(seed).nextLong();
    this.historyRows = layout.historyRows();
    this.probeStride =
        Math.max(
            MIN_PROBE_STRIDE, layout.eventsPerSecond() / (layout.lanes() * layout.probesPerLane()));
    this.key = workload.key();
    this.quantiles = quantiles(workload.measure());
  }

  public Workload workload() {
    return workload;
  }

  public Layout layout() {
    return layout;
  }

  /** Whole hours that hold every event of a run that has lasted this long. */
  public Interval span(long nanos) {
    long firstArrival = layout.currentHour() - layout.filledMinutes() * Grain.MINUTE.millis();
    long oldestLate = firstArrival - workload.lateness().lateMax().toMillis();
    long oldestProbe = layout.currentHour() - (RECENT_HOURS + 1) * HOUR;
    long oldest = Math.min(layout.historyStart(), Math.min(oldestLate, oldestProbe));
    return new Interval(Grain.HOUR.floor(oldest), Grain.HOUR.floor(layout.clock(nanos)) + HOUR);
  }

  public long time(int index) {
    return index < layout.thinRows() + layout.denseRows() ? historyTime(index) : liveTime(index);
  }

  public long id(int index) {
    return index + 1L;
  }

  public int source(int index) {
    if (!isProbe(index)) {
      return (int) below(bits(SOURCE, index), workload.columns().sources());
    }
    return index < historyRows ? layout.lanes() : probeNumber(index) % layout.lanes();
  }

  /** The partition or producer that a live event goes through. */
  public int lane(int index) {
    return source(index) % layout.lanes();
  }

  /** The measure as it is sent, which is at least 1. */
  public int measure(int index) {
    long bits = bits(MEASURE, index);
    int step = (int) (bits >>> (64 - QUANTILE_BITS));
    double within = unit(bits << QUANTILE_BITS);
    return 1 + (int) (quantiles[step] + within * (quantiles[step + 1] - quantiles[step]));
  }

  /** The code that a dimension has in each event. */
  public IntUnaryOperator codes(Dimension dimension) {
    int stream = DIMENSIONS + workload.dimensions().indexOf(dimension);
    Dimension listed = dimension.listed();
    if (listed != null) {
      IntUnaryOperator codes = codes(listed);
      return index -> dimension.listOf(codes.applyAsInt(index));
    } else if (dimension.equals(key)) {
      return this::key;
    } else if (dimension.equals(workload.columns().flag())) {
      return index -> isProbe(index) ? 1 : dimension.draw(bits(stream, index), 0);
    } else if (dimension.isPerKey()) {
      return index -> dimension.draw(bits(stream, index), key(index));
    }
    return index -> dimension.draw(bits(stream, index), 0);
  }

  /** Fills in what {@link #codes} gives for the first {@code count} indexes, much faster. */
  public void draw(Dimension dimension, int[] indexes, int count, int[] codes) {
    int stream = DIMENSIONS + workload.dimensions().indexOf(dimension);
    Dimension listed = dimension.listed();
    if (listed != null) {
      draw(listed, indexes, count, codes);
      for (int row = 0; row < count; row++) {
        codes[row] = dimension.listOf(codes[row]);
      }
    } else if (dimension.equals(key)) {
      for (int row = 0; row < count; row++) {
        codes[row] = key(indexes[row]);
      }
    } else if (dimension.equals(workload.columns().flag())) {
      for (int row = 0; row < count; row++) {
        codes[row] = isProbe(indexes[row]) ? 1 : dimension.draw(bits(stream, indexes[row]), 0);
      }
    } else {
      if (dimension.isPerKey()) {
        draw(key, indexes, count, codes);
      }
      for (int row = 0; row < count; row++) {
        codes[row] = dimension.draw(bits(stream, indexes[row]), codes[row]);
      }
    }
  }

  public int key(int index) {
    if (!isProbe(index)) {
      return key.draw(bits(DIMENSIONS, index), 0);
    }
    return probeKey(
        index < historyRows
            ? index % layout.rowsPerHour()
            : probeNumber(index) / layout.lanes() % PROBE_KEYS);
  }

  /** The code of the nth probe key. */
  public int probeKey(int n) {
    return key.size() - PROBE_KEYS + n;
  }

  public boolean isProbe(int index) {
    if (index >= historyRows) {
      return (index - historyRows) % probeStride == 0;
    }
    return index < layout.thinRows() && index % layout.rowsPerHour() < PROBE_KEYS;
  }

  /** The index of the nth live probe, which is in lane {@code n % lanes}. */
  public long probeIndex(int n) {
    return historyRows + (long) n * probeStride;
  }

  /** How many live probes come before this one. */
  public int probeNumber(int index) {
    return (index - historyRows) / probeStride;
  }

  /** History is in order of time, as an export would be, but for the dense hour's extra rows. */
  private long historyTime(int index) {
    double within = unit(bits(AGE, index));
    int dense = index - layout.thinRows();
    if (dense >= 0) {
      return layout.currentHour() - HOUR + spread(dense + within, layout.denseRows());
    }
    int rows = layout.rowsPerHour();
    return layout.historyStart() + index / rows * HOUR + spread(index % rows + within, rows);
  }

  private static long spread(double position, int rows) {
    return Math.min(HOUR - 1, (long) (position * HOUR / rows));
  }

  private long liveTime(int index) {
    Lateness lateness = workload.lateness();
    long now = layout.clock(layout.dueAt(index));
    long age = bits(AGE, index);
    double kind = unit(bits(KIND, index));
    if (isProbe(index)) {
      if (kind < RECENT_PROBES) {
        return now - below(age, RECENT_HOURS * HOUR);
      } else if (kind < RECENT_PROBES + OLD_PROBES) {
        return oldTime(now, age);
      }
    } else if (kind < lateness.lateShare()) {
      double mean = (double) lateness.lateMean().toMillis();
      double reach = -Math.expm1(-lateness.lateMax().toMillis() / mean);
      return now + (long) (mean * Math.log1p(-unit(age) * reach));
    } else if (kind < lateness.lateShare() + lateness.oldShare()) {
      return oldTime(now, age);
    } else if (kind < lateness.lateShare() + lateness.oldShare() + scatteredShare(index)) {
      return layout.historyStart() + below(age, layout.historyHours() * HOUR);
    }
    return now - below(age, lateness.onTime().toMillis());
  }

  private double scatteredShare(int index) {
    Lateness lateness = workload.lateness();
    double weight = lateness.unevenLanes() ? 0.25 + 1.5 * (lane(index) + 0.5) / layout.lanes() : 1;
    return weight * lateness.scatteredShare();
  }

  /** A time in one of the older hours that are drawn for this minute. */
  private long oldTime(long now, long bits) {
    int minute = (int) ((now - layout.currentHour()) / Grain.MINUTE.millis());
    int nth = (int) (bits & (OLD_HOURS_AT_ONCE - 1));
    // One from each eighth of history, so that they differ.
    double within = unit(bits(OLD_HOUR, minute * OLD_HOURS_AT_ONCE + nth));
    int older = Math.max(1, layout.historyHours() - RECENT_HOURS);
    long hour = (long) ((nth + within) * older / OLD_HOURS_AT_ONCE);
    return layout.historyStart() + hour * HOUR + below(bits, HOUR);
  }

  private long bits(int stream, int index) {
    return HashCommon.murmurHash3(salt + (((long) stream << 32) + index) * 0x9E3779B97F4A7C15L);
  }

  private static long below(long bits, long bound) {
    return Math.unsignedMultiplyHigh(bits, bound);
  }

  private static double unit(long bits) {
    return (bits >>> 11) * 0x1p-53;
  }

  /**
   * Evenly spaced quantiles of the measure, from a sorted sample that is mirrored in its median.
   */
  private static double[] quantiles(Workload.Measure measure) {
    SplittableRandom random = new SplittableRandom(0);
    double[] normal = new double[(1 << QUANTILE_BITS) + 1];
    for (int i = 1; i < normal.length; i += 2) {
      normal[i] = random.nextGaussian();
      normal[i + 1] = -normal[i];
    }
    return Arrays.stream(normal)
        .sorted()
        .map(z -> measure.median() * Math.exp(measure.sigma() * z))
        .toArray();
  }
}
